#pragma once

#include <chrono>
#include <future>
#include <mutex>

#include "base/failpoint.h"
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
    start_write();
    const auto [write, deadline] = std::pair(write_, start_time_ + kSlowWriteTime);
    lock.unlock();
    if (write.wait_until(deadline) != std::future_status::ready) return true;
    write.get();
    return false;
  }

  /// Returns at once: the error of the last write that ended, if it failed. Repeats the write every
  /// few seconds.
  std::string get_write_error() {
    constexpr std::chrono::seconds kWriteInterval{2};
    const std::scoped_lock lock(mutex_);
    if (std::chrono::steady_clock::now() - start_time_ >= kWriteInterval) start_write();
    collect_write();
    return write_error_;
  }

  /// Whether a write has been in progress for longer than `timeout`.
  bool is_write_overdue(std::chrono::milliseconds timeout) {
    const std::scoped_lock lock(mutex_);
    return !collect_write() && std::chrono::steady_clock::now() - start_time_ > timeout;
  }

 private:
  /// Returns false while a write is in progress.
  bool collect_write() {
    if (!write_.valid()) return true;
    if (write_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
    try {
      std::exchange(write_, {}).get();
      write_error_.clear();
    } catch (const std::exception& error) {
      write_error_ = error.what();
    }
    return true;
  }

  void start_write() {
    if (!collect_write()) return;
    write_ = std::async(std::launch::async, [path = path_] {
      pause_at_failpoint("probe_of_" + path.parent_path().filename().string());
      write_file_durably(path, "probe");
    });
    start_time_ = std::chrono::steady_clock::now();
  }

  const std::filesystem::path path_;
  std::mutex mutex_;
  std::shared_future<void> write_;
  std::chrono::steady_clock::time_point start_time_;
  std::string write_error_;
};

}  // namespace orbitwarp
