#pragma once

#include <chrono>
#include <future>
#include <mutex>

#include "base/files.h"

namespace orbitwarp {

inline constexpr std::chrono::milliseconds kSlowWriteTime{300};

/// Tests a disk by a small durable write to `path`. Thread-safe.
class DiskProbe {
 public:
  explicit DiskProbe(std::filesystem::path path) : path_(std::move(path)) {}

  /// Returns within kSlowWriteTime, although the write can take many seconds behind those of a run.
  bool is_disk_slow() {
    std::unique_lock lock(mutex_);
    if (!write_.valid() || write_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      write_ =
          std::async(std::launch::async, [path = path_] { write_file_durably(path, "probe"); });
      deadline_ = std::chrono::steady_clock::now() + kSlowWriteTime;
    }
    const auto [write, deadline] = std::pair(write_, deadline_);
    lock.unlock();
    if (write.wait_until(deadline) != std::future_status::ready) return true;
    write.get();
    return false;
  }

 private:
  const std::filesystem::path path_;
  std::mutex mutex_;
  std::shared_future<void> write_;
  std::chrono::steady_clock::time_point deadline_;
};

}  // namespace orbitwarp
