// Finds the runs that an argument of `compare` stands for.
#pragma once

#include <filesystem>
#include <vector>

namespace orbitwarp {

bool is_run_directory(const std::filesystem::path& directory);

/// `directory` if it is a run, and otherwise the runs in it and in its sweeps. For a sweep, the
/// result starts with the runs of its plan, including those that have not started. Throws
/// InputError if there is no run.
std::vector<std::filesystem::path> list_run_directories(const std::filesystem::path& directory);

}  // namespace orbitwarp
