// Counts the wall time of a thread by category, in shared memory that UsageMeter reads.
#pragma once

#include <atomic>
#include <chrono>
#include <span>

#include "base/arena.h"
#include "parallel/sync/time_category.h"

namespace orbitwarp {

/// The steady clock, which all processes of a machine share.
inline std::int64_t read_clock_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}
inline double read_clock_s() { return static_cast<double>(read_clock_ns()) / 1e9; }

/// A sum of intervals with one writer. A single word also covers the interval in progress.
class TimeCounter {
 public:
  void start_interval(std::int64_t now_ns) { add_to_word(1 - 2 * now_ns); }
  void end_interval(std::int64_t now_ns) { add_to_word(2 * now_ns - 1); }
  void add_duration(std::int64_t duration_ns) { add_to_word(2 * duration_ns); }

  std::int64_t get_total_ns(std::int64_t now_ns) const {
    const std::int64_t word = word_.load(std::memory_order_relaxed);
    return (word >> 1) + (word & 1) * now_ns;
  }

 private:
  void add_to_word(std::int64_t value) {
    word_.store(word_.load(std::memory_order_relaxed) + value, std::memory_order_relaxed);
  }

  std::atomic<std::int64_t> word_ = 0;
};

/// The counters of one thread. At any time it is in one of `categories` and `peers`, or idle.
struct alignas(kCacheLineBytes) ThreadTimes {
  ThreadTimes(Arena& arena, std::size_t machine_count)
      : peers(arena.construct<TimeCounter>(machine_count)) {}

  std::array<TimeCounter, kTimeCategoryCount> categories;
  /// By machine: the waits for that machine, which `categories` does not include.
  std::span<TimeCounter> peers;

  // These overlap the counters above.
  /// The thread has given up its core.
  TimeCounter asleep;
  /// The part of `asleep` after another thread had woken it.
  TimeCounter wakeup_delay;
  /// Unusually long iterations of a polling loop.
  TimeCounter polling_gaps;
};

/// Makes the calling thread write to `times`, starting idle. In other threads, the rest of this
/// file has no effect. The partitions from `worker_count` on are machines.
void start_thread_timer(ThreadTimes& times, std::uint32_t worker_count = 0,
                        std::uint32_t own_machine = 0);
/// Null without start_thread_timer.
ThreadTimes* find_thread_times();

/// Not within a ScopedTimeCategory. An idle thread has no share of the work, so its waits do not
/// count.
void set_time_category(TimeCategory category);
void set_thread_idle();

/// Replaces the category of the calling thread while it exists, unless the thread is idle.
class ScopedTimeCategory {
 public:
  explicit ScopedTimeCategory(TimeCategory category);
  ScopedTimeCategory(const ScopedTimeCategory&) = delete;
  ScopedTimeCategory& operator=(const ScopedTimeCategory&) = delete;
  ~ScopedTimeCategory();

 private:
  TimeCounter* previous_counter_;
};

/// Begins a wait for the Topic `topic`, and returns the argument of end_timed_wait. The caller
/// passes the times, which it has read anyway.
TimeCounter* begin_timed_wait(std::uint32_t topic, std::int64_t now_ns);
void end_timed_wait(TimeCounter* previous_counter, std::int64_t now_ns);

/// Marks the calling thread as asleep while it exists.
class ScopedSleep {
 public:
  ScopedSleep();
  ScopedSleep(const ScopedSleep&) = delete;
  ScopedSleep& operator=(const ScopedSleep&) = delete;
  ~ScopedSleep();
};

}  // namespace orbitwarp
