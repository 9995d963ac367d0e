#include <algorithm>

#include "model/plugin_loader/plugin_loader.h"
#include "model/scenario/scheme_lookup.h"
#include "model/scenario/sections.h"

namespace orbitwarp {
namespace {

/// True if the option is declared with one of the types `Values`.
template <typename... Values>
bool is_declared_as(const Scenario& scenario, SchemeKind kind, const std::string& scheme_name,
                    const std::string& option_name) {
  const auto declares_option = [&](const SchemeRegistration& registration) {
    const SchemeDescription scheme = registration.describe_scheme();
    const auto option = std::ranges::find(scheme.options, option_name, &OptionDescription::name);
    const bool is_in_section = registration.kind == kind ||
                               (is_traffic_scheme(kind) && is_traffic_scheme(registration.kind));
    return is_in_section && scheme.name == scheme_name && option != scheme.options.end() &&
           (std::holds_alternative<Values>(option->default_value) || ...);
  };
  return std::ranges::any_of(get_built_in_registrations(), declares_option) ||
         std::ranges::any_of(scenario.plugins, [&](const auto& plugin) {
           return std::ranges::any_of(load_plugin(plugin), declares_option);
         });
}

}  // namespace

void read_files_of_kind(const TableReader& section, SchemeKind kind, const Scenario& scenario,
                        SchemeOptionTables& tables) {
  for (auto& scheme : tables) {
    const TableReader table = section.read_table(scheme.first);
    for (auto& option : scheme.second.value) {
      OptionValue& value = option.second.value;
      if (!std::holds_alternative<std::string>(value)) {
        const std::optional<std::string> text = table.quote_override(option.first, [&] {
          return is_declared_as<std::string, OptionFile>(scenario, kind, scheme.first,
                                                         option.first);
        });
        if (!text) continue;
        value = *text;
      }
      const std::optional<OptionFile> file = table.read_option_file(option.first, [&] {
        return is_declared_as<OptionFile>(scenario, kind, scheme.first, option.first);
      });
      if (file) value = *file;
    }
  }
}

void read_option_files(const TableReader& root, Scenario& scenario) {
  read_files_of_kind(root.read_table("routing"), SchemeKind::kRouting, scenario,
                     scenario.routing.options);
  read_files_of_kind(root.read_table("handover"), SchemeKind::kHandover, scenario,
                     scenario.handover.options);
  read_files_of_kind(root.read_table("lasers"), SchemeKind::kTopology, scenario,
                     scenario.lasers.options);
}

}  // namespace orbitwarp
