// Fork-join parallelism. No thread outlives a call, so a process may fork between calls.
#pragma once

#include <cstddef>
#include <functional>

namespace orbitwarp {

/// The number of cores in the affinity mask of the calling thread, reduced to the cgroup's quota.
unsigned count_available_cores();

/// Calls `task(index, thread_index)` for every index in [0, task_count), on at most `thread_count`
/// threads including the caller's. Rethrows the exception of the lowest index that failed.
void run_in_parallel(std::size_t task_count, unsigned thread_count,
                     const std::function<void(std::size_t, unsigned)>& task);

}  // namespace orbitwarp
