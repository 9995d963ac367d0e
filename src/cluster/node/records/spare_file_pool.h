#pragma once

#include <filesystem>
#include <mutex>

#include "base/bytes.h"

namespace orbitwarp {

/// Preallocated files for small writes that must succeed on a full disk or at a user's quota. Such
/// a write reuses the blocks of a spare file, since another program could take those that it frees.
/// Thread-safe.
class SpareFilePool {
 public:
  explicit SpareFilePool(std::filesystem::path directory);

  /// Like write_file_durably. `path` is on the file system of `directory`, and nobody has it open.
  void write_file(const std::filesystem::path& path, ByteView content);

 private:
  std::filesystem::path get_path(std::size_t index) const;
  /// Adds as many of the missing files as the disk takes.
  void allocate_files();
  /// Returns false, and frees the last spare file, if its blocks and the free ones are too few.
  bool try_write_through_spare(const std::filesystem::path& path, ByteView content);

  const std::filesystem::path directory_;
  std::mutex mutex_;
  /// The files with a lesser index are allocated.
  std::size_t file_count_ = 0;
};

}  // namespace orbitwarp
