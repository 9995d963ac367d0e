#include "model/scenario/model_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <vector>

#include "base/errors.h"
#include "base/version.h"
#include "model/scenario/link_classes.h"
#include "model/scenario/revision_limits.h"
#include "model/scenario/revision_use.h"
#include "model/scenario/scheme_lookup.h"
#include "model/scenario/tie_order.h"

namespace orbitwarp {
namespace {

static_assert(kModelVersion == 5, "list the changes of the new model version in this file");

bool has_scaled_queue(const Scenario& scenario) {
  const auto is_scaled = [](std::optional<std::int64_t> stated_bytes, std::int64_t rate_bps) {
    return !stated_bytes && get_queue_bytes({}, rate_bps) != kMinDefaultQueueBytes;
  };
  const auto has_scaled_ground_queue = [&](const SiteTable& table) {
    return !table.sites.empty() &&
           is_scaled(table.queue_bytes, std::max(table.uplink_bps, table.downlink_bps));
  };
  return is_scaled(scenario.lasers.queue_bytes, scenario.lasers.rate_bps) ||
         has_scaled_ground_queue(scenario.gateways) || has_scaled_ground_queue(scenario.terminals);
}

std::vector<std::string> list_changes_of_version_2(const Scenario& scenario) {
  std::vector<std::string> changes;
  if (scenario.has_tcp()) changes.emplace_back("TCP and its statistics");
  if (has_scaled_queue(scenario)) changes.emplace_back("the default queue_bytes above 100 Mbit/s");
  if (scenario.handover.max_terminals_per_satellite && !scenario.terminals.sites.empty()) {
    changes.emplace_back("the terminals' order under handover.max_terminals_per_satellite");
  }
  return changes;
}

/// The library of an earlier release cannot be loaded, so here and below, a change that can affect
/// some scheme counts as affecting a plugin's.
bool may_revise_routes(const Scenario& scenario) {
  if (bound_revision_count(scenario) == 0) return false;
  const std::unique_ptr<Scheme> scheme = try_create_routing_scheme(scenario.routing);
  return !scheme || uses_route_revisions(*scheme);
}

/// Describes the stored runs of version 3, which gave a history to only these two schemes.
bool had_history_in_version_3(const Scenario& scenario, const SiteTable& table) {
  const std::string& scheme = table.handover_scheme.value;
  return scenario.handover.steady_start && !table.sites.empty() &&
         (scheme == "longest_visibility" || scheme == "hysteresis");
}

std::vector<std::string> list_changes_of_version_3(const Scenario& scenario) {
  std::vector<std::string> changes;
  if (scenario.has_tcp()) changes.emplace_back("TCP's acknowledgments and send times");
  const HandoverSettings& handover = scenario.handover;
  if (handover.make_before_break && !scenario.terminals.sites.empty()) {
    changes.emplace_back("the links that handover.make_before_break keeps");
  }
  if (had_history_in_version_3(scenario, scenario.gateways) ||
      had_history_in_version_3(scenario, scenario.terminals)) {
    changes.emplace_back("the first satellites of longest_visibility and hysteresis");
  }
  if (may_revise_routes(scenario)) changes.emplace_back("the routes after a failure's detection");
  return changes;
}

/// True if version 3 started the sites of `table` without a history that their choices depend on.
bool lacked_history_in_version_3(const Scenario& scenario, const SiteTable& table) {
  if (!scenario.handover.steady_start || table.sites.empty() ||
      had_history_in_version_3(scenario, table)) {
    return false;
  }
  const std::string& scheme = table.handover_scheme.value;
  return (&table == &scenario.terminals && scenario.handover.max_terminals_per_satellite) ||
         !find_registration(SchemeKind::kHandover, scheme);
}

/// Of the schemes with a history, only hysteresis leaves a satellite that is still a candidate.
bool had_old_links_in_epoch_0(const Scenario& scenario) {
  return scenario.handover.make_before_break &&
         had_history_in_version_3(scenario, scenario.terminals) &&
         scenario.terminals.handover_scheme.value == "hysteresis";
}

/// Empty for a plugin's scheme.
std::optional<bool> reads_link_counters(SchemeKind kind, const std::string& name) {
  const std::optional registration = find_registration(kind, name);
  if (!registration) return std::nullopt;
  return registration->describe_scheme().needs_link_counters;
}

/// Version 3 omitted the bytes of a terrestrial link from those of its `node_a`.
bool lacked_terrestrial_bytes(const Scenario& scenario) {
  const auto starts_at_gateway = [&](const TerrestrialLink& link) {
    return link.node_a < scenario.get_first_server();
  };
  return std::ranges::any_of(scenario.terrestrial_links, starts_at_gateway) &&
         reads_link_counters(SchemeKind::kHandover, scenario.gateways.handover_scheme.value)
             .value_or(true);
}

bool has_router_restart(const Scenario& scenario) {
  return std::ranges::any_of(scenario.failures, [&](const Downtime& failure) {
    return !failure.nodes.empty() && failure.nodes.front() < scenario.get_router_count() &&
           failure.start_ns < failure.stop_ns && failure.stop_ns < scenario.duration_ns;
  });
}

std::vector<std::string> list_changes_of_version_4(const Scenario& scenario) {
  std::vector<std::string> changes;
  if (scenario.has_tcp()) changes.emplace_back("TCP's round-trip times and goodput");
  if (scenario.lasers.topology.value == "mesh")
    changes.emplace_back("the links with which mesh joins components");
  const std::string& routing_scheme = scenario.routing.scheme.value;
  if (routing_scheme == "link_state" && has_router_restart(scenario))
    changes.emplace_back("the requests of a restarted link_state router");
  if (may_have_deferred_revisions(scenario) && may_revise_routes(scenario))
    changes.emplace_back("the routes after many failures in one epoch");
  // A plugin could read only the rate of the current epoch, which is unchanged.
  if (!scenario.gateways.sites.empty() && scenario.gateways.rate_steps.size() > 1 &&
      reads_link_counters(SchemeKind::kRouting, routing_scheme).value_or(false)) {
    changes.emplace_back("the utilization of a link under gateways.rate_by_elevation");
  }
  if (lacked_terrestrial_bytes(scenario))
    changes.emplace_back("the load of a gateway with a terrestrial link");
  if (lacked_history_in_version_3(scenario, scenario.gateways) ||
      lacked_history_in_version_3(scenario, scenario.terminals) ||
      had_old_links_in_epoch_0(scenario)) {
    changes.emplace_back("the first satellites under handover.steady_start");
  }
  const auto uses_cell_capacity = [](const SiteTable& table) {
    return !table.sites.empty() && table.handover_scheme.value == "cell_capacity";
  };
  if (uses_cell_capacity(scenario.gateways) || uses_cell_capacity(scenario.terminals)) {
    changes.emplace_back("the satellites that cell_capacity keeps");
  }
  if (scenario.handover.max_terminals_per_satellite && !scenario.terminals.sites.empty() &&
      scenario.terminals.antennas > 1) {
    changes.emplace_back("the links of two antennas under handover.max_terminals_per_satellite");
  }
  return changes;
}

bool may_send_control_packets(const Scenario& scenario) {
  const std::string& scheme = scenario.routing.scheme.value;
  return scheme == "link_state" || scheme == "elb" ||
         !find_registration(SchemeKind::kRouting, scheme);
}

/// The rates that a link can have, except for those of cells.
std::vector<std::int64_t> list_link_rates_bps(const Scenario& scenario) {
  std::vector<std::int64_t> rates_bps;
  if (const LaserSettings& lasers = scenario.lasers; lasers.topology.value != "none") {
    if (lasers.shell_rates.size() < scenario.shells.size()) rates_bps.push_back(lasers.rate_bps);
    for (const ShellLaserRate& shell : lasers.shell_rates) rates_bps.push_back(shell.rate_bps);
  }
  for (const TerrestrialTable& table : scenario.terrestrial_tables)
    rates_bps.push_back(table.rate_bps);
  for (const SiteTable* table : {&scenario.gateways, &scenario.terminals}) {
    if (table->sites.empty()) continue;
    for (const std::int64_t rate_bps : {table->uplink_bps, table->downlink_bps}) {
      if (table->rate_steps.empty()) rates_bps.push_back(rate_bps);
      for (const RateStep& step : table->rate_steps)
        rates_bps.push_back(scale_rate_bps(rate_bps, step.rate_ppm));
    }
  }
  return rates_bps;
}

/// True if some packet may take a time to send that is no whole number of nanoseconds.
bool may_have_fractional_serialization(const Scenario& scenario) {
  if (scenario.flows.empty()) return false;
  if (scenario.beams && !scenario.terminals.sites.empty()) return true;
  // Divides every packet's size.
  std::int64_t unit_bytes = scenario.has_tcp() ? 1 : 0;
  for (const Flow& flow : scenario.flows) unit_bytes = std::gcd(unit_bytes, flow.packet_bytes);
  return std::ranges::any_of(list_link_rates_bps(scenario), [&](std::int64_t rate_bps) {
    return 8 * kSecond * unit_bytes % rate_bps != 0;
  });
}

bool may_hold_packets(const Scenario& scenario) {
  const auto holds_packets = [](const SiteTable& table) {
    return !table.sites.empty() && table.setup_ns > 0 && table.hold_during_setup;
  };
  return scenario.get_epoch_count() > 1 && !scenario.flows.empty() &&
         (holds_packets(scenario.gateways) || holds_packets(scenario.terminals));
}

bool is_periodic(const TrafficTable& table) {
  return table.protocol != Protocol::kTcp && table.arrivals == ArrivalProcess::kPeriodic &&
         table.flow_count > 0;
}

/// Up to version 4, the update delay and jitter were also those of the boundaries.
bool has_other_boundary_lag(const Scenario& scenario) {
  const RoutingSettings& routing = scenario.routing;
  if (scenario.get_epoch_count() == 1 || (routing.boundary_delay_ns == routing.update_delay_ns &&
                                          routing.boundary_jitter_ns == routing.update_jitter_ns)) {
    return false;
  }
  const std::unique_ptr<Scheme> scheme = try_create_routing_scheme(routing);
  const auto* distributed = dynamic_cast<const DistributedScheme*>(scheme.get());
  return distributed == nullptr || distributed->get_plan_use() != PlanUse::kNone;
}

bool has_failure_too_late_for_plan(const Scenario& scenario) {
  return std::ranges::any_of(scenario.failures, [&](const Downtime& failure) {
    const TimeNs boundary_ns =
        (failure.get_detected_ns() + scenario.epoch_ns - 1) / scenario.epoch_ns * scenario.epoch_ns;
    return boundary_ns < scenario.duration_ns && failure.is_detected(boundary_ns) &&
           !scenario.is_failure_planned(failure, boundary_ns);
  });
}

std::vector<std::string> list_changes_of_version_5(const Scenario& scenario) {
  std::vector<std::string> changes;
  if (may_have_fractional_serialization(scenario))
    changes.emplace_back("the rounding of serialization times");
  if (std::ranges::any_of(scenario.traffic, [](const TrafficTable& table) {
        return is_periodic(table) && table.has_timing_noise;
      })) {
    changes.emplace_back("the send times of periodic flows");
  }
  if (scenario.shuffled_ties_ns < scenario.duration_ns)
    changes.emplace_back("the order of simultaneous packets in dense traffic");
  if (may_hold_packets(scenario))
    changes.emplace_back("the order and the drop reason of the packets that a set-up holds");
  if (may_send_control_packets(scenario))
    changes.emplace_back("the link counters of control packets");
  if (has_other_boundary_lag(scenario))
    changes.emplace_back("the routes that routing.update_delay_ms and update_jitter_ms delay");
  if (has_failure_too_late_for_plan(scenario))
    changes.emplace_back("the plan of an epoch that starts at the detection of a failure");
  return changes;
}

/// One clause for each later version that gives `scenario` other packets or counters.
std::string describe_packet_changes(const Scenario& scenario, int model_version) {
  if (model_version < 1 || model_version > kModelVersion)
    return fmt::format(", and this program has version {}", kModelVersion);
  constexpr std::array kChangeLists = {list_changes_of_version_2, list_changes_of_version_3,
                                       list_changes_of_version_4, list_changes_of_version_5};
  std::string text;
  for (int version = model_version + 1; version <= kModelVersion; ++version) {
    const std::vector<std::string> changes = kChangeLists.at(version - 2)(scenario);
    if (changes.empty()) continue;
    text += fmt::format(", and version {} changed {}", version, fmt::join(changes, ", and "));
  }
  return text;
}

void state_version_1_queues(LoadedScenario& loaded) {
  Scenario& scenario = loaded.scenario;
  for (const auto& [key, queue_bytes] :
       {std::pair("lasers.queue_bytes", &scenario.lasers.queue_bytes),
        {"gateways.queue_bytes", &scenario.gateways.queue_bytes},
        {"terminals.queue_bytes", &scenario.terminals.queue_bytes}}) {
    *queue_bytes = queue_bytes->value_or(kMinDefaultQueueBytes);
    loaded.settings[key] = std::to_string(**queue_bytes);
  }
}

void state_version_2_tcp_settings(LoadedScenario& loaded) {
  for (TrafficTable& table : loaded.scenario.traffic) {
    if (table.protocol != Protocol::kTcp) continue;
    table.tcp.send_jitter_ns = 0;
    loaded.settings[fmt::format("traffic.{}.send_jitter_ms", table.name)] = "0";
    if (table.tcp.is_delayed_ack_stated) continue;
    table.tcp.delayed_ack = false;
    loaded.settings[fmt::format("traffic.{}.delayed_ack", table.name)] = "false";
  }
}

void state_version_4_settings(LoadedScenario& loaded) {
  for (TrafficTable& table : loaded.scenario.traffic) {
    if (std::exchange(table.demand.skew, 0) != 0)
      loaded.settings[fmt::format("traffic.{}.rate_skew", table.name)] = "0";
    if (!is_periodic(table)) continue;
    table.has_timing_noise = false;
    loaded.settings[fmt::format("traffic.{}.timing_noise", table.name)] = "false";
  }
  if (std::exchange(loaded.scenario.shuffled_ties_ns, kInfiniteTime) < loaded.scenario.duration_ns)
    loaded.settings[kShuffleTiesKey] = "false";
  if (!has_other_boundary_lag(loaded.scenario) && !has_failure_too_late_for_plan(loaded.scenario))
    return;
  RoutingSettings& routing = loaded.scenario.routing;
  routing.boundary_delay_ns = routing.update_delay_ns;
  routing.boundary_jitter_ns = routing.update_jitter_ns;
  loaded.settings["routing.boundary_delay_ms"] = loaded.settings["routing.update_delay_ms"];
  loaded.settings["routing.boundary_jitter_ms"] = loaded.settings["routing.update_jitter_ms"];
}

}  // namespace

bool was_failure_planned(const Scenario& scenario, int model_version, const Downtime& failure,
                         TimeNs boundary_ns) {
  return model_version <= 4 ? failure.is_detected(boundary_ns)
                            : scenario.is_failure_planned(failure, boundary_ns);
}

LoadedScenario load_stored_inputs(const std::filesystem::path& input_directory, int model_version) {
  if (model_version > kModelVersion) {
    throw InputError("{} has model version {}, and this program reads versions up to {}",
                     input_directory.parent_path().string(), model_version, kModelVersion);
  }
  LoadedScenario loaded = load_input_directory(input_directory);
  if (model_version <= 4) state_version_4_settings(loaded);
  if (model_version == 1) state_version_1_queues(loaded);
  if (model_version <= 2) state_version_2_tcp_settings(loaded);
  if (model_version <= 2 && may_revise_routes(loaded.scenario)) {
    loaded.scenario.routing.replan = false;
    loaded.settings["routing.replan"] = "false";
  }
  return loaded;
}

std::string describe_model_changes(const Scenario& scenario, int model_version) {
  const std::string text = describe_packet_changes(scenario, model_version);
  return text.empty() ? text : fmt::format("model version {}{}", model_version, text);
}

Scenario prepare_continuation(Scenario scenario, int model_version, const std::string& subject) {
  if (model_version <= 4) {
    scenario.shuffled_ties_ns = kInfiniteTime;
    for (TrafficTable& table : scenario.traffic) {
      table.has_timing_noise = false;
      table.demand.skew = 0;
    }
  }
  const std::string changes = describe_packet_changes(scenario, model_version);
  if (changes.empty()) return scenario;
  throw InputError(
      "cannot resume {}: it has model version {}{}. Its saved output stays readable; start it "
      "again as a new run",
      subject, model_version, changes);
}

}  // namespace orbitwarp
