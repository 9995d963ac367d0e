#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/files.h"
#include "scenario/loader.h"
#include "storage/manifest.h"

namespace orbitwarp {

/// Writes the files of `bundle` that are missing or different.
void write_input_files(const std::filesystem::path& directory, const InputBundle& bundle);

/// The manifest of a run of `loaded` that has committed nothing.
Manifest create_initial_manifest(const LoadedScenario& loaded);

/// Exclusive write access to an output directory, as storage/manifest.h describes it. The manifest
/// is the first file written, so that a directory identifies its run after a crash at any moment.
class RunDirectory {
 public:
  /// Creates and locks `path`. Throws InputError if another process has locked it, or if it has no
  /// manifest but other files that a run would overwrite.
  explicit RunDirectory(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_input_directory() const { return path_ / kInputDirectoryName; }
  std::filesystem::path get_object_directory() const { return path_ / kObjectDirectoryName; }

  std::optional<Manifest> find_manifest() const;

  /// Creates input/ and objects/, and writes the files of `bundle` that are missing or different.
  void write_inputs(const InputBundle& bundle) const;

  /// Removes the objects that `manifest` does not name, and temporary files that a crash left.
  void remove_unreferenced_files(const Manifest& manifest) const;

 private:
  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace orbitwarp
