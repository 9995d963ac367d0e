#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/storage/manifest.h"
#include "model/scenario/loader.h"
#include "run/directory_lock.h"
#include "run/profile/run_profile.h"

namespace orbitwarp {

/// Marks the output directory of a sweep.
inline constexpr const char* kSweepPlanFileName = "sweep.json";

/// Writes the files of `bundle` that are missing or different.
void write_input_files(const std::filesystem::path& directory, const InputBundle& bundle);

/// The manifest of a run of `loaded` that has committed nothing.
Manifest create_initial_manifest(const LoadedScenario& loaded);

/// Exclusive write access to an output directory, as base/storage/manifest.h describes it. The
/// manifest is the first file written, so that a directory identifies its run after a crash at any
/// moment.
class RunDirectory {
 public:
  /// Creates and locks `path`. Throws InputError if another process has locked it.
  explicit RunDirectory(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_input_directory() const { return path_ / kInputDirectoryName; }
  std::filesystem::path get_object_directory() const { return path_ / kObjectDirectoryName; }

  const DirectoryLock& get_lock() const { return lock_; }

  std::optional<Manifest> find_manifest() const;

  /// Throws InputError if the directory has no manifest, but a sweep or files that a run would
  /// overwrite.
  void check_unused() const;

  /// See write_manifest. This and the next five throw Error if another process has taken over the
  /// directory.
  void commit_manifest(const Manifest& manifest, const std::string& source_run = "") const;

  /// Like write_file_durably, for a file of the directory.
  void write_file(const std::string& name, ByteView content, mode_t mode = 0644) const;

  /// Writes stats/ and run.json for the committed prefix of the run, which may be empty.
  void write_summary(const RunInfo& info) const;

  void write_profile(const RunProfile& profile) const;

  /// Creates input/ and objects/, and writes the files of `bundle` that are missing or different.
  void write_inputs(const InputBundle& bundle) const;

  /// Removes the objects that `manifest` does not name, and temporary files that a crash left.
  /// Files with names that the program does not generate stay.
  void remove_unreferenced_files(const Manifest& manifest) const;

 private:
  const std::filesystem::path path_;
  const DirectoryLock lock_;
};

}  // namespace orbitwarp
