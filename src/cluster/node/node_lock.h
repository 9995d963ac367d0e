// The lock that a node daemon holds on its data directory. The kernel reports the holder's process
// id, which unlike a pid file is never stale.
#pragma once

#include <fcntl.h>

#include <optional>

#include "base/errors.h"
#include "base/files.h"

namespace orbitwarp {

inline constexpr const char* kNodeLockFileName = "node.lock";

/// Throws InputError if another daemon holds the lock.
inline FileDescriptor lock_node_directory(const std::filesystem::path& data_directory) {
  FileDescriptor file = open_file(data_directory / kNodeLockFileName, O_RDWR | O_CREAT);
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(file.get(), F_SETLK, &lock) == 0) return file;
  if (errno != EACCES && errno != EAGAIN)
    throw_system_error("cannot lock " + data_directory.string());
  throw InputError("another node is using {}", data_directory.string());
}

inline std::optional<int> find_node_process(const std::filesystem::path& data_directory) {
  if (!exists(data_directory / kNodeLockFileName)) return std::nullopt;
  struct flock lock = {.l_type = F_WRLCK};
  fcntl(open_file(data_directory / kNodeLockFileName, O_RDONLY).get(), F_GETLK, &lock);
  return lock.l_type != F_UNLCK && lock.l_pid > 0 ? std::optional(lock.l_pid) : std::nullopt;
}

}  // namespace orbitwarp
