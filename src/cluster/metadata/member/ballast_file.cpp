#include "cluster/metadata/member/ballast_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>

#include "base/files.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kResizeInterval{250};
constexpr std::int64_t kBaseBytes = 4 << 20;
constexpr std::int64_t kMinFreeBytes = 1 << 20;
constexpr std::int64_t kGranularityBytes = 1 << 20;
/// An export holds a copy of the database, its listing in base64, and the snapshot.
constexpr std::int64_t kDatabaseCopyCount = 4;
constexpr std::int64_t kDatabaseGrowthBytes = 1 << 20;
constexpr std::string_view kDatabaseFileName = "db";

/// Preallocated space that was never written counts as a hole.
std::int64_t measure_written_bytes(const FileDescriptor& file) {
  // An empty file gives -1.
  return std::max<std::int64_t>(lseek(file.get(), 0, SEEK_HOLE), 0);
}

/// etcd preallocates its log but not its database, and exits if that cannot grow.
void preallocate_database_growth(const fs::path& etcd_directory) {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(etcd_directory)) {
    if (entry.path().filename() != kDatabaseFileName) continue;
    const FileDescriptor file = open_file(entry, O_WRONLY);
    // On a full disk this fails, and the blocks of earlier calls remain.
    fallocate(file.get(), FALLOC_FL_KEEP_SIZE, measure_written_bytes(file), kDatabaseGrowthBytes);
  }
}

/// What a restore needs besides the space that release_preallocated_space returns.
std::int64_t measure_restore_bytes(const fs::path& etcd_directory) {
  std::int64_t size_bytes = 0;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(etcd_directory)) {
    if (!entry.is_regular_file() || entry.path().extension() == ".tmp") continue;
    size_bytes += (entry.path().filename() == kDatabaseFileName ? kDatabaseCopyCount : 1) *
                  measure_written_bytes(open_file(entry, O_RDONLY));
  }
  return size_bytes;
}

}  // namespace

BallastFile::BallastFile(fs::path path, fs::path etcd_directory)
    : path_(std::move(path)),
      etcd_directory_(std::move(etcd_directory)),
      thread_(std::bind_front(&BallastFile::maintain_size, this)) {}

void BallastFile::release_space() {
  const std::scoped_lock lock(mutex_);
  is_released_ = true;
  fs::remove(path_);
}

void BallastFile::resume_allocation() {
  const std::scoped_lock lock(mutex_);
  is_released_ = false;
}

void BallastFile::maintain_size(const std::stop_token& stop_token) {
  std::condition_variable_any stop_condition;
  for (std::unique_lock lock(mutex_); !stop_token.stop_requested();
       stop_condition.wait_for(lock, stop_token, kResizeInterval, [] { return false; })) {
    try {
      if (is_released_) continue;
      preallocate_database_growth(etcd_directory_);
      resize_file();
    } catch (const std::system_error&) {
      // etcd has just removed a file, or the disk has a fault, which the node's DiskProbe reports.
    }
  }
}

void BallastFile::resize_file() const {
  const std::int64_t max_bytes =
      kBaseBytes + measure_restore_bytes(etcd_directory_) / kGranularityBytes * kGranularityBytes;
  const FileDescriptor file = open_file(path_, O_WRONLY | O_CREAT, 0600);
  const std::int64_t old_bytes = file_size(path_);
  const std::int64_t free_bytes = space(path_).available;
  const auto new_bytes =
      std::clamp<std::int64_t>(old_bytes + free_bytes - kMinFreeBytes, 0, max_bytes);
  if (new_bytes < old_bytes) fs::resize_file(path_, new_bytes);
  // After a failure, the next call continues from the size that the file has reached.
  if (new_bytes > old_bytes) posix_fallocate(file.get(), old_bytes, new_bytes - old_bytes);
}

}  // namespace orbitwarp
