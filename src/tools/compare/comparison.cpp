#include "tools/compare/comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/errors.h"
#include "model/scenario/start_time.h"
#include "tools/compare/comparison_warnings.h"
#include "tools/compare/earlier_goodput.h"
#include "tools/compare/variant_settings.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxLabelSettings = 4;

std::string get_setting(const RunMetrics& run, const std::string& key) {
  const auto entry = run.settings.find(key);
  return entry == run.settings.end() ? "(unset)" : entry->second;
}

std::vector<std::string> find_varied_keys(const std::vector<RunMetrics>& runs) {
  std::set<std::string> keys;
  for (const RunMetrics& run : runs) {
    std::vector<Settings::value_type> differences;
    std::ranges::set_symmetric_difference(run.settings, runs.front().settings,
                                          std::back_inserter(differences));
    for (const auto& [key, value] : differences) keys.insert(key);
  }
  return {keys.begin(), keys.end()};
}

/// Leaves out each key that has one value wherever it is set, unless it alone separates two runs.
/// Such keys are the options that only one of the compared schemes or queue disciplines has.
std::vector<std::string> find_label_keys(const std::vector<RunMetrics>& runs,
                                         std::vector<std::string> varied_keys) {
  const auto has_several_values = [&](const std::string& key) {
    std::set<std::string_view> values;
    for (const RunMetrics& run : runs) {
      if (run.settings.contains(key)) values.insert(run.settings.at(key));
    }
    return values.size() > 1;
  };
  std::ranges::stable_partition(varied_keys, has_several_values);

  // Runs are in one group while the keys so far do not separate them.
  std::vector<std::size_t> run_groups(runs.size());
  std::size_t group_count = 1;
  std::vector<std::string> label_keys;
  for (const std::string& key : varied_keys) {
    std::map<std::pair<std::size_t, std::string>, std::size_t> groups;
    for (std::size_t index = 0; index < runs.size(); ++index) {
      const std::pair group(run_groups[index], get_setting(runs[index], key));
      run_groups[index] = groups.emplace(group, groups.size()).first->second;
    }
    if (groups.size() > group_count || has_several_values(key)) label_keys.push_back(key);
    group_count = groups.size();
  }
  std::ranges::sort(label_keys);
  return label_keys;
}

std::string format_variant_id(std::size_t index) {
  constexpr std::size_t kLetterCount = 26;
  const std::string prefix =
      index < kLetterCount ? "" : format_variant_id(index / kLetterCount - 1);
  return prefix + static_cast<char>('A' + index % kLetterCount);
}

/// The name of a scheme is clear without its key.
std::string format_variant_label(const std::vector<std::string>& keys, const Settings& settings) {
  if (keys.empty()) return "all runs";
  std::vector<std::string> parts;
  for (const std::string& key : keys) {
    const std::string& value = settings.at(key);
    parts.push_back(key.ends_with(".scheme") ? value : fmt::format("{}={}", key, value));
  }
  if (parts.size() > kMaxLabelSettings) {
    parts.resize(kMaxLabelSettings - 1);
    parts.push_back(fmt::format("and {} more", keys.size() - parts.size()));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

/// Returns one warning per unfinished run.
std::vector<std::string> check_unfinished_runs(const std::vector<RunMetrics>& runs,
                                               bool allow_unfinished) {
  std::vector<std::string> warnings;
  std::set<TimeNs> simulated_times;
  for (const RunMetrics& run : runs) {
    simulated_times.insert(run.simulated_ns);
    if (run.is_finished()) continue;
    const std::string extent =
        run.simulated_ns == 0
            ? "it has no statistics"
            : fmt::format("its statistics cover {} s of {} s", 1.0 * run.simulated_ns / kSecond,
                          1.0 * run.duration_ns / kSecond);
    warnings.push_back(fmt::format("{} is unfinished: {}", run.directory.string(), extent));
  }
  const bool is_mixed = warnings.size() < runs.size() || simulated_times.size() > 1;
  if (!warnings.empty() && is_mixed && !allow_unfinished) {
    throw InputError(
        "cannot mix finished and unfinished runs, or unfinished runs of different lengths; finish "
        "them, leave them out, or pass --allow-unfinished\n  {}",
        fmt::join(warnings, "\n  "));
  }
  return warnings;
}

/// A run that this program would reproduce may be compared with runs of any version.
void check_model_versions(const std::vector<RunMetrics>& runs, std::vector<std::string>& warnings) {
  const auto outdated =
      std::ranges::find_if(runs, [](const RunMetrics& run) { return !run.model_changes.empty(); });
  if (outdated == runs.end()) return;
  for (const RunMetrics& run : runs) {
    if (run.model_version == outdated->model_version) continue;
    throw InputError("cannot compare {0} with {1}: {0} has {2}; run its scenario again",
                     outdated->directory.string(), run.directory.string(), outdated->model_changes);
  }
  warnings.push_back(
      fmt::format("the runs have {}; new runs can give other results", outdated->model_changes));
}

/// Adds TrafficMetrics::own_values to `values`, and returns their distinct metrics. A key that
/// another metric has gets a prefix.
std::shared_ptr<const std::vector<Metric>> unify_run_metrics(std::vector<RunMetrics>& runs) {
  const auto metrics = std::make_shared<std::vector<Metric>>();
  std::map<std::string, std::size_t> indices;
  const auto for_each_value = [&](auto visit) {
    for (RunMetrics& run : runs) {
      for (TrafficMetrics& traffic : run.traffic) {
        for (auto& [metric, value] : traffic.own_values) visit(traffic, metric, value);
      }
    }
  };
  for_each_value([&](TrafficMetrics&, Metric& metric, double) {
    const auto is_taken = [&] {
      const auto entry = indices.find(metric.key);
      if (std::ranges::count(get_metrics(), metric.key, &Metric::key) > 0) return true;
      if (entry == indices.end()) return false;
      const Metric& other = (*metrics)[entry->second];
      // The label of a user's metric is its key without added prefixes.
      return other.group != metric.group || other.goal != metric.goal ||
             (metric.group == MetricGroup::kUser && other.label != metric.label);
    };
    while (is_taken()) metric.key.insert(0, "own_");
    if (indices.emplace(metric.key, metrics->size()).second) metrics->push_back(metric);
  });
  for_each_value([&](TrafficMetrics& traffic, const Metric& metric, double value) {
    traffic.values[&(*metrics)[indices.at(metric.key)]] = value;
  });
  return metrics;
}

Variant& find_or_add_variant(Comparison& comparison, const RunMetrics& run) {
  Settings settings;
  for (const std::string& key : comparison.varied_keys) settings[key] = get_setting(run, key);
  const auto variant = std::ranges::find(comparison.variants, settings, &Variant::settings);
  if (variant != comparison.variants.end()) return *variant;
  return comparison.variants.emplace_back(
      Variant{format_variant_id(comparison.variants.size()),
              format_variant_label(comparison.label_keys, settings), settings});
}

/// A repeated run is not an independent sample, so only the longest copy is kept.
void remove_repeated_runs(Variant& variant, std::vector<std::string>& warnings) {
  std::ranges::stable_sort(variant.runs, {}, [](const RunMetrics& run) {
    return std::pair(run.seed, -run.simulated_ns);
  });
  std::vector<RunMetrics> distinct_runs;
  for (RunMetrics& run : variant.runs) {
    if (distinct_runs.empty() || distinct_runs.back().seed != run.seed) {
      distinct_runs.push_back(std::move(run));
      continue;
    }
    warnings.push_back(
        fmt::format("{} is left out: it has the settings and seed of {}, and {} digest",
                    run.directory.string(), distinct_runs.back().directory.string(),
                    run.digest == distinct_runs.back().digest ? "the same" : "a different"));
  }
  variant.runs = std::move(distinct_runs);
}

void check_common_seeds(Comparison& comparison) {
  std::set<std::uint64_t> all_seeds;
  for (const Variant& variant : comparison.variants) {
    for (const RunMetrics& run : variant.runs) all_seeds.insert(run.seed);
  }
  for (const Variant& variant : comparison.variants) {
    std::set<std::uint64_t> missing_seeds = all_seeds;
    for (const RunMetrics& run : variant.runs) missing_seeds.erase(run.seed);
    if (missing_seeds.empty()) continue;
    comparison.warnings.push_back(
        fmt::format("variant {} ({}) has no run with seed {}; a difference uses only the seeds of "
                    "both variants",
                    variant.id, variant.label, fmt::join(missing_seeds, ", ")));
  }
}

std::size_t find_baseline(const std::vector<Variant>& variants,
                          const std::vector<std::string>& selectors) {
  std::set<std::string> valid_selectors;
  for (std::size_t index = 0; index < variants.size(); ++index) {
    std::set<std::string> matches = {variants[index].id};
    for (const auto& [key, value] : variants[index].settings) {
      matches.insert(fmt::format("{}={}", key, value));
    }
    const auto is_match = [&](const std::string& selector) { return matches.contains(selector); };
    if (std::ranges::all_of(selectors, is_match)) return index;
    valid_selectors.merge(matches);
  }
  throw InputError("no variant matches --baseline {}; the choices are {}",
                   fmt::join(selectors, " and "), fmt::join(valid_selectors, ", "));
}

}  // namespace

bool Variant::has_identical_runs(const Variant& other) const {
  bool has_common_seed = false;
  for (const RunMetrics& run : runs) {
    const auto paired = std::ranges::lower_bound(other.runs, run.seed, {}, &RunMetrics::seed);
    if (paired == other.runs.end() || paired->seed != run.seed) continue;
    if (paired->digest != run.digest) return false;
    has_common_seed = true;
  }
  return has_common_seed;
}

bool Variant::has_unpaired_start_times(const Variant& other) const {
  const auto is_random = [](const Variant& variant) {
    return get_setting(variant.runs.front(), kStartTimeKey) == kRandomStartTime;
  };
  return is_random(*this) != is_random(other);
}

Comparison group_runs(std::vector<RunMetrics> runs, const ComparisonOptions& options) {
  Comparison comparison{.warnings = check_unfinished_runs(runs, options.allow_unfinished)};
  std::erase_if(runs, [](const RunMetrics& run) { return run.simulated_ns == 0; });
  if (runs.empty()) throw InputError("no run has statistics yet");
  check_model_versions(runs, comparison.warnings);
  std::ranges::move(unify_goodput_definitions(runs), std::back_inserter(comparison.warnings));
  comparison.run_metrics = unify_run_metrics(runs);
  add_plugin_defaults(runs);
  normalize_paths(runs);
  erase_paired_start_times(runs);
  comparison.varied_keys = find_varied_keys(runs);
  comparison.label_keys = find_label_keys(runs, comparison.varied_keys);
  for (RunMetrics& run : runs) {
    Variant& variant = find_or_add_variant(comparison, run);
    variant.runs.push_back(std::move(run));
  }
  for (Variant& variant : comparison.variants) remove_repeated_runs(variant, comparison.warnings);
  check_common_seeds(comparison);
  std::ranges::move(list_variant_warnings(comparison.variants),
                    std::back_inserter(comparison.warnings));
  comparison.baseline_index = find_baseline(comparison.variants, options.baseline_selectors);
  return comparison;
}

}  // namespace orbitwarp
