#include "run/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <algorithm>
#include <optional>
#include <regex>
#include <vector>

#include "base/errors.h"
#include "base/hash.h"
#include "base/nonce.h"
#include "run/timing.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

/// Long enough for a process that was just killed to release the lock.
constexpr Milliseconds kLockTimeout = 300ms;
constexpr Milliseconds kRetryInterval = 10ms;
constexpr Milliseconds kWriterHeartbeatInterval = 250ms;
/// A writer whose heartbeat is unchanged for this long is fenced.
constexpr Milliseconds kWriterTimeout = 3s;
constexpr const char* kHeartbeatFileName = "heartbeat";

[[noreturn]] void throw_directory_busy(const fs::path& directory) {
  throw InputError("another orbitwarp process is writing to {}", directory.string());
}

FileDescriptor lock_directory(const fs::path& path) {
  FileDescriptor directory = open_file(path, O_RDONLY | O_DIRECTORY);
  const SteadyClock::time_point start_time = SteadyClock::now();
  while (flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) throw_system_error("cannot lock " + path.string());
    if (has_elapsed(start_time, kLockTimeout)) throw_directory_busy(path);
    std::this_thread::sleep_for(kRetryInterval);
  }
  return directory;
}

/// The start of a writer directory's name. Writers with equal prefixes share the flock.
std::string format_writer_prefix(const FileDescriptor& directory) {
  struct stat status;
  utsname system;
  if (fstat(directory.get(), &status) != 0 || uname(&system) != 0)
    throw_system_error("cannot identify the output directory");
  return fmt::format(
      ".orbitwarp-writer-{:016x}-",
      hash_bytes(fmt::format("{} {} {}", system.nodename, status.st_dev, status.st_ino)));
}

bool is_writer_directory(const fs::path& path) {
  static const std::regex pattern(R"(\.orbitwarp-writer(-[0-9a-f]{16}){2})");
  return std::regex_match(path.filename().string(), pattern);
}

bool is_file_missing(const std::system_error& error) {
  return error.code().value() == ENOENT || error.code().value() == ESTALE;
}

/// Opens and closes the file each time, since only that synchronizes the caches of NFS clients.
void write_heartbeats(const std::stop_token& stop_token, const fs::path& path) {
  for (std::uint64_t count = 0; sleep_unless_stopped(stop_token, kWriterHeartbeatInterval);
       ++count) {
    try {
      write_all(open_file(path, O_WRONLY).get(), view_bytes(count), path.native());
    } catch (const std::system_error&) {
      // The holder is fenced or its disk is full, which its next write reports.
    }
  }
}

std::optional<Bytes> read_heartbeat(const fs::path& writer_directory) {
  try {
    return read_file(writer_directory / kHeartbeatFileName);
  } catch (const std::system_error& error) {
    if (is_file_missing(error)) return std::nullopt;
    throw;
  }
}

bool is_writer_alive(const fs::path& writer_directory) {
  const std::optional<Bytes> first_heartbeat = read_heartbeat(writer_directory);
  const SteadyClock::time_point start_time = SteadyClock::now();
  while (!has_elapsed(start_time, kWriterTimeout)) {
    std::this_thread::sleep_for(kWriterHeartbeatInterval);
    if (const auto heartbeat = read_heartbeat(writer_directory); heartbeat != first_heartbeat)
      return heartbeat.has_value();
  }
  return false;
}

/// The removal fails while the owner creates or renames a file there.
void remove_writer_directory(const fs::path& path) {
  const SteadyClock::time_point start_time = SteadyClock::now();
  std::error_code error;
  for (remove_all(path, error); error; remove_all(path, error)) {
    if (has_elapsed(start_time, kLockTimeout))
      throw std::system_error(error, "cannot remove " + path.string());
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace

DirectoryLock::DirectoryLock(const fs::path& directory)
    : directory_(directory), descriptor_(lock_directory(directory)) {
  const std::string prefix = format_writer_prefix(descriptor_);
  writer_directory_ = directory_ / fmt::format("{}{:016x}", prefix, generate_nonce());
  // Created before the others are listed, so that of two concurrent writers one sees the other.
  if (mkdir(writer_directory_.c_str(), 0777) != 0)
    throw_system_error("cannot write to " + directory_.string());
  try {
    const fs::path heartbeat_path = writer_directory_ / kHeartbeatFileName;
    open_file(heartbeat_path, O_WRONLY | O_CREAT | O_EXCL);
    heartbeat_thread_ = std::jthread(write_heartbeats, heartbeat_path);
    fence_other_writers(prefix);
  } catch (...) {
    remove_own_directory();
    throw;
  }
}

DirectoryLock::~DirectoryLock() { remove_own_directory(); }

bool DirectoryLock::is_fenced() const { return !read_heartbeat(writer_directory_); }

void DirectoryLock::check_ownership() const {
  if (!is_fenced()) return;
  throw Error("another orbitwarp process has taken over {}, or the directory was removed",
              directory_.string());
}

void DirectoryLock::replace_file(const fs::path& path,
                                 const std::function<void(const fs::path&)>& write_file) const {
  try {
    {
      // The entries of the writer directory need not be durable.
      const SyncSuspension sync_suspension;
      write_file(writer_directory_);
    }
    sync_path(writer_directory_ / path.filename());
    rename_durably(writer_directory_ / path.filename(), directory_ / path);
  } catch (const std::system_error&) {
    check_ownership();
    throw;
  }
}

void DirectoryLock::fence_other_writers(const std::string& local_prefix) const {
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(directory_), {})) {
    if (path == writer_directory_ || !is_writer_directory(path)) continue;
    const bool shares_flock = path.filename().string().starts_with(local_prefix);
    if (!shares_flock && is_writer_alive(path)) throw_directory_busy(directory_);
    remove_writer_directory(path);
  }
}

void DirectoryLock::remove_own_directory() {
  heartbeat_thread_ = {};
  // If this fails, the next holder removes it.
  std::error_code ignored;
  remove_all(writer_directory_, ignored);
}

bool has_writer_directory(const fs::path& directory) {
  return std::any_of(fs::directory_iterator(directory), {}, is_writer_directory);
}

}  // namespace orbitwarp
