#pragma once

#include <deque>
#include <future>
#include <optional>

#include "base/concurrency.h"

namespace orbitwarp {

/// Runs tasks in order on one thread. Unlike std::async, it does not start a thread for each task,
/// which takes as long as planning an epoch of a small network. The thread starts with the first
/// task, so the process may fork until then. Destruction waits for the running task, and
/// discards the others.
class TaskThread {
 public:
  template <typename Function>
  auto submit_task(Function function) {
    using Task = std::packaged_task<std::invoke_result_t<Function>()>;
    const auto task = std::make_shared<Task>(std::move(function));
    auto result = task->get_future();
    post_task([task] { (*task)(); });
    return result;
  }

 private:
  void post_task(std::function<void()> task);
  /// Null if none is queued.
  std::function<void()> take_task();

  std::mutex mutex_;
  std::deque<std::function<void()>> tasks_;
  WakeupEvent wakeup_;
  std::optional<Thread> thread_;
};

}  // namespace orbitwarp
