#include "base/parallel.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "base/affinity.h"
#include "base/cgroup_limits.h"

namespace orbitwarp {

unsigned count_available_cores() {
  const cpu_set_t cores = get_thread_affinity();
  // A thread that is later restricted to some of the cores gets that share of the quota.
  static const unsigned initial_count = CPU_COUNT(&cores);
  static const unsigned quota_count =
      std::min<double>(initial_count, read_cgroup_limits().core_count);
  return std::max(CPU_COUNT(&cores) * quota_count / initial_count, 1U);
}

void run_in_parallel(std::size_t task_count, unsigned thread_count,
                     const std::function<void(std::size_t, unsigned)>& task) {
  std::atomic<std::size_t> next_index = 0;
  std::mutex failure_mutex;
  std::size_t failed_index = task_count;
  std::exception_ptr failure;
  const auto run_tasks = [&](unsigned thread_index) {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      try {
        task(index, thread_index);
      } catch (...) {
        next_index = task_count;
        const std::scoped_lock lock(failure_mutex);
        if (index > failed_index) return;
        failed_index = index;
        failure = std::current_exception();
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    for (unsigned index = 1; index < thread_count && index < task_count; ++index) {
      threads.emplace_back(run_tasks, index);
    }
    run_tasks(0);
  }
  if (failure) std::rethrow_exception(failure);
}

}  // namespace orbitwarp
