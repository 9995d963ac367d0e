#include "base/concurrency.h"

#include <future>
#include <thread>

#include "base/thread_cache.h"

namespace orbitwarp {

SteadyClock::time_point SteadyClock::now() { return std::chrono::steady_clock::now(); }

struct Thread::Implementation {
  std::jthread thread;
};

Thread::Thread(std::function<void(const std::stop_token&)> body)
    : implementation_(new Implementation{std::jthread(std::move(body))}) {}

Thread::~Thread() = default;

struct PooledThread::Implementation {
  std::stop_source stop_source;
  std::future<void> end;
};

PooledThread::PooledThread(std::function<void(const std::stop_token&)> body)
    : implementation_(std::make_unique<Implementation>()) {
  implementation_->end = run_on_cached_thread(
      std::bind_front(std::move(body), implementation_->stop_source.get_token()));
}

PooledThread::~PooledThread() {
  implementation_->stop_source.request_stop();
  implementation_->end.wait();
}

void ConditionVariable::notify_all() { condition_.notify_all(); }

void ConditionVariable::wait_until(std::unique_lock<std::mutex>& lock,
                                   SteadyClock::time_point deadline) {
  condition_.wait_until(lock, deadline);
}

}  // namespace orbitwarp
