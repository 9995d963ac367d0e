#include "base/concurrency.h"

#include <thread>

namespace orbitwarp {

SteadyClock::time_point SteadyClock::now() { return std::chrono::steady_clock::now(); }

struct Thread::Implementation {
  std::jthread thread;
};

Thread::Thread(std::function<void(const std::stop_token&)> body)
    : implementation_(new Implementation{std::jthread(std::move(body))}) {}

Thread::~Thread() = default;

void ConditionVariable::notify_all() { condition_.notify_all(); }

void ConditionVariable::wait_until(std::unique_lock<std::mutex>& lock,
                                   SteadyClock::time_point deadline) {
  condition_.wait_until(lock, deadline);
}

}  // namespace orbitwarp
