#include "base/storage/directory_syncer.h"

#include <sys/stat.h>

#include <vector>

#include "base/files.h"

namespace orbitwarp {

namespace fs = std::filesystem;

bool DirectorySyncer::try_sync_changes() {
  std::map<fs::path, ino_t> inodes;
  std::vector directories = {root_};
  try {
    for (const fs::path& path : fs::recursive_directory_iterator(root_)) {
      struct stat status {};
      if (lstat(path.c_str(), &status) != 0) return false;
      inodes[path] = status.st_ino;
      if (S_ISDIR(status.st_mode)) directories.push_back(path);
    }
    if (inodes == synced_inodes_) return true;
    for (const fs::path& directory : directories) sync_path(directory);
  } catch (const std::system_error&) {
    return false;
  }
  synced_inodes_ = std::move(inodes);
  return true;
}

}  // namespace orbitwarp
