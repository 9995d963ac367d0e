#include "tools/sweep/core_pool.h"

#include <algorithm>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "base/affinity.h"
#include "base/parallel.h"

namespace orbitwarp {
namespace {

/// Thread-safe.
class CorePool {
 public:
  explicit CorePool(const cpu_set_t& cores) : free_cores_(cores) {}

  /// Blocks until `core_count` cores are free.
  cpu_set_t acquire_cores(int core_count) {
    std::unique_lock lock(mutex_);
    released_.wait(lock, [&] { return CPU_COUNT(&free_cores_) >= core_count; });
    cpu_set_t cores{};
    for (int core = 0; CPU_COUNT(&cores) < core_count; ++core) {
      if (CPU_ISSET(core, &free_cores_)) CPU_SET(core, &cores);
    }
    CPU_XOR(&free_cores_, &free_cores_, &cores);
    return cores;
  }

  void release_cores(const cpu_set_t& cores) {
    const std::scoped_lock lock(mutex_);
    CPU_OR(&free_cores_, &free_cores_, &cores);
    released_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable released_;
  cpu_set_t free_cores_;
};

}  // namespace

std::vector<unsigned> divide_cores(std::size_t run_count, unsigned job_count, unsigned core_count) {
  std::vector<unsigned> core_counts;
  while (core_counts.size() < run_count) {
    const unsigned group_size = std::min<std::size_t>(job_count, run_count - core_counts.size());
    for (unsigned i = 0; i < group_size; ++i) core_counts.push_back((core_count + i) / group_size);
  }
  return core_counts;
}

void run_on_disjoint_cores(std::size_t task_count, unsigned job_count,
                           const std::function<void(std::size_t)>& task) {
  const cpu_set_t all_cores = get_thread_affinity();
  job_count = std::min<unsigned>(job_count, CPU_COUNT(&all_cores));
  const std::vector core_counts = divide_cores(task_count, job_count, CPU_COUNT(&all_cores));
  CorePool pool(all_cores);
  run_in_parallel(task_count, job_count, [&](std::size_t index, unsigned) {
    const cpu_set_t cores = pool.acquire_cores(core_counts[index]);
    const auto release_cores = [&](const cpu_set_t* used) { pool.release_cores(*used); };
    const std::unique_ptr<const cpu_set_t, decltype(release_cores)> guard(&cores, release_cores);
    set_thread_affinity(cores);
    task(index);
  });
  set_thread_affinity(all_cores);
}

}  // namespace orbitwarp
