#pragma once

#include <functional>
#include <future>
#include <memory>

namespace asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace orbitwarp {

/// Runs tasks in order on one thread. Unlike std::async, it does not start a thread for each task,
/// which takes as long as planning an epoch of a small network. The thread starts with the first
/// task, so the process may fork until then.
class TaskThread {
 public:
  TaskThread();
  /// Waits for the running task, and discards the others.
  ~TaskThread();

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

  std::unique_ptr<asio::thread_pool> pool_;
};

}  // namespace orbitwarp
