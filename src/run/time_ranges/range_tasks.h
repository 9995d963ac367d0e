#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include "base/concurrency.h"
#include "run/time_ranges/range_host.h"

namespace orbitwarp {

/// Runs the blocking operations of a RangeHost in the background, and hands their results to the
/// one thread that controls the ranges. An operation that outlasts this object has no effect on it.
class RangeTasks {
 public:
  using FailureHandler = std::function<void(const MachineFailed&)>;

  explicit RangeTasks(std::unique_ptr<RangeHost> host) { shared_->host = std::move(host); }

  const RangeHost& get_host() const { return *shared_->host; }

  /// Calls `operation(RangeHost&)` on another thread, so it must capture by value. run_completions
  /// passes its result to `on_result`, or its exception to `on_failure`.
  template <typename Operation, typename ResultHandler>
  void start_operation(const Operation& operation, const ResultHandler& on_result,
                       const FailureHandler& on_failure) {
    shared_->host->start_task([=, shared = shared_] {
      std::function<void()> completion;
      try {
        completion = std::bind_front(on_result, operation(*shared->host));
      } catch (const std::exception& error) {
        completion = std::bind_front(on_failure, shared->host->classify_failure(error));
      }
      const std::scoped_lock lock(shared->mutex);
      shared->completions.push_back(std::move(completion));
      shared->wakeup.notify();
    });
  }

  void run_completions() {
    std::unique_lock lock(shared_->mutex);
    const std::vector<std::function<void()>> completions = std::exchange(shared_->completions, {});
    lock.unlock();
    for (const std::function<void()>& completion : completions) completion();
  }

  /// Notified by each completion. It outlasts this object.
  std::shared_ptr<WakeupEvent> get_wakeup() const { return {shared_, &shared_->wakeup}; }

 private:
  struct SharedState {
    std::unique_ptr<RangeHost> host;
    WakeupEvent wakeup;
    std::mutex mutex;
    std::vector<std::function<void()>> completions;
  };
  const std::shared_ptr<SharedState> shared_ = std::make_shared<SharedState>();
};

}  // namespace orbitwarp
