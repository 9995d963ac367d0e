#include "base/task_thread.h"

namespace orbitwarp {

void TaskThread::post_task(std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  wakeup_.notify();
  if (thread_) return;
  thread_.emplace([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      if (const std::function<void()> next_task = take_task()) {
        next_task();
      } else {
        wakeup_.wait_for(stop_token, 1h);
      }
    }
  });
}

std::function<void()> TaskThread::take_task() {
  const std::scoped_lock lock(mutex_);
  if (tasks_.empty()) return nullptr;
  std::function<void()> task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

}  // namespace orbitwarp
