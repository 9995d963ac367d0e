// Reads the files of a scenario, and collects them in an InputBundle.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "model/scenario/loader.h"

namespace orbitwarp {

/// The file of a bundle that holds the overrides.
inline constexpr const char* kBundledArgumentsName = "arguments.toml";

struct InputFile {
  std::filesystem::path path;
  /// Owned by the bundle.
  ByteView content;
};

class InputFiles {
 public:
  enum class Layout {
    /// Paths are relative to `directory`, as the scenario spells them.
    kOriginal,
    /// `directory` holds each file under its name in the bundle.
    kBundled,
  };

  InputFiles(std::filesystem::path directory, Layout layout, InputBundle& bundle);

  /// Reads the file that the scenario names, and adds it to the bundle. Its name there depends on
  /// `role`, so that has_file() can tell in which role a bundle holds it.
  ///
  /// `layout` is that of this object, or kOriginal for a path that a new override adds to a stored
  /// run. Such a path is relative to the working directory.
  InputFile add_file(const Located<std::string>& path, const std::string& role, Layout layout);
  /// Adds a file that exists only in the bundle. Of several contents, the greatest stays.
  void add_generated_file(const std::string& path, const std::string& role, ByteView content);
  bool has_file(const std::string& path, const std::string& role, Layout layout) const;
  /// Where add_file() reads the file.
  std::filesystem::path get_source_path(const std::string& path, const std::string& role,
                                        Layout layout = Layout::kBundled) const;
  bool is_bundled() const { return layout_ == Layout::kBundled; }

 private:
  std::filesystem::path directory_;
  Layout layout_;
  InputBundle& bundle_;
  /// Where add_file() has read each file, by its name in the bundle.
  std::map<std::string, std::filesystem::path> source_paths_;
  /// The unused part of kMaxInputBytes.
  std::size_t free_bytes_;
};

/// Throws InputError unless `path` is a readable regular file of at most `max_bytes`.
Bytes read_input_file(const std::filesystem::path& path, std::size_t max_bytes);

}  // namespace orbitwarp
