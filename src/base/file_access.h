#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/errors.h"

namespace orbitwarp {

/// The owner, group and mode of a file, which its replacement needs to keep the same readers.
/// Failures throw std::system_error.
class FileAccess {
 public:
  explicit FileAccess(const std::filesystem::path& path) {
    if (stat(path.c_str(), &status_) != 0) throw_system_error("cannot stat " + path.string());
  }

  /// Only root can set another owner, so the files of other users get the group and the mode.
  void apply_to_file(const std::filesystem::path& path) const {
    const uid_t owner = geteuid() == 0 ? status_.st_uid : geteuid();
    if (chown(path.c_str(), owner, status_.st_gid) != 0 && errno != EPERM)
      throw_system_error("cannot set the owner of " + path.string());
    permissions(path, static_cast<std::filesystem::perms>(status_.st_mode & ACCESSPERMS));
  }

 private:
  struct stat status_ = {};
};

}  // namespace orbitwarp
