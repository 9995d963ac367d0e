#include "cluster/node/core_probe.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <list>
#include <thread>

#include "base/hash.h"
#include "base/parallel.h"
#include "base/stopwatch.h"

namespace orbitwarp {
namespace {

/// A step hashes this much, which takes about a microsecond.
constexpr std::size_t kStepBytes = 16 << 10;
/// A longer step was interrupted.
constexpr double kMaxStepS = 50e-6;
constexpr int kLeastPriorityNice = 19;
constexpr std::chrono::milliseconds kBusyCheckInterval{10};

struct CoreTimes {
  double running_s = 0;
  std::uint64_t step_count = 0;
  /// Keeps the compiler from omitting the steps.
  std::uint64_t hash = 0;
};

CoreTimes run_steps(const std::stop_token& stop_token) {
  // On Linux, the nice value belongs to the thread. Raising it needs no privilege.
  setpriority(PRIO_PROCESS, syscall(SYS_gettid), kLeastPriorityNice);
  const Bytes input(kStepBytes, '\0');
  CoreTimes times;
  for (Stopwatch stopwatch; !stop_token.stop_requested();) {
    times.hash = hash_bytes(input, times.hash);
    const double step_s = stopwatch.restart();
    if (step_s > kMaxStepS) continue;
    times.running_s += step_s;
    ++times.step_count;
  }
  return times;
}

}  // namespace

ProbeCoresRequest::Response probe_cores(const ProbeCoresRequest& request,
                                        const std::function<bool()>& is_node_busy) {
  if (request.duration_ms <= 0 || request.duration_ms > kMaxCoreProbeDuration.count()) {
    throw InputError("duration_ms is {}, but must be from 1 to {}", request.duration_ms,
                     kMaxCoreProbeDuration.count());
  }
  const double duration_s = static_cast<double>(request.duration_ms) / 1e3;
  const Stopwatch request_stopwatch;
  // The processes of a generation that has just ended may still be exiting.
  for (; is_node_busy(); std::this_thread::sleep_for(kBusyCheckInterval)) {
    if (request_stopwatch.get_elapsed_s() > duration_s / 2) return std::nullopt;
  }

  std::vector<CoreTimes> cores(std::clamp(request.core_count, 1U, count_available_cores()));
  const Stopwatch probe_stopwatch;
  std::list<std::jthread> threads;
  for (CoreTimes& times : cores)
    threads.emplace_back([&times](const std::stop_token& token) { times = run_steps(token); });
  bool is_interrupted = false;
  do {
    std::this_thread::sleep_for(kBusyCheckInterval);
    is_interrupted = is_node_busy();
  } while (!is_interrupted && request_stopwatch.get_elapsed_s() < duration_s);
  for (std::jthread& thread : threads) thread.request_stop();
  const double core_s = probe_stopwatch.get_elapsed_s() * static_cast<double>(cores.size());
  threads.clear();
  if (is_interrupted) return std::nullopt;

  CoreTimes total;
  for (const CoreTimes& times : cores) {
    total.running_s += times.running_s;
    total.step_count += times.step_count;
  }
  return CoreMeasurement{
      .stall_share = std::max(1 - total.running_s / core_s, 0.0),
      .step_s = total.running_s / std::max(static_cast<double>(total.step_count), 1.0)};
}

}  // namespace orbitwarp
