#include "parallel/sync/notifier.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

namespace orbitwarp {
namespace {

using namespace std::chrono_literals;

constexpr auto kSpinLimit = 20us;
constexpr auto kLongWait = 300us;
constexpr auto kSlowYield = 600us;
constexpr auto kYieldTimePerProcess = 100us;
constexpr auto kMinYieldSuspension = 1ms;
constexpr auto kMaxYieldSuspension = 256ms;

}  // namespace

void Notifier::wake() {
  if (topic_.exchange(0) != 0) syscall(SYS_futex, &topic_, FUTEX_WAKE, 1, nullptr, nullptr, 0);
}

void Notifier::sleep_unless(Topic topic, const std::function<bool()>& is_ready) {
  topic_.store(topic);
  const timespec relative_timeout{.tv_nsec = 500'000'000};
  if (!is_ready()) syscall(SYS_futex, &topic_, FUTEX_WAIT, topic, &relative_timeout, nullptr, 0);
  topic_.store(0);
}

Waiter::Waiter(Notifier& notifier, std::function<bool(bool)> run_idle_task,
               std::function<void()> before_sleep)
    : notifier_(notifier),
      run_idle_task_(std::move(run_idle_task)),
      before_sleep_(std::move(before_sleep)) {}

void Waiter::set_contention(unsigned processes_per_core) {
  spin_limit_ = processes_per_core == 1 ? kSpinLimit : 0us;
  slow_yield_threshold_ =
      processes_per_core == 0 ? 0us : kSlowYield + kYieldTimePerProcess * processes_per_core;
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
  do {
    if (now - start < spin_limit_ ||
        (now - start > kLongWait && has_own_core() && run_idle_task_(true))) {
      now = Clock::now();
    } else if (now >= yield_resume_time_ && now - start < 4 * slow_yield_threshold_) {
      now = yield_processor(now);
    } else {
      before_sleep_();
      notifier_.sleep_unless(topic, is_ready);
      now = Clock::now();
    }
  } while (!is_ready());
  waiting_time_ += now - start;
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
