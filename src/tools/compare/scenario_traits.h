// The properties of a scenario that decide whether a setting can take effect.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "orbitwarp/types.h"

namespace orbitwarp {

struct Scenario;

struct ScenarioTraits {
  Epoch epoch_count = 0;
  TimeNs epoch_ns = 0;
  TimeNs warmup_ns = 0;
  bool has_flows = true;
  bool has_gateways = true;
  bool has_terminals = true;
  bool has_terminal_flows = true;
  /// The names of the schemes in use, by the key that selects them.
  std::map<std::string, std::string> schemes;
  /// Those of them that are built in and react to the measured load.
  std::map<std::string, std::string> load_aware_schemes;
  /// The plan of epoch k sees the load of epoch k - 2, and the demand of `routing.demand_age`.
  Epoch epochs_without_load = 2;
};

/// Loads no plugin.
ScenarioTraits get_scenario_traits(const Scenario& scenario);

/// A warning if the metrics include epochs in which a scheme has no measured load yet.
std::optional<std::string> describe_missing_warmup(const ScenarioTraits& traits);

/// Why the setting `key` cannot change a packet, if the traits imply that.
std::optional<std::string> explain_ineffective_setting(const ScenarioTraits& traits,
                                                       const std::string& key);

}  // namespace orbitwarp
