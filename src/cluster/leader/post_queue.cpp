#include "cluster/leader/post_queue.h"

namespace orbitwarp {

void PostQueue::post_call(const Endpoint& node, std::function<void()> call) {
  const std::scoped_lock lock(mutex_);
  NodeQueue& queue = queues_[node];
  queue.calls.push_back(std::move(call));
  if (queue.thread_count > 0 && thread_count_ >= kSharedThreadCount) return;
  tasks_.start_task([this, &queue] { run_calls(queue); });
  ++queue.thread_count;
  ++thread_count_;
}

void PostQueue::run_calls(NodeQueue& queue) {
  std::unique_lock lock(mutex_);
  while (!queue.calls.empty()) {
    const std::function<void()> call = std::move(queue.calls.front());
    queue.calls.pop_front();
    lock.unlock();
    try {
      call();
      lock.lock();
    } catch (const std::exception& error) {
      lock.lock();
      // Each of them would wait for its own timeout, while more arrive.
      if (dynamic_cast<const UnavailableError*>(&error) != nullptr) queue.calls.clear();
    }
  }
  --queue.thread_count;
  --thread_count_;
}

}  // namespace orbitwarp
