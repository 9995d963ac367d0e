// Usage: bottleneck_flows SENDER FLOW_COUNT WARMUP_S DURATION_S
//
// Runs in the virtual machine of linux_bottleneck.py, whose init.sh has created the network. SENDER
// is a congestion control of the kernel, or "udp". UDP flow N sends at the nanoseconds in the file
// /send_times_N. It prints what bench/ns3/bottleneck.cpp prints.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <string>
#include <system_error>
#include <thread>
#include <unordered_map>
#include <vector>

namespace {

using Clock = std::chrono::system_clock;
using Seconds = std::chrono::duration<double>;

constexpr int kPacketBytes = 1500;
constexpr int kUdpHeaderBytes = 28;
constexpr int kBufferBytes = 1 << 25;

template <typename Result>
Result check_result(Result result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

int create_socket(const std::string& network_namespace, int domain, int type) {
  const std::string path = "/run/netns/" + network_namespace;
  check_result(setns(check_result(open(path.c_str(), O_RDONLY), "open"), CLONE_NEWNET), "setns");
  return check_result(socket(domain, type, 0), "socket");
}

void set_socket_option(int socket_fd, int option, int value) {
  check_result(setsockopt(socket_fd, SOL_SOCKET, option, &value, sizeof value), "setsockopt");
}

/// Records when packets arrive at the device `in` of a namespace.
class PacketCapture {
 public:
  explicit PacketCapture(const std::string& network_namespace)
      : socket_fd_(create_socket(network_namespace, AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK)) {
    set_socket_option(socket_fd_, SO_RCVBUFFORCE, kBufferBytes);
    set_socket_option(socket_fd_, SO_TIMESTAMPNS, 1);
    const sockaddr_ll address{.sll_family = AF_PACKET,
                              .sll_protocol = htons(ETH_P_IP),
                              .sll_ifindex = static_cast<int>(if_nametoindex("in"))};
    check_result(bind(socket_fd_, reinterpret_cast<const sockaddr*>(&address), sizeof address),
                 "bind");
  }

  /// Calls `visit(id, time)` for each packet since the last call. The id consists of the source
  /// port and the identification in the IP header.
  void read_packets(auto visit) const {
    struct {
      iphdr ip;
      std::uint16_t source_port;
    } header{};
    iovec buffer{&header, sizeof header};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr message{.msg_iov = &buffer,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    while (recvmsg(socket_fd_, &message, 0) > 0) {
      timespec time{};
      std::memcpy(&time, &control[CMSG_LEN(0)], sizeof time);
      visit(std::uint32_t{header.source_port} << 16 | header.ip.id,
            Clock::from_time_t(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
    }
  }

 private:
  int socket_fd_;
};

void send_datagrams(int socket_fd, int flow, Clock::time_point start) {
  const std::array<char, kPacketBytes - kUdpHeaderBytes> payload{};
  std::ifstream file("/send_times_" + std::to_string(flow));
  for (std::int64_t time_ns = 0; file >> time_ns;) {
    std::this_thread::sleep_until(start + std::chrono::nanoseconds(time_ns));
    check_result(send(socket_fd, payload.data(), payload.size(), 0), "send");
  }
}

[[noreturn]] void send_stream(int socket_fd) {
  const std::vector<char> payload(1 << 16);
  for (;;) check_result(send(socket_fd, payload.data(), payload.size(), 0), "send");
}

/// Starts the threads of a flow, which add to `received_bytes`: payload for TCP, and whole packets
/// for UDP.
void start_flow(const std::string& sender, int flow, Clock::time_point start,
                std::atomic<std::int64_t>& received_bytes) {
  const bool is_tcp = sender != "udp";
  const int type = is_tcp ? SOCK_STREAM : SOCK_DGRAM;
  const auto address = std::bit_cast<sockaddr>(sockaddr_in{
      .sin_family = AF_INET, .sin_port = htons(5000 + flow), .sin_addr = {inet_addr("192.0.2.4")}});
  int receiver_fd = create_socket("receiver", AF_INET, type);
  check_result(bind(receiver_fd, &address, sizeof address), "bind");
  const int sender_fd = create_socket("sender", AF_INET, type);
  if (is_tcp) {
    check_result(listen(receiver_fd, 1), "listen");
    check_result(setsockopt(sender_fd, IPPROTO_TCP, TCP_CONGESTION, sender.data(), sender.size()),
                 "TCP_CONGESTION");
  }
  check_result(connect(sender_fd, &address, sizeof address), "connect");
  if (is_tcp) {
    receiver_fd = check_result(accept(receiver_fd, nullptr, nullptr), "accept");
    std::thread(send_stream, sender_fd).detach();
  } else {
    std::thread(send_datagrams, sender_fd, flow, start).detach();
  }
  std::thread([=, &received_bytes] {
    for (;;) {
      received_bytes +=
          check_result(recv(receiver_fd, nullptr, is_tcp ? kBufferBytes : 0, MSG_TRUNC), "recv") +
          (is_tcp ? 0 : kUdpHeaderBytes);
    }
  }).detach();
}

}  // namespace

int main(int argument_count, char** argument_values) {
  if (argument_count != 5) return 2;
  const std::vector<std::string> arguments(argument_values, argument_values + argument_count);
  const Clock::time_point start = Clock::now();
  const auto warmup_end = start + std::chrono::seconds(std::stoi(arguments[3]));
  const std::chrono::seconds measured_time(std::stoi(arguments[4]) - std::stoi(arguments[3]));
  std::atomic<std::int64_t> received_bytes = 0;
  for (int flow = 0; flow < std::stoi(arguments[2]); ++flow)
    start_flow(arguments[1], flow, start, received_bytes);

  std::this_thread::sleep_until(warmup_end);
  const std::int64_t warmup_bytes = received_bytes;
  const PacketCapture offers("bottleneck");
  const PacketCapture arrivals("receiver");
  std::unordered_map<std::uint32_t, Clock::time_point> offer_times;
  std::vector<double> delays_ms;
  constexpr std::chrono::milliseconds kReadInterval(100);
  for (auto time = warmup_end; time < warmup_end + measured_time; time += kReadInterval) {
    std::this_thread::sleep_until(time + kReadInterval);
    offers.read_packets(
        [&](std::uint32_t id, Clock::time_point offered) { offer_times[id] = offered; });
    arrivals.read_packets([&](std::uint32_t id, Clock::time_point arrived) {
      if (const auto offer = offer_times.extract(id))
        delays_ms.push_back(1e3 * Seconds(arrived - offer.mapped()).count());
    });
  }
  const double goodput_mbps =
      8e-6 * (received_bytes - warmup_bytes) / Seconds(Clock::now() - warmup_end).count();
  std::ranges::sort(delays_ms);
  std::printf("%f %f\n", delays_ms.at(delays_ms.size() / 2), goodput_mbps);
  check_result(std::fflush(stdout), "fflush");
  // The threads of the flows never end.
  std::_Exit(0);
}
