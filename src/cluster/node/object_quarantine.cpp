#include "cluster/node/object_quarantine.h"

#include <spdlog/spdlog.h>

#include "base/storage/object_file.h"
#include "cluster/protocol/node_requests.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

/// The same value for every file that is missing or has an unreadable inode.
fs::file_time_type get_modification_time(const fs::path& path) {
  std::error_code ignored;
  return last_write_time(path, ignored);
}

}  // namespace

bool ObjectQuarantine::check_copy(const fs::path& directory, const ObjectInfo& object) {
  const fs::path path = directory / object.name;
  const fs::file_time_type modification_time = get_modification_time(path);
  std::string failure;
  bool is_corrupt = false;
  try {
    check_object(directory, object);
  } catch (const Error& error) {
    failure = error.what();
    is_corrupt = true;
  } catch (const std::system_error& error) {
    if (!is_file_fault(error)) throw;
    if (error.code().value() != ENOENT) failure = error.what();
  }
  const bool was_hidden = is_hidden(path);
  const std::scoped_lock lock(mutex_);
  hidden_files_.erase(path);
  if (failure.empty() || get_modification_time(path) != modification_time) return was_hidden;
  if (!was_hidden) spdlog::warn("quarantining a copy: {}", failure);
  std::error_code rename_error;
  if (is_corrupt) fs::rename(path, path.string() + kCorruptObjectSuffix, rename_error);
  if (!is_corrupt || rename_error) hidden_files_[path] = modification_time;
  return !was_hidden;
}

bool ObjectQuarantine::is_hidden(const fs::path& path) const {
  std::unique_lock lock(mutex_);
  const auto entry = hidden_files_.find(path);
  if (entry == hidden_files_.end()) return false;
  const fs::file_time_type modification_time = entry->second;
  lock.unlock();
  return get_modification_time(path) == modification_time;
}

}  // namespace orbitwarp
