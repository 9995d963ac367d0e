#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "base/storage/manifest.h"

namespace orbitwarp {

/// Keeps a node's corrupt and unreadable copies out of its inventory. Thread-safe.
class ObjectQuarantine {
 public:
  /// Reads the copy, if there is one. A corrupt one gets kCorruptObjectSuffix. One that cannot be
  /// read or renamed is hidden until it is replaced or passes a check. Returns true if that changes
  /// the inventory.
  bool check_copy(const std::filesystem::path& directory, const ObjectInfo& object);
  bool is_hidden(const std::filesystem::path& path) const;

 private:
  mutable std::mutex mutex_;
  /// The modification time tells a hidden file from its replacement.
  std::map<std::filesystem::path, std::filesystem::file_time_type> hidden_files_;
};

}  // namespace orbitwarp
