// Loops that compute. No thread outlives a call, so a process may fork between calls. Threads and
// tasks that wait are in concurrency.h.
#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>

namespace orbitwarp {

/// The number of cores in the affinity mask of the calling thread, reduced to the cgroup's quota.
unsigned count_available_cores();

/// Calls `task(index, thread_index)` for every index in [0, task_count), on at most `thread_count`
/// threads including the caller's. Rethrows the exception of the lowest index that failed.
void run_in_parallel(std::size_t task_count, unsigned thread_count,
                     const std::function<void(std::size_t, unsigned)>& task);

/// Runs loops in parallel, on no more threads than their estimated CPU time justifies.
class ThreadBudget {
 public:
  static constexpr std::size_t kChunkSize = 512;

  explicit ThreadBudget(unsigned max_thread_count = count_available_cores())
      : max_thread_count_(max_thread_count) {}

  static std::size_t count_chunks(std::size_t item_count) {
    return (item_count + kChunkSize - 1) / kChunkSize;
  }

  /// Calls `task(index)` for every index in [0, task_count).
  template <typename Task>
  void run_tasks(std::size_t task_count, std::size_t total_cost_ns, const Task& task) const {
    // Starting and joining a thread costs about a fifth of this.
    constexpr std::size_t kMinCostPerThreadNs = 250'000;
    const std::size_t thread_count =
        std::min<std::size_t>(1 + total_cost_ns / kMinCostPerThreadNs, max_thread_count_);
    run_in_parallel(task_count, thread_count, [&](std::size_t index, unsigned) { task(index); });
  }

  /// Calls `task(begin, end)` for the consecutive ranges of kChunkSize that cover [0, item_count).
  template <typename Task>
  void run_chunks(std::size_t item_count, std::size_t item_cost_ns, const Task& task) const {
    run_tasks(count_chunks(item_count), item_count * item_cost_ns, [&](std::size_t chunk) {
      task(chunk * kChunkSize, std::min((chunk + 1) * kChunkSize, item_count));
    });
  }

 private:
  unsigned max_thread_count_;
};

/// Calls `task(index)` for every index in [0, count), on all available cores. For tasks of about
/// 100 ns.
template <typename Task>
void run_in_chunks(std::size_t count, const Task& task) {
  constexpr std::size_t kTaskCostNs = 100;
  ThreadBudget().run_chunks(count, kTaskCostNs, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) task(index);
  });
}

}  // namespace orbitwarp
