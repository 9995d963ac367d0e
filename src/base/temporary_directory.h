#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/errors.h"

namespace orbitwarp {

/// A new directory that is deleted with this object.
class TemporaryDirectory {
 public:
  TemporaryDirectory() : TemporaryDirectory(std::filesystem::temp_directory_path()) {}
  explicit TemporaryDirectory(const std::filesystem::path& parent) {
    std::string pattern = parent / "orbitwarp-XXXXXX";
    if (mkdtemp(pattern.data()) == nullptr) throw_system_error("cannot create " + pattern);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    if (!is_kept_) std::filesystem::remove_all(path_);
  }

  const std::filesystem::path& get_path() const { return path_; }
  /// Cancels the deletion.
  void keep_directory() { is_kept_ = true; }

 private:
  std::filesystem::path path_;
  bool is_kept_ = false;
};

}  // namespace orbitwarp
