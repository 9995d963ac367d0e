#include "parallel/sync/thread_timer.h"

#include "parallel/sync/machine_bus.h"

namespace orbitwarp {
namespace {

struct ThreadTimer {
  ThreadTimes* times = nullptr;
  /// Null while the thread is idle.
  TimeCounter* counter = nullptr;
  std::uint32_t worker_count = 0;
  std::uint32_t own_machine = 0;

  TimeCounter* get_counter(TimeCategory category) const {
    return &times->categories[static_cast<std::size_t>(category)];
  }

  TimeCounter* get_wait_counter(Topic topic) const {
    if (topic == kPlanTopic) return get_counter(TimeCategory::kPlanning);
    if (topic == kWindowTopic && times->peers.size() > 1)
      return get_counter(TimeCategory::kWaitingForMachines);
    if (topic < get_progress_topic(worker_count))
      return get_counter(TimeCategory::kWaitingForWorkers);
    const std::uint32_t machine = topic - get_progress_topic(worker_count);
    // The machine process itself sends the snapshots of a checkpoint.
    return machine == own_machine ? get_counter(TimeCategory::kLoading) : &times->peers[machine];
  }

  /// Returns the previous counter.
  TimeCounter* switch_counter(TimeCounter* next_counter, std::int64_t now_ns) {
    if (counter != nullptr) counter->end_interval(now_ns);
    if (next_counter != nullptr) next_counter->start_interval(now_ns);
    return std::exchange(counter, next_counter);
  }
};

constinit thread_local ThreadTimer timer;

}  // namespace

void start_thread_timer(ThreadTimes& times, std::uint32_t worker_count, std::uint32_t own_machine) {
  timer = {.times = &times, .worker_count = worker_count, .own_machine = own_machine};
}

ThreadTimes* find_thread_times() { return timer.times; }

void set_time_category(TimeCategory category) {
  if (timer.times != nullptr) timer.switch_counter(timer.get_counter(category), read_clock_ns());
}

void set_thread_idle() { timer.switch_counter(nullptr, read_clock_ns()); }

ScopedTimeCategory::ScopedTimeCategory(TimeCategory category) : previous_counter_(timer.counter) {
  if (previous_counter_ != nullptr) set_time_category(category);
}

ScopedTimeCategory::~ScopedTimeCategory() {
  if (previous_counter_ != nullptr) timer.switch_counter(previous_counter_, read_clock_ns());
}

TimeCounter* begin_timed_wait(Topic topic, std::int64_t now_ns) {
  if (timer.counter == nullptr) return nullptr;
  return timer.switch_counter(timer.get_wait_counter(topic), now_ns);
}

void end_timed_wait(TimeCounter* previous_counter, std::int64_t now_ns) {
  timer.switch_counter(previous_counter, now_ns);
}

ScopedSleep::ScopedSleep() {
  if (timer.times != nullptr) timer.times->asleep.start_interval(read_clock_ns());
}

ScopedSleep::~ScopedSleep() {
  if (timer.times != nullptr) timer.times->asleep.end_interval(read_clock_ns());
}

}  // namespace orbitwarp
