// Reads the files of a scenario, and collects them in an InputBundle.
#pragma once

#include <filesystem>
#include <string>

#include "scenario/loader.h"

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
  InputFile add_file(const Located<std::string>& path, const std::string& role = "");
  /// Adds a file that exists only in the bundle.
  void add_generated_file(const std::string& path, const std::string& role, ByteView content);
  bool has_file(const std::string& path, const std::string& role) const;
  /// Where add_file() reads the file.
  std::filesystem::path get_source_path(const std::string& path, const std::string& role) const;
  bool is_bundled() const { return layout_ == Layout::kBundled; }

 private:
  std::filesystem::path directory_;
  Layout layout_;
  InputBundle& bundle_;
  /// The unused part of kMaxInputBytes.
  std::size_t free_bytes_;
};

/// Throws InputError unless `path` is a readable regular file of at most `max_bytes`.
Bytes read_input_file(const std::filesystem::path& path, std::size_t max_bytes);

}  // namespace orbitwarp
