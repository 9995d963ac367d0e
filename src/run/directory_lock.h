#pragma once

#include <filesystem>
#include <functional>
#include <thread>

#include "base/files.h"

namespace orbitwarp {

/// Exclusive write access to a directory, also where processes do not share flock(2), as on NFS.
///
/// Each holder owns a *writer directory* inside the locked one, and updates a heartbeat file there.
/// A new holder removes the writer directories whose heartbeat has stopped. That fences a holder
/// that was only suspended: it can no longer rename a file out of its writer directory.
class DirectoryLock {
 public:
  /// Throws InputError if another process is writing to `directory`.
  explicit DirectoryLock(const std::filesystem::path& directory);
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  ~DirectoryLock();

  /// Throws Error if this holder is fenced. Otherwise no later holder has written a file yet.
  void check_ownership() const;
  bool is_fenced() const;

  /// Calls `write_file` to create the file name of `path` in the directory that it receives, and
  /// moves that file to `path` within the locked directory, atomically and durably. Throws Error if
  /// this holder is fenced.
  void replace_file(const std::filesystem::path& path,
                    const std::function<void(const std::filesystem::path&)>& write_file) const;

 private:
  void fence_other_writers(const std::string& local_prefix) const;
  void remove_own_directory();

  const std::filesystem::path directory_;
  const FileDescriptor descriptor_;
  std::filesystem::path writer_directory_;
  std::jthread heartbeat_thread_;
};

/// True while a DirectoryLock of `directory` is held, and after its holder was killed.
bool has_writer_directory(const std::filesystem::path& directory);

}  // namespace orbitwarp
