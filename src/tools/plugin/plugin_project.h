#pragma once

#include <filesystem>
#include <string>

#include "orbitwarp/scheme.h"

namespace orbitwarp {

/// Writes CMakeLists.txt, `name`.cpp and `name`.toml into `output_directory`. Throws InputError if
/// `name` is invalid or one of the files exists.
void create_plugin_project(SchemeKind kind, const std::string& name,
                           const std::filesystem::path& output_directory);

}  // namespace orbitwarp
