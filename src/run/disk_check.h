#pragma once

#include <filesystem>

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// Throws InputError, with settings that would fit, if the output of `scenario` cannot fit the free
/// space of the file system of `directory`, which exists.
void check_output_fits(const Scenario& scenario, const std::filesystem::path& directory);

}  // namespace orbitwarp
