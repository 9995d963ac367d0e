#include "tools/compare/earlier_goodput.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "results/summary/summary_files.h"

namespace orbitwarp {
namespace {

/// Removes the goodput, and the evidence without which it gets no verdict.
void erase_goodput(TrafficMetrics& traffic) {
  traffic.values.erase(&get_metric("goodput_mbps"));
  traffic.values.erase(&get_metric(kCumulativeGoodputKey));
}

/// Returns false if the current definition gives the same values.
bool restore_stored_goodput(std::span<RunMetrics> runs) {
  const Metric* metric = &get_metric("goodput_mbps");
  const auto has_equal_values = [&](const TrafficMetrics& traffic) {
    const auto entry = traffic.values.find(metric);
    return entry == traffic.values.end() ? !traffic.stored_goodput_mbps
                                         : entry->second == traffic.stored_goodput_mbps;
  };
  const auto is_unchanged = [&](const RunMetrics& run) {
    return run.has_current_definitions && std::ranges::all_of(run.traffic, has_equal_values);
  };
  if (std::ranges::all_of(runs, is_unchanged)) return false;
  for (RunMetrics& run : runs) {
    for (TrafficMetrics& traffic : run.traffic) {
      erase_goodput(traffic);
      if (traffic.stored_goodput_mbps) traffic.values[metric] = *traffic.stored_goodput_mbps;
    }
  }
  return true;
}

}  // namespace

std::vector<std::string> unify_goodput_definitions(std::span<RunMetrics> runs) {
  const int version = runs.front().stored_format_version;
  const auto has_same_version = [&](const RunMetrics& run) {
    return run.stored_format_version == version;
  };
  if (version < kSummaryFormatVersion && std::ranges::all_of(runs, has_same_version)) {
    if (!restore_stored_goodput(runs)) return {};
    return {
        fmt::format("goodput_mbps is the stored value of format version {}, whose definition is "
                    "not the current one; it gets no verdict",
                    version)};
  }
  // The traffic whose interval ends at its stop in some run.
  std::set<std::string> exact_names;
  for (const RunMetrics& run : runs) {
    for (const TrafficMetrics& traffic : run.traffic) {
      if (run.has_current_definitions && !traffic.goodput_ignores_stop)
        exact_names.insert(traffic.name);
    }
  }
  std::vector<std::string> warnings;
  for (RunMetrics& run : runs) {
    std::vector<std::string> names;
    for (TrafficMetrics& traffic : run.traffic) {
      if (run.has_current_definitions &&
          !(traffic.goodput_ignores_stop && exact_names.contains(traffic.name)))
        continue;
      erase_goodput(traffic);
      names.push_back(traffic.name);
    }
    if (names.empty()) continue;
    warnings.push_back(fmt::format(
        "{} has no goodput_mbps for {}: an earlier release defined it differently, and {}",
        run.directory.string(), fmt::join(names, ", "),
        run.has_current_definitions ? "did not count the bytes after stop_s"
                                    : "deriving it needs objects/"));
  }
  return warnings;
}

}  // namespace orbitwarp
