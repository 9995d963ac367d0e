#include "cluster/node/spare_file.h"

#include <fcntl.h>

#include "base/files.h"
#include "cluster/rpc/envelope.h"

namespace orbitwarp {
namespace {

/// Exceeds the largest commit marker.
constexpr off_t kSpareBytes = 256 << 10;
constexpr off_t kBlockBytes = 4 << 10;

}  // namespace

SpareFile::SpareFile(std::filesystem::path path) : path_(std::move(path)) { allocate_space(); }

void SpareFile::run_write(const std::function<void()>& write) {
  std::unique_lock lock(mutex_, std::defer_lock);
  try {
    write();
    lock.lock();
  } catch (const std::system_error& error) {
    if (!is_disk_full_error(error)) throw;
    lock.lock();
    std::filesystem::remove(path_);
    write();
  }
  allocate_space();
}

void SpareFile::allocate_space() const {
  try {
    const FileDescriptor file = open_file(path_, O_WRONLY | O_CREAT, 0600);
    // Some file systems undo all of an allocation that fails.
    off_t offset = file_size(path_);
    while (offset < kSpareBytes && posix_fallocate(file.get(), offset, kBlockBytes) == 0)
      offset += kBlockBytes;
  } catch (const std::system_error&) {
    // The next write tries again.
  }
}

}  // namespace orbitwarp
