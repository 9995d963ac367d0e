#include "scenario/model_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/errors.h"
#include "base/version.h"
#include "scenario/link_classes.h"
#include "scenario/revision_limits.h"

namespace orbitwarp {
namespace {

static_assert(kModelVersion == 4, "list the changes of the new model version in this file");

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

bool may_revise_routes(const Scenario& scenario) {
  const std::string& scheme = scenario.routing.scheme.value;
  return bound_revision_count(scenario) > 0 && scheme != "link_state" && scheme != "geographic" &&
         scheme != "elb";
}

std::vector<std::string> list_changes_of_version_3(const Scenario& scenario) {
  std::vector<std::string> changes;
  if (scenario.has_tcp()) changes.emplace_back("TCP's acknowledgments and send times");
  const HandoverSettings& handover = scenario.handover;
  if (handover.make_before_break && !scenario.terminals.sites.empty()) {
    changes.emplace_back("the links that handover.make_before_break keeps");
  }
  if (handover.has_history(scenario.gateways) || handover.has_history(scenario.terminals)) {
    changes.emplace_back("the first satellites of longest_visibility and hysteresis");
  }
  if (may_revise_routes(scenario)) changes.emplace_back("the routes after a failure's detection");
  return changes;
}

std::vector<std::string> list_changes_of_version_4(const Scenario& /*scenario*/) { return {}; }

/// Version 3 changed the goodput of such traffic, and only a complete trace gives the new value of
/// an earlier run: see add_late_deliveries_from_trace.
bool has_untraced_late_deliveries(const Scenario& scenario) {
  const auto stops_early = [&](const Flow& flow) { return flow.stop_ns < scenario.duration_ns; };
  return scenario.output.packet_sample != 1 && std::ranges::any_of(scenario.flows, stops_early);
}

/// One clause for each later version that gives `scenario` other packets.
std::string describe_packet_changes(const Scenario& scenario, int model_version) {
  if (model_version < 1 || model_version > kModelVersion)
    return fmt::format(", and this program has version {}", kModelVersion);
  constexpr std::array kChangeLists = {list_changes_of_version_2, list_changes_of_version_3,
                                       list_changes_of_version_4};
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

}  // namespace

LoadedScenario load_stored_inputs(const std::filesystem::path& input_directory, int model_version) {
  if (model_version > kModelVersion) {
    throw InputError("{} has model version {}, and this program reads versions up to {}",
                     input_directory.parent_path().string(), model_version, kModelVersion);
  }
  LoadedScenario loaded = load_input_directory(input_directory);
  if (model_version == 1) state_version_1_queues(loaded);
  if (model_version <= 2) state_version_2_tcp_settings(loaded);
  if (model_version <= 2 && may_revise_routes(loaded.scenario)) {
    loaded.scenario.routing.replan = false;
    loaded.settings["routing.replan"] = "false";
  }
  return loaded;
}

std::string describe_model_changes(const Scenario& scenario, int model_version) {
  std::string text = describe_packet_changes(scenario, model_version);
  if (model_version <= 2 && has_untraced_late_deliveries(scenario))
    text += ", and version 3 changed the goodput of traffic with stop_s";
  return text.empty() ? text : fmt::format("model version {}{}", model_version, text);
}

void check_model_unchanged(const Scenario& scenario, int model_version,
                           const std::string& subject) {
  const std::string changes = describe_packet_changes(scenario, model_version);
  if (changes.empty()) return;
  throw InputError(
      "cannot resume {}: it has model version {}{}. Its saved output stays readable; start it "
      "again as a new run",
      subject, model_version, changes);
}

}  // namespace orbitwarp
