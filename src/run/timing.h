// The timeouts of failure detection. They affect progress, never a result, and no clock is ever
// compared with that of another machine.
#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>

namespace orbitwarp {

using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;
using Milliseconds = std::chrono::milliseconds;

/// A process or node that has sent nothing for this long is *unresponsive*, and its runs are
/// halted.
inline constexpr Milliseconds kHeartbeatTimeout = 1500ms;
/// After this long it is *lost*: its runs replay without it, and its copies are rebuilt.
inline constexpr Milliseconds kLossTimeout = 10s;

inline double get_elapsed_s(SteadyClock::time_point start_time) {
  return std::chrono::duration<double>(SteadyClock::now() - start_time).count();
}

inline bool has_elapsed(SteadyClock::time_point start_time, Milliseconds duration) {
  return SteadyClock::now() - start_time >= duration;
}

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
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, timeout, [&] { return is_set_; });
    is_set_ = false;
    return !stop_token.stop_requested();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  bool is_set_ = false;
};

/// Returns false, early, on a stop request.
inline bool sleep_unless_stopped(const std::stop_token& stop_token, Milliseconds duration) {
  return WakeupEvent().wait_for(stop_token, duration);
}

}  // namespace orbitwarp
