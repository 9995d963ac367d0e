// Divides the cores of this machine among concurrent runs.
#pragma once

#include <functional>
#include <vector>

namespace orbitwarp {

/// The number of cores for each of `run_count` runs that start in order, `job_count` at a time.
/// Each group of runs uses all cores, including a smaller last group. Requires 1 <= `job_count` <=
/// `core_count`.
std::vector<unsigned> divide_cores(std::size_t run_count, unsigned job_count, unsigned core_count);

/// Calls `task(index)` for every index in [0, task_count), at most `job_count` at a time.
/// Concurrent tasks run on threads with disjoint shares of the caller's affinity mask, sized by
/// divide_cores.
void run_on_disjoint_cores(std::size_t task_count, unsigned job_count,
                           const std::function<void(std::size_t)>& task);

}  // namespace orbitwarp
