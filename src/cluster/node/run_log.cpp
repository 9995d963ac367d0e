#include "cluster/node/run_log.h"

#include <fcntl.h>

#include <fstream>
#include <sstream>

#include "base/files.h"
#include "base/hash.h"
#include "base/storage/disk_reserve.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLogFileName = "run.log";
constexpr const char* kRotatedFileName = "run.log.1";
constexpr std::size_t kTailBytes = 1 << 20;

/// Empty if the file is missing.
Bytes read_file_tail(const fs::path& path, std::streamoff max_bytes) {
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(file.tellg() - max_bytes, 0));
  return (std::ostringstream() << file.rdbuf()).str();
}

}  // namespace

std::mutex& RunLogs::get_mutex(const fs::path& run_directory) const {
  return mutexes_[hash_bytes(run_directory.native()) % mutexes_.size()];
}

void RunLogs::append_text(const fs::path& run_directory, ByteView text) const {
  const fs::path path = run_directory / kLogFileName;
  const std::scoped_lock lock(get_mutex(run_directory));
  check_disk_reserve(run_directory, text.size());
  write_all(open_file(path, O_WRONLY | O_CREAT | O_APPEND).get(), text, path.native());
  if (file_size(path) >= kTailBytes) fs::rename(path, run_directory / kRotatedFileName);
}

Bytes RunLogs::read_tail(const fs::path& run_directory) const {
  const std::scoped_lock lock(get_mutex(run_directory));
  const Bytes current = read_file_tail(run_directory / kLogFileName, kTailBytes);
  return read_file_tail(run_directory / kRotatedFileName, kTailBytes - current.size()) + current;
}

}  // namespace orbitwarp
