#include "tools/compare/run_metrics.h"

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/storage/manifest.h"
#include "model/scenario/model_changes.h"
#include "model/scenario/plugin_defaults.h"
#include "results/statistics/intervals.h"
#include "results/summary/run_snapshot.h"
#include "results/summary/summary_files.h"
#include "tools/compare/subscriber_metrics.h"
#include "tools/compare/variant_settings.h"

namespace orbitwarp {
namespace {

TrafficMetrics read_traffic_metrics(const std::string& name, const nlohmann::json& traffic,
                                    const nlohmann::json& summary) {
  TrafficMetrics metrics{name, traffic.at("measured").at("packets_delivered")};
  metrics.goodput_ignores_stop = traffic.contains("goodput_ignores_stop");
  for (const Metric& metric : get_metrics()) {
    const bool is_network_metric =
        metric.group == MetricGroup::kNetwork || metric.group == MetricGroup::kRoundTripLoss;
    if (is_network_metric && name != kAllTraffic) continue;
    if (const std::optional value = metric.read_value(is_network_metric ? summary : traffic)) {
      metrics.values[&metric] = *value;
    }
  }
  if (!traffic.contains("application")) return metrics;
  for (const nlohmann::json& metric : traffic.at("application").at("metrics")) {
    if (metric.at("value").is_null()) continue;
    const nlohmann::json& goal = metric.at("goal");
    metrics.own_values.emplace_back(make_application_metric(traffic.at("application").at("name"),
                                                            metric.at("name"), metric.at("label"),
                                                            goal == "lower"    ? Goal::kLower
                                                            : goal == "higher" ? Goal::kHigher
                                                                               : Goal::kNone),
                                    metric.at("value"));
  }
  return metrics;
}

/// The measured epochs of `selection`. Throws InputError unless they are whole intervals.
EpochRange select_epochs(const RunSnapshot& run, const MetricSelection& selection) {
  const Scenario& catalog = run.reader.get_catalog();
  const std::string directory = run.reader.get_run_directory();
  const TimeNs committed_ns = run.reader.get_manifest().committed_ns;
  if (run.reader.get_manifest().model_version < 5) {
    throw InputError(
        "{} is from release 0.4.0 or earlier, which counted no intervals; run it again", directory);
  }
  const TimeNs from_ns = std::max(selection.from_ns, catalog.output.warmup_ns);
  const TimeNs to_ns = std::min(selection.to_ns, committed_ns);
  if (from_ns >= to_ns) {
    throw InputError(
        "--from-s and --to-s select nothing of {}, which is measured from {} s to {} s", directory,
        catalog.output.warmup_ns / 1e9, committed_ns / 1e9);
  }
  const TimeNs step_ns = catalog.epoch_ns * get_epochs_per_interval(catalog);
  for (const auto& [option, time_ns] : {std::pair("--from-s", from_ns), {"--to-s", to_ns}}) {
    if (time_ns % step_ns == 0 || time_ns == catalog.output.warmup_ns || time_ns == committed_ns)
      continue;
    throw InputError("{} is {}, but {} has counters for intervals of {} s; use {} or {}", option,
                     time_ns / 1e9, directory, step_ns / 1e9, (time_ns - time_ns % step_ns) / 1e9,
                     (time_ns - time_ns % step_ns + step_ns) / 1e9);
  }
  return {static_cast<Epoch>(from_ns / catalog.epoch_ns),
          static_cast<Epoch>((to_ns + catalog.epoch_ns - 1) / catalog.epoch_ns)};
}

void read_summary(const nlohmann::json& summary, RunMetrics& run) {
  run.simulated_ns = summary.at("simulated_ns");
  run.digest = summary.at("digest");
  run.traffic = {read_traffic_metrics(std::string(kAllTraffic), summary.at("total"), summary)};
  for (const nlohmann::json& traffic : summary.at("traffic")) {
    const std::string name = traffic.at("name");
    run.traffic.push_back(
        read_traffic_metrics(name == kAllTraffic ? "table " + name : name, traffic, summary));
    run.traffic.back().has_tcp = traffic.at("protocol") == "tcp";
    run.traffic.front().has_tcp |= run.traffic.back().has_tcp;
  }
}

/// `summary` has an earlier format version.
void read_stored_goodputs(const nlohmann::json& summary, RunMetrics& run) {
  const Metric& metric = get_metric("goodput_mbps");
  run.traffic.front().stored_goodput_mbps = metric.read_value(summary.at("total"));
  for (std::size_t index = 1; index < run.traffic.size(); ++index)
    run.traffic[index].stored_goodput_mbps = metric.read_value(summary.at("traffic").at(index - 1));
}

/// Returns false if `run` has no finished transfer.
bool erase_transfer_metrics(RunMetrics& run) {
  if (run.traffic.front().values.at(&get_metric("transfers")) == 0) return false;
  for (TrafficMetrics& traffic : run.traffic) {
    std::erase_if(traffic.values,
                  [](const auto& entry) { return entry.first->group == MetricGroup::kTransfer; });
  }
  return true;
}

}  // namespace

RunMetrics read_run_metrics(const std::filesystem::path& run_directory,
                            const MetricSelection& selection) {
  const Manifest manifest = read_manifest(run_directory);
  // Such a run may not have saved its inputs yet.
  if (manifest.committed_ns == 0) return {.directory = run_directory};
  const int model_version = manifest.model_version;
  const LoadedScenario loaded =
      load_stored_inputs(run_directory / kInputDirectoryName, model_version);
  RunMetrics run{.directory = run_directory,
                 .scenario_name = loaded.scenario.name,
                 .seed = loaded.scenario.seed,
                 .start_time_ns = loaded.start_time_ns,
                 .settings = list_variant_settings(loaded),
                 .plugin_defaults = read_plugin_defaults(loaded.bundle),
                 .traits = get_scenario_traits(loaded.scenario),
                 .model_version = model_version,
                 .model_changes = describe_model_changes(loaded.scenario, model_version),
                 .duration_ns = loaded.scenario.duration_ns,
                 .traced_flows = loaded.scenario.output.trace_flows,
                 .relay_count = loaded.scenario.get_relay_count()};
  const RunFiles& files = run.files.emplace(run_directory);
  const bool has_objects = exists(run_directory / kObjectDirectoryName);
  if (!has_objects && (selection.has_interval() || !selection.regions.empty())) {
    throw InputError("{} has no {}/, which --from-s, --to-s and --region read",
                     run_directory.string(), kObjectDirectoryName);
  }
  if (selection.has_interval()) {
    const std::shared_ptr<const RunSnapshot> snapshot = files.open_snapshot();
    run.interval = select_epochs(*snapshot, selection);
    read_summary(nlohmann::json::parse(format_interval_summary_json(
                     snapshot->reader, snapshot->statistics, *run.interval)),
                 run);
    return run;
  }
  files.visit_summary([&](const nlohmann::json& summary) { read_summary(summary, run); });
  run.stored_format_version = files.get_stored_format_version();
  run.has_current_definitions = files.has_current_definitions();
  if (run.stored_format_version < kSummaryFormatVersion) {
    visit_json_file(run_directory / kSummaryPath, kSummaryFormatVersion,
                    [&](const nlohmann::json& summary) { read_stored_goodputs(summary, run); });
  }
  if (!run.has_current_definitions && run.traits.warmup_ns > 0)
    run.lacks_transfers = erase_transfer_metrics(run);
  if (has_objects) add_subscriber_metrics(*files.open_snapshot(), selection.regions, run);
  return run;
}

}  // namespace orbitwarp
