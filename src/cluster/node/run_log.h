#pragma once

#include <array>
#include <filesystem>
#include <mutex>

#include "base/bytes.h"

namespace orbitwarp {

/// The logs of the runs on one node. Each is rotated after a mebibyte, and keeps one earlier file.
/// Thread-safe.
class RunLogs {
 public:
  /// Throws std::system_error if `run_directory` is missing or `text` would use the disk's reserve.
  void append_text(const std::filesystem::path& run_directory, ByteView text) const;
  /// The last mebibyte.
  Bytes read_tail(const std::filesystem::path& run_directory) const;

 private:
  std::mutex& get_mutex(const std::filesystem::path& run_directory) const;

  mutable std::array<std::mutex, 64> mutexes_;
};

}  // namespace orbitwarp
