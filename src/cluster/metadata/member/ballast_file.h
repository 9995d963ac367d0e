#pragma once

#include <filesystem>
#include <mutex>
#include <thread>

namespace orbitwarp {

/// A preallocated file that holds the disk space for a restore of etcd, even against other
/// programs. It follows the size of etcd's data, and shrinks whenever the disk has no room for a
/// commit marker. It also keeps blocks allocated beyond the end of etcd's database. Thread-safe.
class BallastFile {
 public:
  BallastFile(std::filesystem::path path, std::filesystem::path etcd_directory);

  /// Empties the file until resume_allocation.
  void release_space();
  void resume_allocation();

 private:
  void maintain_size(const std::stop_token& stop_token);
  /// The caller holds `mutex_`.
  void resize_file() const;

  const std::filesystem::path path_;
  const std::filesystem::path etcd_directory_;
  std::mutex mutex_;
  bool is_released_ = false;
  std::jthread thread_;
};

}  // namespace orbitwarp
