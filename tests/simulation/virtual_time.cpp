#include "simulation/virtual_time.h"

#include <cxxabi.h>
#include <ucontext.h>

#include <array>
#include <cstring>
#include <map>
#include <optional>
#include <random>

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/common_interface_defs.h>
#endif

namespace orbitwarp {
namespace {

using TimePoint = SteadyClock::time_point;
using Stack = std::array<char, 256 << 10>;

struct Coroutine;
using RunQueue = std::multimap<TimePoint, Coroutine*>;

struct Coroutine {
  ucontext_t context{};
  const void* stack_bottom = nullptr;
  std::size_t stack_bytes = 0;
  void* sanitizer_state = nullptr;
  /// The C++ ABI's __cxa_eh_globals: the exceptions that are being handled.
  std::array<char, sizeof(void*) + sizeof(unsigned)> exception_state{};
  ThreadGroup* group = nullptr;
  std::optional<RunQueue::iterator> queue_entry;
  std::function<void()> body;
  Coroutine* joiner = nullptr;
};

/// A woken thread runs up to this many nanoseconds later.
constexpr std::uint64_t kWakeupJitterNs = 100'000;

std::mt19937_64 random_engine;
TimePoint current_time;
Coroutine main_coroutine;
Coroutine* current = &main_coroutine;
Coroutine* previous = nullptr;
RunQueue run_queue;
std::multimap<const ConditionVariable*, Coroutine*> waiters;
std::vector<std::unique_ptr<Stack>> free_stacks;

void schedule_coroutine(Coroutine& coroutine, TimePoint time) {
  if (coroutine.queue_entry) run_queue.erase(*coroutine.queue_entry);
  coroutine.queue_entry = run_queue.emplace(
      std::max(time, current_time) + std::chrono::nanoseconds(draw_index(kWakeupJitterNs)),
      &coroutine);
}

Coroutine& take_next_coroutine() {
  while (true) {
    if (run_queue.empty()) throw std::logic_error("deadlock: every thread joins another");
    const auto [time, coroutine] = *run_queue.begin();
    run_queue.erase(run_queue.begin());
    coroutine->queue_entry.reset();
    current_time = time;
    if (coroutine->group == nullptr || coroutine->group->resume_time <= time) return *coroutine;
    schedule_coroutine(*coroutine, coroutine->group->resume_time);
  }
}

void finish_switch() {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(current->sanitizer_state, &previous->stack_bottom,
                                  &previous->stack_bytes);
#endif
  std::memcpy(abi::__cxa_get_globals(), &current->exception_state, sizeof current->exception_state);
}

void yield_to_next() {
  Coroutine& next = take_next_coroutine();
  if (&next == current) return;
  std::memcpy(&current->exception_state, abi::__cxa_get_globals(), sizeof current->exception_state);
  previous = std::exchange(current, &next);
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_start_switch_fiber(
      previous == &main_coroutine || previous->body ? &previous->sanitizer_state : nullptr,
      next.stack_bottom, next.stack_bytes);
#endif
  swapcontext(&previous->context, &next.context);
  finish_switch();
}

void run_current_body() {
  finish_switch();
  current->body();
  current->body = nullptr;
  if (current->joiner != nullptr) schedule_coroutine(*current->joiner, current_time);
  yield_to_next();
}

}  // namespace

void reset_simulation(std::uint64_t seed) {
  random_engine.seed(seed);
  current_time = TimePoint(24h);
}

ThreadGroup* enter_thread_group(ThreadGroup* group) { return std::exchange(current->group, group); }

std::uint64_t draw_index(std::uint64_t count) { return random_engine() % count; }

void sleep_for(SteadyClock::duration duration) {
  schedule_coroutine(*current, current_time + duration);
  yield_to_next();
}

TimePoint SteadyClock::now() { return current_time; }

struct Thread::Implementation : Coroutine {
  std::stop_source stop_source;
  std::unique_ptr<Stack> stack;
};

Thread::Thread(std::function<void(const std::stop_token&)> body)
    : implementation_(std::make_unique<Implementation>()) {
  Implementation& thread = *implementation_;
  if (free_stacks.empty()) free_stacks.push_back(std::make_unique_for_overwrite<Stack>());
  thread.stack = std::move(free_stacks.back());
  free_stacks.pop_back();
  thread.group = current->group;
  thread.body = std::bind_front(std::move(body), thread.stop_source.get_token());
  getcontext(&thread.context);
  thread.stack_bottom = thread.context.uc_stack.ss_sp = thread.stack.get();
  thread.stack_bytes = thread.context.uc_stack.ss_size = sizeof(Stack);
  makecontext(&thread.context, run_current_body, 0);
  schedule_coroutine(thread, current_time);
}

Thread::~Thread() {
  Implementation& thread = *implementation_;
  thread.stop_source.request_stop();
  thread.joiner = current;
  if (thread.body) yield_to_next();
  free_stacks.push_back(std::move(thread.stack));
}

struct PooledThread::Implementation : Thread {
  using Thread::Thread;
};

PooledThread::PooledThread(std::function<void(const std::stop_token&)> body)
    : implementation_(std::make_unique<Implementation>(std::move(body))) {}

PooledThread::~PooledThread() = default;

void ConditionVariable::notify_all() {
  for (auto [waiter, end] = waiters.equal_range(this); waiter != end; ++waiter)
    schedule_coroutine(*waiter->second, current_time);
}

void ConditionVariable::wait_until(std::unique_lock<std::mutex>& lock, TimePoint deadline) {
  const auto waiter = waiters.emplace(this, current);
  lock.unlock();
  sleep_for(deadline - current_time);
  waiters.erase(waiter);
  if (!lock.try_lock()) throw std::logic_error("another thread waits while it holds this mutex");
}

}  // namespace orbitwarp
