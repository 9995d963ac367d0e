// What a comparison needs from one run directory.
#pragma once

#include <filesystem>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/scenario/site_region.h"
#include "results/summary/run_reader.h"
#include "tools/compare/metrics.h"
#include "tools/compare/run_files.h"
#include "tools/compare/scenario_traits.h"

namespace orbitwarp {

/// Values by the dotted key that `--set` takes.
using Settings = std::map<std::string, std::string>;

struct TrafficMetrics {
  std::string name;
  /// Without the warm-up and without ACKs.
  std::uint64_t packets_delivered = 0;
  /// Holds only the defined metrics. The keys point into get_metrics() or Comparison::run_metrics.
  std::map<const Metric*, double> values;
  bool has_tcp = false;
  /// See Goodput::ignores_stop.
  bool goodput_ignores_stop = false;
  /// That of stats/, if RunMetrics::stored_format_version is an earlier one.
  std::optional<double> stored_goodput_mbps{};
  /// Empty unless these are the subscribers of a table in a region.
  std::string region{};
  /// The metrics that the run defines. group_runs adds them to `values`.
  std::vector<std::pair<Metric, double>> own_values{};
};

struct NamedRegion {
  std::string name;
  SiteRegion region;
};

/// What to read of each run.
struct MetricSelection {
  TimeNs from_ns = 0;
  TimeNs to_ns = kInfiniteTime;
  std::vector<NamedRegion> regions{};

  bool has_interval() const { return from_ns > 0 || to_ns < kInfiniteTime; }
};

struct RunMetrics {
  std::filesystem::path directory;
  std::string scenario_name;
  std::uint64_t seed = 0;
  /// See LoadedScenario.
  std::optional<TimeNs> start_time_ns{};
  /// All that determines the result apart from the seed and the model version.
  Settings settings;
  Settings plugin_defaults;
  ScenarioTraits traits;
  int model_version = 0;
  /// The result of describe_model_changes: empty if this program gives the same run.
  std::string model_changes;
  /// See RunFiles.
  int stored_format_version = std::numeric_limits<int>::max();
  bool has_current_definitions = true;
  /// True if the transfer metrics are left out, because they have an earlier definition.
  bool lacks_transfers = false;
  /// 0 for a run that has not committed an epoch.
  TimeNs simulated_ns = 0;
  TimeNs duration_ns = 0;
  std::string digest;
  /// kAllTraffic, followed by the traffic tables, and then by their regions.
  std::vector<TrafficMetrics> traffic;
  /// The epochs that the metrics cover, if the selection has an interval.
  std::optional<EpochRange> interval{};
  // What the report needs of the scenario, beyond the catalog.
  std::vector<FlowId> traced_flows;
  /// Scenario::get_relay_count().
  NodeId relay_count = 0;
  /// Absent if `simulated_ns` is 0.
  std::optional<RunFiles> files;

  bool is_finished() const { return simulated_ns > 0 && simulated_ns == duration_ns; }
};

/// Reads the inputs, and the summary that RunFiles gives.
RunMetrics read_run_metrics(const std::filesystem::path& run_directory,
                            const MetricSelection& selection = {});

}  // namespace orbitwarp
