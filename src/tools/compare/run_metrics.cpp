#include "tools/compare/run_metrics.h"

#include <nlohmann/json.hpp>

#include "base/storage/manifest.h"
#include "model/scenario/model_changes.h"
#include "model/scenario/plugin_defaults.h"
#include "tools/compare/variant_settings.h"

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

}  // namespace

RunMetrics read_run_metrics(const std::filesystem::path& run_directory) {
  const Manifest manifest = read_manifest(run_directory);
  // Such a run may not have saved its inputs yet.
  if (manifest.committed_ns == 0) return {.directory = run_directory};
  const int model_version = manifest.model_version;
  const LoadedScenario loaded =
      load_stored_inputs(run_directory / kInputDirectoryName, model_version);
  RunMetrics run{.directory = run_directory,
                 .scenario_name = loaded.scenario.name,
                 .seed = loaded.scenario.seed,
                 .settings = list_variant_settings(loaded),
                 .plugin_defaults = read_plugin_defaults(loaded.bundle),
                 .traits = get_scenario_traits(loaded.scenario),
                 .model_version = model_version,
                 .model_changes = describe_model_changes(loaded.scenario, model_version),
                 .duration_ns = loaded.scenario.duration_ns,
                 .traced_flows = loaded.scenario.output.trace_flows,
                 .relay_count = loaded.scenario.get_relay_count()};
  run.files.emplace(run_directory).visit_summary([&](const nlohmann::json& summary) {
    read_summary(summary, run);
  });
  return run;
}

}  // namespace orbitwarp
