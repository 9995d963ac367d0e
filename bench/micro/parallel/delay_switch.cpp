// The network of bench/emulated-cluster: forwards IPv4 packets between TUN devices after a delay.
//
//   bench_delay_switch MACHINE_COUNT CORES_PER_MACHINE DELAY_US PAUSE_PERCENT
//
// It creates the devices `port0` to `port<MACHINE_COUNT>`, and prints a line. A packet goes to the
// device whose number is the last byte of its destination, less 1. The last device is the client's.
// Like a tunnel, the thread that reads a node's device runs on that node's cores. For
// PAUSE_PERCENT of the time, in pauses of 2 to 40 ms, it holds all that the node sends.

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <chrono>
#include <cmath>
#include <deque>
#include <random>
#include <thread>
#include <vector>

#include "base/affinity.h"
#include "base/files.h"

namespace orbitwarp {
namespace {

using Clock = std::chrono::steady_clock;

FileDescriptor create_device(unsigned index) {
  FileDescriptor device = open_file("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  fmt::format_to(request.ifr_name, "port{}", index);
  if (ioctl(device.get(), TUNSETIFF, &request) != 0) throw_system_error("TUNSETIFF");
  return device;
}

/// The random pauses of one node's tunnel.
class PauseSchedule {
 public:
  PauseSchedule(unsigned seed, double paused_share)
      : generator_(seed), paused_share_(paused_share) {}

  /// The first time at or after `time` that is in no pause. Times must not decrease.
  Clock::time_point skip_pause(Clock::time_point time) {
    if (paused_share_ == 0) return time;
    while (end_ <= time) {
      start_ = end_ + draw_pause() * std::exponential_distribution(paused_share_ /
                                                                   (1 - paused_share_))(generator_);
      end_ = start_ + draw_pause();
    }
    return time < start_ ? time : std::chrono::time_point_cast<Clock::duration>(end_);
  }

 private:
  using Seconds = std::chrono::duration<double>;

  Seconds draw_pause() {
    return Seconds(2e-3 * std::pow(20.0, std::uniform_real_distribution()(generator_)));
  }

  std::mt19937 generator_;
  double paused_share_;
  std::chrono::time_point<Clock, Seconds> start_;
  std::chrono::time_point<Clock, Seconds> end_ = Clock::now();
};

[[noreturn]] void forward_packets(int source, const std::vector<FileDescriptor>& devices,
                                  Clock::duration delay, PauseSchedule pauses) {
  constexpr std::size_t kHeaderBytes = 20;
  std::deque<std::pair<Clock::time_point, Bytes>> queue;
  Bytes buffer(1 << 16, '\0');
  for (;;) {
    for (; !queue.empty() && queue.front().first <= Clock::now(); queue.pop_front()) {
      const Bytes& packet = queue.front().second;
      const std::size_t index = static_cast<std::uint8_t>(packet[kHeaderBytes - 1]) - 1U;
      // A device that is down loses the packet.
      if (index < devices.size())
        std::ignore = write(devices[index].get(), packet.data(), packet.size());
    }
    if (const ssize_t size = read(source, buffer.data(), buffer.size()); size > 0) {
      if (std::cmp_greater_equal(size, kHeaderBytes) && buffer[0] >> 4 == 4)
        queue.emplace_back(pauses.skip_pause(Clock::now()) + delay, buffer.substr(0, size));
      continue;
    }
    const std::int64_t timeout_ns =
        queue.empty() ? 0 : std::max<std::int64_t>((queue.front().first - Clock::now()).count(), 0);
    const timespec timeout{timeout_ns / 1'000'000'000, timeout_ns % 1'000'000'000};
    pollfd request{source, POLLIN};
    ppoll(&request, 1, queue.empty() ? nullptr : &timeout, nullptr);
  }
}

void run_switch(unsigned node_count, unsigned cores_per_node, std::chrono::microseconds delay,
                double paused_share) {
  prctl(PR_SET_TIMERSLACK, 1);
  std::vector<FileDescriptor> devices(node_count + 1);
  for (unsigned index = 0; index <= node_count; ++index) devices[index] = create_device(index);
  fmt::print("ready\n");
  std::fflush(stdout);
  std::vector<std::jthread> threads(node_count);
  for (unsigned node = 0; node < node_count; ++node) {
    threads[node] = std::jthread([&, node] {
      pin_thread(node * cores_per_node, cores_per_node);
      forward_packets(devices[node].get(), devices, delay, {node, paused_share});
    });
  }
  forward_packets(devices.back().get(), devices, delay, {0, 0});
}

}  // namespace
}  // namespace orbitwarp

int main(int argc, char** argv) {
  if (argc != 5) {
    fmt::print(stderr, "usage: {} MACHINE_COUNT CORES_PER_MACHINE DELAY_US PAUSE_PERCENT\n",
               argv[0]);
    return 2;
  }
  orbitwarp::run_switch(std::stoul(argv[1]), std::stoul(argv[2]),
                        std::chrono::microseconds(std::stoul(argv[3])), std::stod(argv[4]) / 100);
}
