#pragma once

#include <algorithm>
#include <cstddef>

#include "base/parallel.h"

namespace orbitwarp {

/// Runs loops in parallel, on no more threads than their estimated CPU time justifies.
class ThreadBudget {
 public:
  static constexpr std::size_t kChunkSize = 512;

  explicit ThreadBudget(unsigned max_thread_count) : max_thread_count_(max_thread_count) {}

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

}  // namespace orbitwarp
