#include "model/plan/registry/scheme_registry.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <system_error>
#include <tuple>

#include "base/current_exception.h"
#include "base/suggestion.h"
#include "model/plugin_loader/plugin_loader.h"
#include "model/scenario/schedule.h"
#include "model/scenario/scheme_lookup.h"
#include "model/scenario/scheme_options.h"
#include "orbitwarp/distributed.h"

namespace orbitwarp {
namespace {

auto get_sort_key(const RegisteredScheme& scheme) {
  return std::tie(scheme.registration.kind, scheme.description.name);
}

}  // namespace

std::string_view get_scheme_kind_name(SchemeKind kind) {
  constexpr std::array kNames = {"routing", "handover", "topology", "application", "congestion"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::span<const std::string_view> get_reserved_names(SchemeKind kind) {
  if (kind == SchemeKind::kCongestion) return kEngineAlgorithmNames;
  return {};
}

void rethrow_scheme_exception(SchemeKind kind, std::string_view name, std::string_view context) {
  const std::string message = fmt::format("{} scheme '{}' in {}: {}", get_scheme_kind_name(kind),
                                          name, context, describe_current_exception());
  try {
    throw;
  } catch (const std::bad_alloc&) {
    throw Error("{}", message);
  } catch (const std::system_error&) {
    throw Error("{}", message);
  } catch (...) {
    throw SchemeError("{}", message);
  }
}

SchemeRegistry::SchemeRegistry(const std::vector<Located<PluginFile>>& plugins) {
  for (const SchemeRegistration& registration : get_built_in_registrations()) {
    add_scheme(registration, {"built-in", "built-in schemes"});
  }
  for (const auto& plugin : plugins) {
    for (const SchemeRegistration& registration : load_plugin(plugin)) {
      add_scheme(registration, {plugin.value.path.filename(), plugin.location});
    }
  }
  std::ranges::sort(schemes_, {}, get_sort_key);
}

void SchemeRegistry::add_scheme(const SchemeRegistration& registration,
                                const Located<std::string>& origin) {
  RegisteredScheme scheme{registration, registration.describe_scheme(), origin.value};
  const auto duplicate = std::ranges::find(schemes_, get_sort_key(scheme), get_sort_key);
  const bool is_reserved =
      std::ranges::count(get_reserved_names(registration.kind), scheme.description.name) > 0;
  if (duplicate != schemes_.end() || is_reserved) {
    throw InputError("{}: {} registers the {} scheme '{}', which already exists ({})",
                     origin.location, origin.value, get_scheme_kind_name(registration.kind),
                     scheme.description.name, is_reserved ? "built-in" : duplicate->origin);
  }
  schemes_.push_back(std::move(scheme));
}

const RegisteredScheme& SchemeRegistry::find_scheme(SchemeKind kind,
                                                    const Located<std::string>& name) const {
  const std::span reserved_names = get_reserved_names(kind);
  std::vector<std::string> names(reserved_names.begin(), reserved_names.end());
  for (const RegisteredScheme& scheme : schemes_) {
    if (scheme.registration.kind != kind) continue;
    if (scheme.description.name == name.value) return scheme;
    names.push_back(scheme.description.name);
  }
  throw InputError("{}: unknown {} scheme '{}' (available: {}){}", name.location,
                   get_scheme_kind_name(kind), name.value, fmt::join(names, ", "),
                   format_suggestion(name.value, names));
}

void SchemeRegistry::validate_scenario(const Scenario& scenario) const {
  const auto validate_options = [&](SchemeKind kind, const SchemeOptionTables& tables) {
    for (const auto& [name, table] : tables) {
      resolve_options(find_scheme(kind, {name, table.location}).description, table.value);
    }
  };
  const auto validate = [&](SchemeKind kind, const Located<std::string>& selected_name,
                            const SchemeOptionTables& tables) {
    auto scheme = construct_scheme(find_scheme(kind, selected_name), selected_name, tables);
    validate_options(kind, tables);
    return scheme;
  };
  const std::vector<SchemePhase> routing_phases = list_routing_phases(scenario);
  for (const SchemePhase& phase : routing_phases) {
    const auto scheme = validate(SchemeKind::kRouting, phase.name, phase.options);
    if (&phase == &routing_phases.back() || !dynamic_cast<const DistributedScheme*>(scheme.get()))
      continue;
    throw InputError(
        "{}: the distributed routing scheme '{}' cannot be replaced or given other options during "
        "a "
        "run, since its messages are in flight; start with a central scheme",
        phase.name.location, phase.name.value);
  }
  for (const NodeKind kind : {NodeKind::kTerminal, NodeKind::kGateway}) {
    for (const SchemePhase& phase : list_handover_phases(scenario, kind))
      validate(SchemeKind::kHandover, phase.name, phase.options);
  }
  for (const auto& [kind, tables] : scenario.schedule.stated_options)
    validate_options(kind, tables);
  validate(SchemeKind::kTopology, scenario.lasers.topology, scenario.lasers.options);
  const LaserSettings& lasers = scenario.lasers;
  if (!lasers.missing_planes_location.empty() &&
      find_scheme(SchemeKind::kTopology, lasers.topology).description.needs_planes) {
    throw InputError(
        "{}: is required for the topology \"{}\"; for satellites without regular planes, set "
        "lasers.topology = \"mesh\"",
        lasers.missing_planes_location, lasers.topology.value);
  }
}

std::unique_ptr<Scheme> SchemeRegistry::construct_scheme(const RegisteredScheme& scheme,
                                                         const Located<std::string>& name,
                                                         const SchemeOptionTables& tables) {
  const auto table = tables.find(name.value);
  const SchemeOptions options = resolve_options(
      scheme.description, table == tables.end() ? OptionTable() : table->second.value);
  try {
    return call_scheme_constructor(scheme.registration, options);
  } catch (...) {
    throw InputError("{}: cannot construct scheme '{}': {}", name.location, name.value,
                     describe_current_exception());
  }
}

}  // namespace orbitwarp
