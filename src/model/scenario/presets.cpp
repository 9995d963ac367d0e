#include "model/scenario/presets.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "base/errors.h"
#include "base/suggestion.h"
#include "embedded/data_files.h"
#include "embedded/preset_files.h"

namespace orbitwarp {

std::vector<std::string> list_preset_names() {
  std::vector<std::string> names;
  for (const auto& [path, text] : get_preset_files())
    names.push_back(std::filesystem::path(path).stem());
  std::ranges::sort(names);
  return names;
}

std::string get_preset_text(const std::string& name) {
  for (const auto& [path, text] : get_preset_files()) {
    if (std::filesystem::path(path).stem() != name) continue;
    // The constellations share their schemes and traffic.
    const bool is_constellation = path.starts_with("data/");
    return fmt::format("{}{}", text,
                       is_constellation ? get_data_files().at("preset_traffic.toml") : "");
  }
  const std::vector<std::string> names = list_preset_names();
  throw InputError("unknown preset \"{}\"{}\nThe presets are {}.", name,
                   format_suggestion(name, names), fmt::join(names, ", "));
}

}  // namespace orbitwarp
