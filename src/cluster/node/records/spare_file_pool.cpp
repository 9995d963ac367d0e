#include "cluster/node/records/spare_file_pool.h"

#include <fcntl.h>
#include <sys/statvfs.h>

#include <cstdio>

#include "base/files.h"
#include "cluster/rpc/envelope.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxFileCount = 256;
/// Exceeds a commit marker, unless its run has long settings or a long reason.
constexpr off_t kFileBytes = 4 << 10;
/// The pool leaves these to etcd, the history and the other files without which a node cannot
/// start.
constexpr fsfilcnt_t kReservedInodeCount = 256;

bool has_unreserved_inode(const fs::path& directory) {
  struct statvfs status {};
  // A file system without a limit on inodes reports a total of 0.
  return statvfs(directory.c_str(), &status) == 0 &&
         (status.f_files == 0 || status.f_favail > kReservedInodeCount);
}

}  // namespace

SpareFilePool::SpareFilePool(fs::path directory) : directory_(std::move(directory)) {
  allocate_files();
}

fs::path SpareFilePool::get_path(std::size_t index) const {
  return directory_ / std::to_string(index);
}

void SpareFilePool::write_file(const fs::path& path, ByteView content) {
  std::unique_lock lock(mutex_, std::defer_lock);
  try {
    write_file_durably(path, content);
    lock.lock();
  } catch (const std::system_error& error) {
    if (!is_disk_full_error(error)) throw;
    lock.lock();
    do {
      if (file_count_ == 0) throw;
    } while (!try_write_through_spare(path, content));
  }
  allocate_files();
}

bool SpareFilePool::try_write_through_spare(const fs::path& path, ByteView content) {
  const fs::path spare_path = get_path(--file_count_);
  // A backup may share the blocks.
  if (hard_link_count(spare_path) > 1) {
    fs::remove(spare_path);
    return false;
  }
  try {
    write_all(open_file(spare_path, O_WRONLY).get(), content, path.native());
    resize_file(spare_path, content.size());
    sync_path(spare_path);
  } catch (const std::system_error& error) {
    fs::remove(spare_path);
    if (!is_disk_full_error(error)) throw;
    return false;
  }
  // The replaced file becomes the spare one, except on a file system without RENAME_EXCHANGE.
  if (!is_regular_file(symlink_status(path)) ||
      renameat2(AT_FDCWD, spare_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) != 0)
    fs::rename(spare_path, path);
  sync_path(path.parent_path());
  sync_path(directory_);
  return true;
}

void SpareFilePool::allocate_files() {
  try {
    if (file_count_ == 0) create_directories_durably(directory_);
    for (; file_count_ < kMaxFileCount; ++file_count_) {
      const fs::path path = get_path(file_count_);
      if (!exists(path) && !has_unreserved_inode(directory_)) return;
      const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
      // A full file system may refuse even to allocate blocks that the file has.
      if (file_size(path) == 0 && posix_fallocate(file.get(), 0, kFileBytes) != 0) return;
    }
  } catch (const std::system_error&) {
    // The next write tries again.
  }
}

}  // namespace orbitwarp
