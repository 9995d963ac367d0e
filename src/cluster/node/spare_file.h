#pragma once

#include <filesystem>
#include <functional>
#include <mutex>

namespace orbitwarp {

/// Holds disk space for small writes that must succeed on a full disk. Unlike the disk reserve, it
/// does not depend on the reported free space, which ignores a user's quota. Thread-safe.
class SpareFile {
 public:
  explicit SpareFile(std::filesystem::path path);

  /// Calls `write`. If it finds the disk full, calls it again with the file's space released.
  void run_write(const std::function<void()>& write);

 private:
  /// Takes as much of its size as the disk has.
  void allocate_space() const;

  const std::filesystem::path path_;
  std::mutex mutex_;
};

}  // namespace orbitwarp
