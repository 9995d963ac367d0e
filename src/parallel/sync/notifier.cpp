#include "parallel/sync/notifier.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "parallel/sync/thread_timer.h"

#include "parallel/sync/factors.h"
#include "base/affinity.h"
namespace orbitwarp {
namespace {

using namespace std::chrono_literals;

constexpr auto kSpinLimit = 20us;
constexpr auto kLongWait = 300us;
constexpr auto kSlowYield = 600us;
constexpr auto kYieldTimePerProcess = 100us;
constexpr auto kMinYieldSuspension = 1ms;
constexpr auto kMaxYieldSuspension = 256ms;
/// A longer iteration of the polling loop means that the thread lost its core.
constexpr auto kMinPollingGap = 20us;

std::int64_t count_nanoseconds(std::chrono::nanoseconds duration) { return duration.count(); }

}  // namespace

void Notifier::wake() {
  if (topic_.exchange(0) == 0) return;
  wakeup_time_ns_.store(read_clock_ns(), std::memory_order_relaxed);
  syscall(SYS_futex, &topic_, FUTEX_WAKE, 1, nullptr, nullptr, 0);
}

void Notifier::sleep_unless(Topic topic, const std::function<bool()>& is_ready) {
  topic_.store(topic);
  const timespec relative_timeout{.tv_nsec = 500'000'000};
  if (!is_ready()) {
    const ScopedSleep sleep;
    const std::int64_t previous_wakeup_ns = wakeup_time_ns_.load(std::memory_order_relaxed);
    syscall(SYS_futex, &topic_, FUTEX_WAIT, topic, &relative_timeout, nullptr, 0);
    const std::int64_t wakeup_ns = wakeup_time_ns_.load(std::memory_order_relaxed);
    if (ThreadTimes* times = find_thread_times(); times && wakeup_ns != previous_wakeup_ns)
      times->wakeup_delay.add_duration(read_clock_ns() - wakeup_ns);
  }
  topic_.store(0);
}

Waiter::Waiter(Notifier& notifier, std::function<bool(bool)> run_idle_task,
               std::function<void()> before_sleep)
    : notifier_(notifier),
      run_idle_task_(std::move(run_idle_task)),
      before_sleep_(std::move(before_sleep)) {}

void Waiter::set_contention(unsigned processes_per_core, bool yields_own_core) {
  spin_limit_ = processes_per_core == 1 ? kSpinLimit : 0us;
  const bool yields = processes_per_core > (yields_own_core ? 0 : 1);
  slow_yield_threshold_ = yields ? kSlowYield + kYieldTimePerProcess * processes_per_core : 0us;
}

double Waiter::take_waiting_seconds() {
  return std::chrono::duration<double>(std::exchange(waiting_time_, {})).count();
}

void Waiter::wait_slowly(Topic topic, const std::function<bool()>& is_ready) {
  while (has_own_core() && run_idle_task_(false)) {
    if (is_ready()) return;
  }
  const Clock::time_point start = Clock::now();
  Clock::time_point now = start;
  TimeCounter* const previous_counter =
      begin_timed_wait(topic, count_nanoseconds(start.time_since_epoch()));
  const auto end_poll = [&](Clock::time_point end) {
    if (end - now > kMinPollingGap && previous_counter != nullptr)
      find_thread_times()->polling_gaps.add_duration(count_nanoseconds(end - now));
    now = end;
  };
  do {
    if (now - start < spin_limit_) {
      end_poll(Clock::now());
    } else if (now - start > kLongWait && has_own_core() && run_idle_task_(true)) {
      now = Clock::now();
    } else if (worker_wait_level == 1 && now - start < 100ms) {
      sched_yield();
      end_poll(Clock::now());
    } else if (worker_wait_level != 2 && now >= yield_resume_time_ && now - start < 4 * slow_yield_threshold_) {
      end_poll(yield_processor(now));
    } else {
      before_sleep_();
      notifier_.sleep_unless(topic, is_ready);
      now = Clock::now();
    }
  } while (!is_ready());
  waiting_time_ += now - start;
  end_timed_wait(previous_counter, count_nanoseconds(now.time_since_epoch()));
}

Waiter::Clock::time_point Waiter::yield_processor(Clock::time_point start) {
  sched_yield();
  const Clock::time_point end = Clock::now();
  if (end - start > slow_yield_threshold_) {
    const bool is_recurring = start - yield_resume_time_ < end - start;
    yield_suspension_ = is_recurring
                            ? std::min<Clock::duration>(2 * yield_suspension_, kMaxYieldSuspension)
                            : kMinYieldSuspension;
    yield_resume_time_ = end + yield_suspension_;
  }
  return end;
}

}  // namespace orbitwarp
