#include "base/thread_cache.h"

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "base/affinity.h"

namespace orbitwarp {
namespace {

constexpr std::chrono::seconds kIdleTimeout{3};

struct Job {
  std::function<void()> task;
  /// As with a new thread, the task and its child processes get the cores of its creator.
  cpu_set_t cores = get_thread_affinity();
  std::promise<void> end{};
};

/// Unlike a fixed pool, it never queues a task, since tasks may wait for each other.
class ThreadCache {
 public:
  void start_job(Job job) {
    std::unique_lock lock(mutex_);
    if (idle_threads_.empty()) {
      lock.unlock();
      return std::thread(&ThreadCache::run_jobs, this, std::move(job)).detach();
    }
    // The most recent one, so that the surplus of a burst reaches its timeout.
    const std::shared_ptr<IdleThread> thread = std::move(idle_threads_.back());
    idle_threads_.pop_back();
    thread->job = std::move(job);
    // Otherwise the thread would wake only to wait for the mutex.
    lock.unlock();
    thread->job_assigned.notify_one();
  }

 private:
  struct IdleThread {
    std::optional<Job> job;
    std::condition_variable job_assigned;
  };

  void run_jobs(Job job) {
    for (const auto self = std::make_shared<IdleThread>();;
         job = *std::exchange(self->job, std::nullopt)) {
      if (const cpu_set_t cores = get_thread_affinity(); !CPU_EQUAL(&cores, &job.cores))
        set_thread_affinity(job.cores);
      std::exchange(job.task, nullptr)();
      std::unique_lock lock(mutex_);
      idle_threads_.push_back(self);
      lock.unlock();
      job.end.set_value();
      lock.lock();
      if (self->job_assigned.wait_for(lock, kIdleTimeout, [&] { return self->job.has_value(); }))
        continue;
      std::erase(idle_threads_, self);
      return;
    }
  }

  std::mutex mutex_;
  std::vector<std::shared_ptr<IdleThread>> idle_threads_;
};

}  // namespace

std::future<void> run_on_cached_thread(std::function<void()> task) {
  // It is never destroyed, since its threads may outlast main.
  static auto* const cache = new ThreadCache;
  Job job{std::move(task)};
  std::future<void> end = job.end.get_future();
  cache->start_job(std::move(job));
  return end;
}

}  // namespace orbitwarp
