#include "model/scenario/scheme_lookup.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "model/plugin_loader/plugin_loader.h"
#include "model/scenario/scheme_options.h"

namespace orbitwarp {
namespace {

thread_local const SchemeRegistration* scheme_under_construction = nullptr;

std::string_view get_table_name(SchemeKind kind) {
  if (kind == SchemeKind::kTopology) return "lasers";
  return kind == SchemeKind::kRouting ? "routing" : "handover";
}

std::vector<SchemeRegistration> try_load_plugin(const Located<PluginFile>& plugin) {
  try {
    return load_plugin(plugin);
  } catch (const InputError&) {
    return {};
  }
}

}  // namespace

std::string format_default_value(const OptionValue& option) {
  return std::visit(
      []<typename Value>(const Value& value) {
        if constexpr (std::is_same_v<Value, OptionFile>) {
          return std::string();
        } else {
          return fmt::format("{}", value);
        }
      },
      option);
}

std::vector<SchemeRegistration> list_plugin_registrations(const Scenario& scenario) {
  std::vector<SchemeRegistration> schemes;
  for (const auto& plugin : scenario.plugins)
    std::ranges::copy(try_load_plugin(plugin), std::back_inserter(schemes));
  return schemes;
}

std::optional<SchemeRegistration> find_registration(
    SchemeKind kind, const std::string& name, std::span<const SchemeRegistration> plugin_schemes) {
  std::vector<SchemeRegistration> schemes = get_built_in_registrations();
  std::ranges::copy(plugin_schemes, std::back_inserter(schemes));
  for (const SchemeRegistration& scheme : schemes) {
    if (scheme.kind == kind && scheme.describe_scheme().name == name) return scheme;
  }
  return std::nullopt;
}

std::unique_ptr<Scheme> call_scheme_constructor(const SchemeRegistration& registration,
                                                const SchemeOptions& options) {
  const SchemeRegistration* const outer = std::exchange(scheme_under_construction, &registration);
  try {
    std::unique_ptr<Scheme> scheme = registration.create_scheme(options);
    scheme_under_construction = outer;
    return scheme;
  } catch (...) {
    scheme_under_construction = outer;
    throw;
  }
}

const SchemeRegistration* get_scheme_under_construction() { return scheme_under_construction; }

std::unique_ptr<Scheme> try_create_routing_scheme(
    const RoutingSettings& routing, std::span<const SchemeRegistration> plugin_schemes) {
  const std::optional scheme =
      find_registration(SchemeKind::kRouting, routing.scheme.value, plugin_schemes);
  if (!scheme) return nullptr;
  const auto table = routing.options.find(routing.scheme.value);
  try {
    return call_scheme_constructor(
        *scheme,
        resolve_options(scheme->describe_scheme(),
                        table == routing.options.end() ? OptionTable() : table->second.value));
  } catch (...) {
    return nullptr;
  }
}

std::map<std::string, std::string> list_option_defaults(
    std::span<const SchemeRegistration> schemes) {
  std::map<std::string, std::string> defaults;
  for (const SchemeRegistration& registration : schemes) {
    // The keys of its options depend on the traffic table.
    if (is_traffic_scheme(registration.kind)) continue;
    const SchemeDescription scheme = registration.describe_scheme();
    for (const OptionDescription& option : scheme.options) {
      defaults.emplace(
          fmt::format("{}.{}.{}", get_table_name(registration.kind), scheme.name, option.name),
          format_default_value(option.default_value));
    }
  }
  return defaults;
}

}  // namespace orbitwarp
