#include "tools/compare/scenario_traits.h"

#include <fmt/core.h>

#include <algorithm>

#include "model/plan/registry/scheme_registry.h"

namespace orbitwarp {
namespace {

/// True if `key` selects `scheme` through `selector_key`, or is one of its options.
bool is_scheme_key(const std::string& key, const std::string& selector_key,
                   const std::string& scheme) {
  const std::string table = selector_key == "gateways.handover"
                                ? "handover"
                                : selector_key.substr(0, selector_key.find('.'));
  return key == selector_key || key.starts_with(fmt::format("{}.{}.", table, scheme));
}

bool is_option_of_unused_scheme(const ScenarioTraits& traits, const std::string& key) {
  const bool is_option =
      std::ranges::count(key, '.') == 2 &&
      (key.starts_with("routing.") || key.starts_with("handover.") || key.starts_with("lasers."));
  return is_option && std::ranges::none_of(traits.schemes, [&](const auto& entry) {
           return is_scheme_key(key, entry.first, entry.second);
         });
}

}  // namespace

ScenarioTraits get_scenario_traits(const Scenario& scenario) {
  const auto has_terminal = [&](const Flow& flow) {
    return scenario.get_node_kind(flow.source) == NodeKind::kTerminal ||
           scenario.get_node_kind(flow.destination) == NodeKind::kTerminal;
  };
  ScenarioTraits traits{.epoch_count = scenario.get_epoch_count(),
                        .epoch_ns = scenario.epoch_ns,
                        .warmup_ns = scenario.output.warmup_ns,
                        .has_flows = !scenario.flows.empty(),
                        .has_gateways = !scenario.gateways.sites.empty(),
                        .has_terminals = !scenario.terminals.sites.empty(),
                        .has_terminal_flows = std::ranges::any_of(scenario.flows, has_terminal)};
  const SchemeRegistry registry;
  const auto add_scheme = [&](const std::string& key, SchemeKind kind, const std::string& name) {
    traits.schemes[key] = name;
    for (const RegisteredScheme& scheme : registry.get_schemes()) {
      if (scheme.registration.kind == kind && scheme.description.name == name &&
          (scheme.description.needs_link_counters || scheme.description.needs_demand)) {
        traits.load_aware_schemes[key] = name;
        if (scheme.description.needs_demand)
          traits.epochs_without_load = scenario.routing.demand_age;
      }
    }
  };
  add_scheme("routing.scheme", SchemeKind::kRouting, scenario.routing.scheme.value);
  add_scheme("lasers.topology", SchemeKind::kTopology, scenario.lasers.topology.value);
  if (traits.has_gateways)
    add_scheme("gateways.handover", SchemeKind::kHandover, scenario.gateways.handover_scheme.value);
  if (traits.has_terminals)
    add_scheme("handover.scheme", SchemeKind::kHandover, scenario.terminals.handover_scheme.value);
  return traits;
}

std::optional<std::string> describe_missing_warmup(const ScenarioTraits& traits) {
  const TimeNs required_ns = traits.epochs_without_load * traits.epoch_ns;
  if (traits.load_aware_schemes.empty() || traits.warmup_ns >= required_ns) return std::nullopt;
  return fmt::format(
      "{} has no measured load in the first {} epochs, which the metrics include; set "
      "output.warmup_s = {} or more{}",
      traits.load_aware_schemes.begin()->second, traits.epochs_without_load,
      1.0 * required_ns / kSecond,
      traits.epoch_count > traits.epochs_without_load ? "" : ", and a longer duration_s");
}

std::optional<std::string> explain_ineffective_setting(const ScenarioTraits& traits,
                                                       const std::string& key) {
  if (key.starts_with("output.")) return key + " changes only what is recorded";
  if (!traits.has_flows) return "the scenario has no traffic";
  if (key.starts_with("gateways.") && !traits.has_gateways) return "the scenario has no gateways";
  const bool is_terminal_key = key.starts_with("terminals.") ||
                               (key.starts_with("handover.") && std::ranges::count(key, '.') == 1);
  if (is_terminal_key && !traits.has_terminal_flows) {
    return fmt::format("{} applies only to terminals, and {}{}", key,
                       traits.has_terminals ? "no flow uses one" : "the scenario has no terminals",
                       key == "handover.scheme" ? " (gateways follow gateways.handover)" : "");
  }
  if (is_option_of_unused_scheme(traits, key))
    return key + " belongs to a scheme that is not in use";
  for (const auto& [selector_key, scheme] : traits.load_aware_schemes) {
    if (traits.epoch_count > traits.epochs_without_load ||
        !is_scheme_key(key, selector_key, scheme))
      continue;
    return fmt::format(
        "{} has no measured load in the first {} epochs, so duration_s must exceed {}", scheme,
        traits.epochs_without_load, 1.0 * traits.epochs_without_load * traits.epoch_ns / kSecond);
  }
  return std::nullopt;
}

}  // namespace orbitwarp
