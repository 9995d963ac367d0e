// Waiting for a condition in shared memory.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>

#include "base/arena.h"

namespace orbitwarp {

/// Names what a sleeping thread waits for, so that only that change wakes it. Never 0.
using Topic = std::uint32_t;

/// Lets other processes wake one thread. Lives in shared memory.
///
/// The sleeper publishes its topic and then checks its condition; the caller of notify changes the
/// condition and then checks the topic. With sequentially consistent atomics, one sees the other.
class alignas(kCacheLineBytes) Notifier {
 public:
  /// Wakes the thread if it sleeps on `topic`. Costs one load if it does not.
  void notify(Topic topic) {
    if (topic_.load() == topic) wake();
  }

  /// Wakes the thread whatever its topic.
  void wake();

  /// Sleeps until notified or for half a second, unless `is_ready()`.
  void sleep_unless(Topic topic, const std::function<bool()>& is_ready);

 private:
  /// The futex word. 0 while the thread is awake.
  std::atomic<Topic> topic_ = 0;
  /// When another thread last woke this one.
  std::atomic<std::int64_t> wakeup_time_ns_ = 0;
};

/// Waits by the cheapest means: spinning, then sched_yield, then the futex.
///
/// A yield is far cheaper than a futex round trip while only workers share the core, but costs a
/// whole time slice beside a busy process. So slow yields suspend yielding for a growing period.
class Waiter {
 public:
  /// On a core of its own, `run_idle_task(is_long_wait)` replaces waiting until it returns false.
  /// `before_sleep` runs before each futex wait.
  Waiter(Notifier& notifier, std::function<bool(bool)> run_idle_task,
         std::function<void()> before_sleep);

  /// `processes_per_core` counts the processes that poll. With 0, the default, this one sleeps at
  /// once. Without `yields_own_core`, one that has a core of its own sleeps right after spinning.
  void set_contention(unsigned processes_per_core, bool yields_own_core = true);

  template <typename Condition>
  void wait_until(Topic topic, Condition is_ready) {
    if (!is_ready()) wait_slowly(topic, std::ref(is_ready));
  }

  bool has_own_core() const { return spin_limit_ > Clock::duration::zero(); }

  /// Returns the seconds spent waiting since the last call.
  double take_waiting_seconds();

 private:
  using Clock = std::chrono::steady_clock;

  void wait_slowly(Topic topic, const std::function<bool()>& is_ready);
  Clock::time_point yield_processor(Clock::time_point start);

  Notifier& notifier_;
  std::function<bool(bool)> run_idle_task_;
  std::function<void()> before_sleep_;
  Clock::duration spin_limit_{};
  Clock::duration slow_yield_threshold_{};
  Clock::duration yield_suspension_{};
  Clock::time_point yield_resume_time_;
  Clock::duration waiting_time_{};
};

}  // namespace orbitwarp
