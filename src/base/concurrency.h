// The clock, threads and condition variables of code that waits. Loops that compute are in
// parallel.h.
//
// concurrency.cpp maps them to the operating system's. The leader's simulated tests link
// tests/simulation/virtual_time.cpp instead, where a thread runs until it waits. So the leader must
// use no others, and must not hold a mutex while it waits, calls a node or destroys a Thread.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <stop_token>
#include <utility>
#include <vector>

#include "base/task_loop.h"

namespace orbitwarp {

using namespace std::chrono_literals;
using Milliseconds = std::chrono::milliseconds;

struct SteadyClock {
  using duration = std::chrono::steady_clock::duration;
  using time_point = std::chrono::steady_clock::time_point;
  static time_point now();
};

/// As std::jthread: destruction requests a stop and joins.
class Thread {
 public:
  explicit Thread(std::function<void(const std::stop_token&)> body);
  ~Thread();

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

/// As Thread, but it reuses an idle thread of the system, which costs far less in a process with
/// many. `body` must not change the thread's priority.
class PooledThread {
 public:
  explicit PooledThread(std::function<void(const std::stop_token&)> body);
  ~PooledThread();

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

/// As std::condition_variable.
class ConditionVariable {
 public:
  void notify_all();
  void wait_until(std::unique_lock<std::mutex>& lock, SteadyClock::time_point deadline);

  template <typename Predicate>
  bool wait_for(std::unique_lock<std::mutex>& lock, SteadyClock::duration timeout,
                const Predicate& predicate) {
    const SteadyClock::time_point deadline = SteadyClock::now() + timeout;
    while (!predicate()) {
      if (SteadyClock::now() >= deadline) return false;
      wait_until(lock, deadline);
    }
    return true;
  }

 private:
  std::condition_variable condition_;
};

/// An auto-reset event for one waiting thread.
class WakeupEvent {
 public:
  void notify() {
    const std::lock_guard lock(mutex_);
    is_set_ = true;
    condition_.notify_all();
  }

  /// Returns after `notify`, after `timeout`, or with false on a stop request.
  bool wait_for(const std::stop_token& stop_token, Milliseconds timeout) {
    const std::stop_callback on_stop(stop_token, [this] { notify(); });
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, timeout, [&] { return is_set_; });
    is_set_ = false;
    return !stop_token.stop_requested();
  }

 private:
  std::mutex mutex_;
  ConditionVariable condition_;
  bool is_set_ = false;
};

/// Returns false, early, on a stop request.
inline bool sleep_unless_stopped(const std::stop_token& stop_token, Milliseconds duration) {
  return WakeupEvent().wait_for(stop_token, duration);
}

/// Runs each task on a thread of its own, and joins them when it is destroyed. Thread-safe.
class TaskGroup {
 public:
  ~TaskGroup() {
    // A task may start another.
    for (std::unique_lock lock(mutex_); !tasks_.empty(); lock.lock()) {
      const std::list<Task> tasks = std::exchange(tasks_, {});
      lock.unlock();
    }
  }

  /// `body` must not throw.
  void start_task(std::function<void()> body) {
    const std::scoped_lock lock(mutex_);
    if (tasks_.size() >= next_cleanup_size_) {
      tasks_.remove_if([](const Task& task) { return task.has_ended.load(); });
      next_cleanup_size_ = 2 * tasks_.size();
    }
    tasks_.emplace_back(std::move(body));
  }

 private:
  struct Task {
    explicit Task(std::function<void()> body)
        : thread([this, body = std::move(body)](const std::stop_token&) mutable {
            body();
            // start_task joins with the mutex held, and the destructor of a capture may wait.
            body = nullptr;
            has_ended = true;
          }) {}
    std::atomic<bool> has_ended = false;
    PooledThread thread;
  };

  std::mutex mutex_;
  std::list<Task> tasks_;
  std::size_t next_cleanup_size_ = 0;
};

/// For tasks that wait rather than compute: calls `task(index)` for all indices at once. Rethrows
/// the exception of the lowest index that failed.
inline void run_concurrently(std::size_t task_count, const std::function<void(std::size_t)>& task) {
  run_task_loop<PooledThread>(task_count, task_count, AfterFailure::kContinue,
                              [&](std::size_t index, unsigned) { task(index); });
}

/// The same, but calls `visit(item)` for all `items` on at most `thread_count` threads. A thread
/// whose call throws takes no further item.
template <typename Item, typename Visitor>
void for_each_concurrently(const std::vector<Item>& items, std::size_t thread_count,
                           const Visitor& visit) {
  run_task_loop<PooledThread>(items.size(), thread_count, AfterFailure::kContinue,
                              [&](std::size_t index, unsigned) { visit(items[index]); });
}

}  // namespace orbitwarp
