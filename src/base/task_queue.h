// Work that can wait, cut into short steps so that it fills the gaps between other work.
#pragma once

#include <coroutine>
#include <deque>
#include <utility>

namespace orbitwarp {

/// A coroutine that ends each step with `co_await kEndOfStep`.
class SteppedTask {
 public:
  // NOLINTBEGIN(readability-identifier-naming,readability-convert-member-functions-to-static)
  struct promise_type {
    SteppedTask get_return_object() { return SteppedTask(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { throw; }
  };
  // NOLINTEND(readability-identifier-naming,readability-convert-member-functions-to-static)

  SteppedTask(SteppedTask&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~SteppedTask() {
    if (handle_) handle_.destroy();
  }

  /// Returns false if that was the last step.
  bool run_step() {
    handle_.resume();
    return !handle_.done();
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;

  explicit SteppedTask(Handle handle) : handle_(handle) {}

  Handle handle_;
};

inline constexpr std::suspend_always kEndOfStep;

/// Runs tasks in the order in which they were added.
class TaskQueue {
 public:
  void add_task(SteppedTask task) { tasks_.push_back(std::move(task)); }
  bool is_empty() const { return tasks_.empty(); }

  /// The queue must not be empty.
  void run_step() {
    if (!tasks_.front().run_step()) tasks_.pop_front();
  }

  void run_all() {
    while (!is_empty()) run_step();
  }

 private:
  std::deque<SteppedTask> tasks_;
};

}  // namespace orbitwarp
