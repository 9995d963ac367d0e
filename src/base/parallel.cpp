#include "base/parallel.h"

#include <algorithm>
#include <thread>

#include "base/affinity.h"
#include "base/cgroup_limits.h"
#include "base/task_loop.h"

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
  // A task that computes never waits, so it needs no Thread that virtual time could schedule.
  run_task_loop<std::jthread>(task_count, thread_count, AfterFailure::kStop, task);
}

}  // namespace orbitwarp
