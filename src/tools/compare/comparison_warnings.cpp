#include "tools/compare/comparison_warnings.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace orbitwarp {
namespace {

/// Propagation alone leaves less in flight in any run of a few seconds.
constexpr double kMaxInFlightPercent = 5;

std::string describe_variant(const Variant& variant) {
  return fmt::format("{} ({})", variant.id, variant.label);
}

std::string explain_identical_runs(const Variant& first, const Variant& second) {
  std::set<std::string> causes;
  for (const auto& [key, value] : first.settings) {
    if (value == second.settings.at(key)) continue;
    std::optional cause = explain_ineffective_setting(first.runs.front().traits, key);
    if (!cause) cause = explain_ineffective_setting(second.runs.front().traits, key);
    causes.insert(cause.value_or(key + " changed no packet's path or time in this scenario"));
  }
  return fmt::format("variants {} and {} have identical runs: {}", describe_variant(first),
                     describe_variant(second), fmt::join(causes, "; "));
}

void check_packets_in_flight(const Variant& variant, std::vector<std::string>& warnings) {
  const Metric* metric = &get_metric("in_flight_percent");
  std::map<std::string, double> mean_percents;
  for (const RunMetrics& run : variant.runs) {
    for (const TrafficMetrics& traffic : run.traffic) {
      if (traffic.name == kAllTraffic || !traffic.values.contains(metric)) continue;
      mean_percents[traffic.name] += traffic.values.at(metric) / variant.runs.size();
    }
  }
  std::vector<std::string> shares;
  for (const auto& [name, percent] : mean_percents) {
    if (percent > kMaxInFlightPercent)
      shares.push_back(fmt::format("{:.0f}% of {}", percent, name));
  }
  if (shares.empty()) return;
  warnings.push_back(fmt::format(
      "variant {} ends with {} still in flight; delay and loss cover only the other packets",
      describe_variant(variant), fmt::join(shares, ", ")));
}

void check_transfers_present(const Variant& variant, std::vector<std::string>& warnings) {
  const auto run_count = std::ranges::count(variant.runs, true, &RunMetrics::lacks_transfers);
  if (run_count == 0) return;
  warnings.push_back(
      fmt::format("variant {} has no transfer metrics for {} of its runs: an earlier release "
                  "selected transfers by their end, and deriving them needs objects/",
                  describe_variant(variant), run_count));
}

void check_start_times(const std::vector<Variant>& variants, std::vector<std::string>& warnings) {
  const auto is_unpaired = [&](const Variant& variant) {
    return variant.has_unpaired_start_times(variants.front());
  };
  const auto has_unstated_start_time = [](const Variant& variant) {
    return variant.runs.size() > 1 && !variant.runs.front().start_time_ns;
  };
  if (std::ranges::any_of(variants, is_unpaired)) {
    warnings.emplace_back(
        "only some variants have start_time_s = \"random\", the default of a sweep, so they get no "
        "verdict against the others; give all runs the same start_time_s");
  } else if (std::ranges::any_of(variants, has_unstated_start_time)) {
    warnings.emplace_back(
        "all seeds start at time 0, so the intervals hold only for these positions of the "
        "satellites; set start_time_s = \"random\" to include others");
  }
}

/// The random draws of a traffic table depend on its index.
void check_table_indices(const std::vector<Variant>& variants, std::vector<std::string>& warnings) {
  std::map<std::string, std::size_t> first_indices;
  std::set<std::string> moved_names;
  for (const Variant& variant : variants) {
    const std::vector<TrafficMetrics>& tables = variant.runs.front().traffic;
    for (std::size_t index = 0; index < tables.size() && tables[index].region.empty(); ++index) {
      if (first_indices.try_emplace(tables[index].name, index).first->second != index)
        moved_names.insert(tables[index].name);
    }
  }
  if (moved_names.empty()) return;
  warnings.push_back(
      fmt::format("the variants list {} at different indices of [[traffic]], so one seed gives "
                  "them different flows; list common tables first, in one order",
                  fmt::join(moved_names, ", ")));
}

}  // namespace

std::vector<std::string> list_variant_warnings(const std::vector<Variant>& variants) {
  std::vector<std::string> warnings;
  std::set<std::string> warmup_warnings;
  std::set<TimeNs> measured_times_ns;
  for (auto variant = variants.begin(); variant != variants.end(); ++variant) {
    const auto identical = std::find_if(variants.begin(), variant, [&](const Variant& other) {
      return variant->has_identical_runs(other);
    });
    if (identical != variant) warnings.push_back(explain_identical_runs(*identical, *variant));
    check_packets_in_flight(*variant, warnings);
    check_transfers_present(*variant, warnings);
    const RunMetrics& run = variant->runs.front();
    if (const auto warning = describe_missing_warmup(run.traits)) warmup_warnings.insert(*warning);
    measured_times_ns.insert(run.duration_ns - run.traits.warmup_ns);
  }
  check_table_indices(variants, warnings);
  check_start_times(variants, warnings);
  warnings.insert(warnings.end(), warmup_warnings.begin(), warmup_warnings.end());
  if (measured_times_ns.size() > 1) {
    warnings.emplace_back(
        "the variants measure times of different lengths, so their handovers, transfers and "
        "terminal times are not comparable");
  }
  return warnings;
}

}  // namespace orbitwarp
