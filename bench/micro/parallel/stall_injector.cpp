// Takes the cores of its affinity away from other programs at random times, as the other tenants of
// a virtual machine's host do. It needs the right to use SCHED_FIFO, and runs until it is killed.
//
//   bench_stall_injector NOISY_CORE_COUNT
//
// The last NOISY_CORE_COUNT cores each lose 5 to 15% of their time, in stalls of 0.5 to 15 ms. The
// others lose 1 to 3%, in stalls of 0.05 to 0.6 ms. Unlike a host's stall, one of these lets the
// kernel move the interrupted thread to an idle core.

#include <fmt/core.h>

#include <chrono>
#include <random>
#include <thread>
#include <vector>

#include "base/affinity.h"
#include "base/parallel.h"
#include "base/stopwatch.h"

namespace orbitwarp {
namespace {

struct StallProfile {
  double min_lost_share;
  double max_lost_share;
  /// The logarithm of a stall's length is uniform.
  double min_stall_s;
  double max_stall_s;
};

constexpr StallProfile kQuietCore{0.01, 0.03, 50e-6, 600e-6};
constexpr StallProfile kNoisyCore{0.05, 0.15, 500e-6, 15e-3};

[[noreturn]] void stall_core(unsigned core_index, const StallProfile& profile) {
  pin_thread(core_index);
  std::mt19937 generator(core_index);
  const double lost_share =
      std::uniform_real_distribution(profile.min_lost_share, profile.max_lost_share)(generator);
  const double log_range = std::log(profile.max_stall_s / profile.min_stall_s);
  const double mean_stall_s = (profile.max_stall_s - profile.min_stall_s) / log_range;
  std::exponential_distribution interval_s(lost_share / (1 - lost_share) / mean_stall_s);
  std::uniform_real_distribution log_length(0.0, log_range);
  for (;;) {
    std::this_thread::sleep_for(std::chrono::duration<double>(interval_s(generator)));
    const double stall_s = profile.min_stall_s * std::exp(log_length(generator));
    for (const Stopwatch stopwatch; stopwatch.get_elapsed_s() < stall_s;) continue;
  }
}

void inject_stalls(unsigned noisy_core_count) {
  const sched_param priority{.sched_priority = 1};
  if (sched_setscheduler(0, SCHED_FIFO, &priority) != 0) throw_system_error("sched_setscheduler");
  const unsigned core_count = count_available_cores();
  std::vector<std::jthread> threads(core_count);
  for (unsigned core = 0; core < core_count; ++core) {
    threads[core] = std::jthread(stall_core, core,
                                 core + noisy_core_count >= core_count ? kNoisyCore : kQuietCore);
  }
}

}  // namespace
}  // namespace orbitwarp

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: {} NOISY_CORE_COUNT\n", argv[0]);
    return 2;
  }
  orbitwarp::inject_stalls(std::stoul(argv[1]));
}
