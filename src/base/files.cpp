#include "base/files.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <vector>

#include "base/errors.h"
#include "base/parallel.h"

namespace orbitwarp {
namespace {

thread_local int sync_suspension_count = 0;

void sync_file(const FileDescriptor& file, const std::filesystem::path& path) {
  if (sync_suspension_count == 0 && fsync(file.get()) != 0)
    throw_system_error("cannot sync " + path.string());
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

FileDescriptor open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) throw_system_error("cannot open " + path.string());
  return FileDescriptor(descriptor);
}

void write_all(int descriptor, ByteView bytes, std::string_view description) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (count < 0) throw_system_error(fmt::format("cannot write {}", description));
    bytes.remove_prefix(count);
  }
}

Bytes read_file(const std::filesystem::path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  Bytes content;
  if (struct stat status; fstat(file.get(), &status) == 0) content.reserve(status.st_size);
  std::array<char, 1 << 16> buffer;
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size()))) {
    if (count < 0) throw_system_error("cannot read " + path.string());
    content.append(buffer.data(), count);
  }
  return content;
}

void sync_path(const std::filesystem::path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  sync_file(file, path);
}

void rename_durably(const std::filesystem::path& old_path, const std::filesystem::path& new_path) {
  std::filesystem::rename(old_path, new_path);
  sync_path(std::filesystem::absolute(new_path).parent_path());
}

void create_directories_durably(const std::filesystem::path& path) {
  if (std::filesystem::is_directory(path)) {
    // Each level is synced before the next is created, so no higher one can be unsynced. Neither
    // can a directory that this user cannot change.
    for (const std::filesystem::path& directory : {path / "..", path}) {
      if (access(directory.c_str(), R_OK | W_OK) == 0) sync_path(directory);
    }
    return;
  }
  const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
  create_directories_durably(parent);
  std::filesystem::create_directory(path);
  sync_path(parent);
}

bool wait_until_readable(int descriptor, std::chrono::milliseconds timeout) {
  pollfd request{descriptor, POLLIN, 0};
  return poll(&request, 1, static_cast<int>(timeout.count())) > 0;
}

SyncSuspension::SyncSuspension() { ++sync_suspension_count; }

SyncSuspension::~SyncSuspension() { --sync_suspension_count; }

void sync_directory_tree(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths(std::filesystem::recursive_directory_iterator(directory),
                                           {});
  paths.push_back(directory);
  // Concurrent calls share the commits of the file system's journal.
  constexpr unsigned kThreadCount = 16;
  run_in_parallel(paths.size(), kThreadCount,
                  [&](std::size_t index, unsigned) { sync_path(paths[index]); });
}

void write_file_durably(const std::filesystem::path& path, ByteView content, mode_t mode) {
  stream_file_durably(
      path, [&](const ByteSink& sink) { sink(content); }, mode);
}

void stream_file_durably(const std::filesystem::path& path,
                         const std::function<void(const ByteSink&)>& write_content, mode_t mode) {
  const std::filesystem::path temporary_path =
      fmt::format("{}.{}.tmp", path.string(), syscall(SYS_gettid));
  try {
    const FileDescriptor file = open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, mode);
    write_content([&](ByteView bytes) { write_all(file.get(), bytes, path.native()); });
    sync_file(file, path);
    rename_durably(temporary_path, path);
  } catch (...) {
    unlink(temporary_path.c_str());
    throw;
  }
}

}  // namespace orbitwarp
