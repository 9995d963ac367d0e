#include "scenario/model_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/errors.h"
#include "base/version.h"
#include "scenario/link_classes.h"

namespace orbitwarp {
namespace {

static_assert(kModelVersion == 2, "list the changes of the new model version in this file");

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
  if (std::ranges::count(scenario.traffic, Protocol::kTcp, &TrafficTable::protocol) > 0) {
    changes.emplace_back("TCP and its statistics");
  }
  if (has_scaled_queue(scenario)) changes.emplace_back("the default queue_bytes above 100 Mbit/s");
  if (scenario.handover.max_terminals_per_satellite && !scenario.terminals.sites.empty()) {
    changes.emplace_back("the terminals' order under handover.max_terminals_per_satellite");
  }
  return changes;
}

}  // namespace

LoadedScenario load_stored_inputs(const std::filesystem::path& input_directory, int model_version) {
  if (model_version > kModelVersion) {
    throw InputError("{} has model version {}, and this program reads versions up to {}",
                     input_directory.parent_path().string(), model_version, kModelVersion);
  }
  LoadedScenario loaded = load_input_directory(input_directory);
  if (model_version == kModelVersion) return loaded;
  Scenario& scenario = loaded.scenario;
  for (const auto& [key, queue_bytes] :
       {std::pair("lasers.queue_bytes", &scenario.lasers.queue_bytes),
        {"gateways.queue_bytes", &scenario.gateways.queue_bytes},
        {"terminals.queue_bytes", &scenario.terminals.queue_bytes}}) {
    *queue_bytes = queue_bytes->value_or(kMinDefaultQueueBytes);
    loaded.settings[key] = std::to_string(**queue_bytes);
  }
  return loaded;
}

std::string describe_model_changes(const Scenario& scenario, int model_version) {
  if (model_version == kModelVersion) return "";
  if (model_version != 1) {
    return fmt::format("model version {}, and this program has version {}", model_version,
                       kModelVersion);
  }
  const std::vector<std::string> changes = list_changes_of_version_2(scenario);
  if (changes.empty()) return "";
  return fmt::format("model version 1, and version 2 changed {}", fmt::join(changes, ", and "));
}

void check_model_unchanged(const Scenario& scenario, int model_version,
                           const std::string& subject) {
  const std::string changes = describe_model_changes(scenario, model_version);
  if (changes.empty()) return;
  throw InputError(
      "cannot resume {}: it has {}. Its saved output stays readable; start it again as a new run",
      subject, changes);
}

}  // namespace orbitwarp
