#include "tools/plugin/plugin_project.h"

#include <algorithm>
#include <cctype>

#include "base/files.h"
#include "embedded/plugin_template_files.h"
#include "model/plan/registry/scheme_registry.h"
#include "model/scenario/scheme_lookup.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

/// Pairs of a placeholder and its value, in the order of substitution.
using Substitutions = std::vector<std::pair<std::string, std::string>>;

constexpr std::size_t kMaxNameLength = 64;

void validate_name(SchemeKind kind, const std::string& name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_' || character == '-';
  };
  if (name.size() > kMaxNameLength || !std::ranges::all_of(name, is_allowed) ||
      std::isalpha(name[0]) == 0) {
    throw InputError(
        "invalid NAME '{}': expected a letter, then up to {} letters, digits, '_' or '-'", name,
        kMaxNameLength - 1);
  }
  if (find_registration(kind, name) || std::ranges::count(get_reserved_names(kind), name) > 0) {
    throw InputError("'{}' is a built-in {} scheme; choose another NAME", name,
                     get_scheme_kind_name(kind));
  }
}

/// "my_scheme" gives "MySchemePlugin". No name in the API has that suffix.
std::string format_class_name(const std::string& name) {
  std::string class_name;
  bool starts_word = true;
  for (const char character : name) {
    const bool is_separator = std::isalnum(character) == 0;
    if (!is_separator) class_name.push_back(starts_word ? std::toupper(character) : character);
    starts_word = is_separator;
  }
  return class_name + "Plugin";
}

std::string expand_template(std::string_view template_name, const Substitutions& substitutions) {
  std::string text(get_plugin_template_files().at(template_name));
  for (const auto& [placeholder, value] : substitutions) {
    for (std::size_t offset = text.find(placeholder); offset != std::string::npos;
         offset = text.find(placeholder, offset + value.size())) {
      text.replace(offset, placeholder.size(), value);
    }
  }
  return text;
}

}  // namespace

void create_plugin_project(SchemeKind kind, const std::string& name,
                           const fs::path& output_directory) {
  validate_name(kind, name);
  if (output_directory.empty() ||
      (fs::exists(output_directory) && !fs::is_directory(output_directory))) {
    throw InputError("--output '{}' is not a directory", output_directory.string());
  }
  const std::string kind_name(get_scheme_kind_name(kind));
  const std::map<fs::path, std::string> templates_by_path = {
      {output_directory / "CMakeLists.txt", "CMakeLists.txt.in"},
      {output_directory / (name + ".cpp"), kind_name + ".cpp.in"},
      {output_directory / (name + ".toml"),
       is_traffic_scheme(kind) ? kind_name + ".toml.in" : "scenario.toml.in"}};
  for (const auto& [path, template_name] : templates_by_path) {
    if (exists(fs::symlink_status(path)))
      throw InputError("{} exists; choose another --output", path.string());
  }

  const bool is_topology = kind == SchemeKind::kTopology;
  const Substitutions substitutions = {
      {"@NAME@", name},
      {"@CLASS@", format_class_name(name)},
      {"@KIND@", kind_name},
      {"@TABLE@", is_topology ? "lasers" : kind_name},
      {"@KEY@", is_topology ? "topology" : "scheme"},
      {"@PREFIX@", fs::read_symlink("/proc/self/exe").parent_path().parent_path()}};
  fs::create_directories(output_directory);
  for (const auto& [path, template_name] : templates_by_path) {
    write_file_durably(path, expand_template(template_name, substitutions));
  }
}

}  // namespace orbitwarp
