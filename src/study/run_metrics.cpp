#include "study/run_metrics.h"

#include <nlohmann/json.hpp>

#include "scenario/model_changes.h"
#include "storage/manifest.h"
#include "study/run_files.h"

namespace orbitwarp {
namespace {

TrafficMetrics read_traffic_metrics(const std::string& name, const nlohmann::json& traffic,
                                    const nlohmann::json& summary) {
  TrafficMetrics metrics{name, traffic.at("measured").at("packets_delivered")};
  for (const Metric& metric : get_metrics()) {
    const bool is_network_metric =
        metric.group == MetricGroup::kNetwork || metric.group == MetricGroup::kRoundTripLoss;
    if (is_network_metric && name != kAllTraffic) continue;
    if (const std::optional value = metric.read_value(is_network_metric ? summary : traffic)) {
      metrics.values[&metric] = *value;
    }
  }
  return metrics;
}

void read_summary(const nlohmann::json& summary, RunMetrics& run) {
  run.simulated_ns = summary.at("simulated_ns");
  run.digest = summary.at("digest");
  run.traffic = {read_traffic_metrics(std::string(kAllTraffic), summary.at("total"), summary)};
  for (const nlohmann::json& traffic : summary.at("traffic")) {
    const std::string name = traffic.at("name");
    run.traffic.push_back(
        read_traffic_metrics(name == kAllTraffic ? "table " + name : name, traffic, summary));
  }
}

/// The actions of one policy differ between seeds, so its name identifies the variant instead.
void name_replay_by_policy(Settings& settings, const std::string& kind) {
  const auto policy = settings.extract(kind + ".replay.policy");
  if (!policy || policy.mapped().empty()) return;
  std::string& scheme = settings.at(kind + ".scheme");
  if (scheme == "replay") scheme = "policy " + policy.mapped();
  settings.erase(kind + ".replay.actions");
}

}  // namespace

RunMetrics read_run_metrics(const std::filesystem::path& run_directory) {
  const int model_version = read_manifest(run_directory).model_version;
  LoadedScenario loaded = load_stored_inputs(run_directory / kInputDirectoryName, model_version);
  RunMetrics run{.directory = run_directory,
                 .scenario_name = loaded.scenario.name,
                 .seed = loaded.scenario.seed,
                 .settings = std::move(loaded.settings),
                 .traits = get_scenario_traits(loaded.scenario),
                 .model_version = model_version,
                 .model_changes = describe_model_changes(loaded.scenario, model_version),
                 .duration_ns = loaded.scenario.duration_ns,
                 .traced_flows = loaded.scenario.output.trace_flows,
                 .gateways_relay = loaded.scenario.gateways.relay};
  run.settings.erase("name");
  run.settings.erase("seed");
  for (const std::string kind : {"handover", "routing"}) name_replay_by_policy(run.settings, kind);

  if (exists(run_directory / kSummaryPath)) {
    visit_summary(run_directory,
                  [&](const nlohmann::json& summary) { read_summary(summary, run); });
  }
  return run;
}

}  // namespace orbitwarp
