#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>

namespace orbitwarp {

/// Makes the entries of a directory tree durable, for a program that syncs its files but not all of
/// their directories. Not thread-safe.
class DirectorySyncer {
 public:
  explicit DirectorySyncer(std::filesystem::path root) : root_(std::move(root)) {}

  /// Syncs all directories if an entry was added, removed or replaced since the last success.
  /// Returns false if that fails, as when an entry is renamed meanwhile.
  bool try_sync_changes();

 private:
  std::filesystem::path root_;
  std::map<std::filesystem::path, ino_t> synced_inodes_;
};

}  // namespace orbitwarp
