#include "run/run_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <set>
#include <thread>

#include "base/errors.h"
#include "base/version.h"
#include "run/timing.h"
#include "storage/object_file.h"

namespace orbitwarp {
namespace {

/// Long enough for a process that was just killed to release the lock.
constexpr Milliseconds kLockTimeout = 300ms;

FileDescriptor lock_directory(const std::filesystem::path& path) {
  FileDescriptor directory = open_file(path, O_RDONLY | O_DIRECTORY);
  const SteadyClock::time_point start_time = SteadyClock::now();
  while (flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) throw_system_error("cannot lock " + path.string());
    if (has_elapsed(start_time, kLockTimeout)) {
      throw InputError("another orbitwarp process is writing to {}", path.string());
    }
    std::this_thread::sleep_for(10ms);
  }
  return directory;
}

void remove_other_files(const std::filesystem::path& directory,
                        const std::vector<ObjectInfo>& objects) {
  std::set<std::string> names;
  for (const ObjectInfo& object : objects) names.insert(object.name);
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (!names.contains(entry.path().filename())) std::filesystem::remove(entry);
  }
}

}  // namespace

void write_input_files(const std::filesystem::path& directory, const InputBundle& bundle) {
  for (const auto& [name, content] : bundle) {
    const std::filesystem::path path = directory / name;
    if (!exists(path) || read_file(path) != content) write_file_durably(path, content);
  }
}

Manifest create_initial_manifest(const LoadedScenario& loaded) {
  Manifest manifest{.model_version = kModelVersion, .duration_ns = loaded.scenario.duration_ns};
  for (const auto& [name, content] : loaded.bundle) {
    manifest.inputs.push_back({name, content.size(), compute_checksum(content)});
  }
  return manifest;
}

RunDirectory::RunDirectory(const std::filesystem::path& path) {
  try {
    path_ = std::filesystem::absolute(path);
    create_directories_durably(path_);
  } catch (const std::system_error& error) {
    throw InputError("cannot create the output directory {}: {}", path.string(),
                     error.code().message());
  }
  lock_ = lock_directory(path_);
  if (exists(path_ / kManifestFileName)) return;
  for (const char* name : {kInputDirectoryName, kObjectDirectoryName, "stats", "run.json"}) {
    if (exists(symlink_status(path_ / name))) {
      throw InputError("{} already exists and would be overwritten; choose another --output",
                       (path / name).string());
    }
  }
}

std::optional<Manifest> RunDirectory::find_manifest() const {
  if (!exists(path_ / kManifestFileName)) return std::nullopt;
  return read_manifest(path_);
}

void RunDirectory::write_inputs(const InputBundle& bundle) const {
  create_directories_durably(get_input_directory());
  create_directories_durably(get_object_directory());
  write_input_files(get_input_directory(), bundle);
}

void RunDirectory::remove_unreferenced_files(const Manifest& manifest) const {
  remove_other_files(get_input_directory(), manifest.inputs);
  remove_other_files(get_object_directory(), manifest.list_objects());
  for (const auto& entry : std::filesystem::directory_iterator(path_)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kManifestFileName) && name.ends_with(".tmp"))
      std::filesystem::remove(entry);
  }
}

}  // namespace orbitwarp
