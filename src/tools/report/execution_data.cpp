#include "tools/report/execution_data.h"

#include "base/errors.h"
#include "results/summary/summary_files.h"
#include "tools/compare/run_files.h"
#include "tools/profile/profile.h"

namespace orbitwarp {
namespace {

Ratio read_optional_sample(const nlohmann::json& value, double unit = 1) {
  return value.is_null() ? Ratio{} : Ratio{value, unit};
}

/// `profile` is run.json, or one of its epochs.
Ratio read_phase_percent(const nlohmann::json& profile, const char* phase) {
  Ratio percent{100 * profile.at(phase).get<double>(), 0};
  for (const char* key : EpochProfile::kPhaseNames) {
    percent.denominator += profile.at(key).get<double>();
  }
  return percent;
}

void add_epoch_samples(TimeSeries& series, TimeNs time_ns, const nlohmann::json& epoch) {
  for (const char* phase : EpochProfile::kPhaseNames) {
    series.add_sample(phase, time_ns, read_phase_percent(epoch, phase));
  }
  for (const char* key : {"load_imbalance", "load_over_least_possible"}) {
    series.add_sample(key, time_ns, read_optional_sample(epoch.at(key)));
  }
  for (const std::string key : {"worker_lookahead", "machine_lookahead"}) {
    series.add_sample(key + "_ms", time_ns,
                      read_optional_sample(epoch.at(key + "_ns"), kMillisecond));
  }
}

/// Null if the run has no measurements beyond run.json.
ReportJson encode_profile(const std::filesystem::path& run_directory) {
  if (!exists(run_directory / kProfileFileName)) return nullptr;
  try {
    return format_profile(describe_directory_profile(run_directory), /*lists_all=*/false);
  } catch (const Error& error) {
    // The results do not depend on that file.
    return error.what();
  }
}

}  // namespace

ReportJson encode_execution(const RunMetrics& run, const Scenario& catalog) {
  TimeSeries series(run.simulated_ns, catalog.epoch_ns);
  const auto add_epoch = [&](const nlohmann::json& epoch) {
    add_epoch_samples(series, catalog.get_boundary_ns(epoch.at("epoch")), epoch);
  };
  ReportJson json;
  const auto add_execution = [&](const nlohmann::json& execution) {
    json["series"] = series.encode();
    for (const char* key : {"processes", "machines", "wall_s", "restarts", "migrated_satellites"}) {
      json[key] = execution.at(key).get<double>();
    }
    for (const char* key : {"mode", "work_ratio"})
      json[key] = execution.value(key, nlohmann::json());
    for (const char* phase : EpochProfile::kPhaseNames) {
      json["phase_percents"][phase] = read_phase_percent(execution, phase).encode();
    }
  };
  run.files->visit_run_json(add_epoch, add_execution);
  json["profile"] = encode_profile(run.directory);
  return json;
}

}  // namespace orbitwarp
