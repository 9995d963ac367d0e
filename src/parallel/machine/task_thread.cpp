#include "parallel/machine/task_thread.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

namespace orbitwarp {

TaskThread::TaskThread() = default;
TaskThread::~TaskThread() = default;

void TaskThread::post_task(std::function<void()> task) {
  if (pool_ == nullptr) pool_ = std::make_unique<asio::thread_pool>(1);
  asio::post(*pool_, std::move(task));
}

}  // namespace orbitwarp
