// Fork-join parallelism. No thread outlives a call, so a process may fork between calls.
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

/// Calls `task(index)` for every index in [0, count), on all available cores. For tasks of about
/// 100 ns, which are passed to the threads in chunks.
template <typename Task>
void run_in_chunks(std::size_t count, const Task& task) {
  constexpr std::size_t kChunkSize = 4096;
  run_in_parallel((count + kChunkSize - 1) / kChunkSize, count_available_cores(),
                  [&](std::size_t chunk, unsigned) {
                    const std::size_t end = std::min(count, (chunk + 1) * kChunkSize);
                    for (std::size_t index = chunk * kChunkSize; index < end; ++index) task(index);
                  });
}

}  // namespace orbitwarp
