// The file of `compare --output`, and a sweep's report.
#pragma once

#include <filesystem>

#include "base/bytes.h"

namespace orbitwarp {

class RunDirectory;

/// Throws InputError if `path` is a directory, or a file with anything but an earlier comparison.
void check_comparison_path(const std::filesystem::path& path);

/// Checks `path`, and replaces it atomically. Follows a symbolic link, and writes to a device or a
/// pipe directly.
/// `locked_directory` is null, or the parent of `path`.
void write_comparison_file(const std::filesystem::path& path, ByteView content,
                           const RunDirectory* locked_directory);

}  // namespace orbitwarp
