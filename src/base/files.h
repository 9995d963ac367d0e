// File descriptors and whole-file I/O. Failures throw std::system_error.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <utility>

#include "base/bytes.h"

namespace orbitwarp {

using ByteSink = std::function<void(ByteView)>;

/// Owns a file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

/// open(2) with O_CLOEXEC.
FileDescriptor open_file(const std::filesystem::path& path, int flags, mode_t mode = 0644);

/// Writes all of `bytes`. `description` names the destination in an error.
void write_all(int descriptor, ByteView bytes, std::string_view description);

Bytes read_file(const std::filesystem::path& path);

/// fsync(2) on a file or a directory.
void sync_path(const std::filesystem::path& path);

/// rename(2), and fsync(2) on the directory of `new_path`.
void rename_durably(const std::filesystem::path& old_path, const std::filesystem::path& new_path);

/// Creates `path` and its missing parents. They and the entries of `path` survive a power loss,
/// even those that another thread, or a process that was killed, created without syncing them.
void create_directories_durably(const std::filesystem::path& path);

/// Returns false if `timeout` passes or a signal arrives first.
bool wait_until_readable(int descriptor, std::chrono::milliseconds timeout);

/// While it exists, the functions of this file skip fsync(2) on the creating thread. It suits a
/// temporary directory, which is either deleted or passed to sync_directory_tree afterwards.
class SyncSuspension {
 public:
  SyncSuspension();
  SyncSuspension(const SyncSuspension&) = delete;
  SyncSuspension& operator=(const SyncSuspension&) = delete;
  ~SyncSuspension();
};

/// sync_path on `directory` and everything below it.
void sync_directory_tree(const std::filesystem::path& directory);

/// Replaces `path` atomically. The content survives a power loss once this returns.
void write_file_durably(const std::filesystem::path& path, ByteView content, mode_t mode = 0644);
/// The same for content that `write_content` passes to its sink in pieces.
void stream_file_durably(const std::filesystem::path& path,
                         const std::function<void(const ByteSink&)>& write_content,
                         mode_t mode = 0644);

}  // namespace orbitwarp
