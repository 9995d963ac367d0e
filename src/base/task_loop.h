// The one fork-join loop, behind run_in_parallel and run_concurrently.
#pragma once

#include <algorithm>
#include <atomic>
#include <exception>
#include <list>
#include <mutex>
#include <stop_token>

namespace orbitwarp {

/// What the other threads do after a task has thrown. Its own thread takes no further task.
enum class AfterFailure { kStop, kContinue };

/// Calls `task(index, thread_index)` for every index in [0, task_count), on the calling thread and
/// up to `thread_count - 1` new ones. Rethrows the exception of the lowest index that failed.
template <typename ThreadType, typename Task>
void run_task_loop(std::size_t task_count, std::size_t thread_count, AfterFailure after_failure,
                   const Task& task) {
  thread_count = std::min(thread_count, task_count);
  std::atomic<std::size_t> next_index = 0;
  std::mutex failure_mutex;
  std::size_t failed_index = task_count;
  std::exception_ptr failure;
  const auto run_tasks = [&](unsigned thread_index) {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      try {
        task(index, thread_index);
      } catch (...) {
        if (after_failure == AfterFailure::kStop) next_index = task_count;
        const std::scoped_lock lock(failure_mutex);
        if (index > failed_index) return;
        failed_index = index;
        failure = std::current_exception();
        return;
      }
    }
  };
  {
    std::list<ThreadType> threads;
    for (unsigned index = 1; index < thread_count; ++index)
      threads.emplace_back([&, index](const std::stop_token&) { run_tasks(index); });
    run_tasks(0);
  }
  if (failure) std::rethrow_exception(failure);
}

}  // namespace orbitwarp
