// The commented scenarios that `init` writes.
#pragma once

#include <string>
#include <vector>

namespace orbitwarp {

std::vector<std::string> list_preset_names();

/// Throws InputError if there is no such preset.
std::string get_preset_text(const std::string& name);

}  // namespace orbitwarp
