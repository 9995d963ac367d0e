#include "tools/compare/compare.h"

#include <fmt/format.h>
#include <strings.h>

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "base/parallel.h"
#include "base/standard_streams.h"
#include "tools/compare/comparison_export.h"
#include "tools/compare/comparison_file.h"
#include "tools/compare/comparison_table.h"
#include "tools/compare/run_listing.h"
#include "tools/compare/user_metrics.h"
#include "tools/report/report.h"

namespace orbitwarp {
namespace {

using std::filesystem::path;

std::vector<RunMetrics> read_runs(const std::vector<path>& paths,
                                  const MetricSelection& selection) {
  std::vector<RunMetrics> runs;
  for (const path& argument : paths) {
    if (is_regular_file(argument)) continue;
    for (const path& directory : list_run_directories(argument)) runs.push_back({directory});
  }
  if (runs.empty()) throw InputError("expected run or sweep directories, found only files");
  run_in_parallel(runs.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    if (is_run_directory(runs[index].directory))
      runs[index] = read_run_metrics(runs[index].directory, selection);
  });
  return runs;
}

/// Says what the selection leaves out.
std::vector<std::string> describe_selection(const MetricSelection& selection,
                                            std::span<const RunMetrics> runs) {
  std::vector<std::string> warnings;
  if (selection.has_interval()) {
    warnings.push_back(fmt::format(
        "the metrics cover the time from {} s to {}, and leave out the worst subscribers and the "
        "packets in flight",
        selection.from_ns / 1e9,
        selection.to_ns == kInfiniteTime ? "the end" : fmt::format("{} s", selection.to_ns / 1e9)));
  }
  for (const NamedRegion& region : selection.regions) {
    const auto has_region = [&](const RunMetrics& run) {
      return std::ranges::count(run.traffic, region.name, &TrafficMetrics::region) > 0;
    };
    if (std::ranges::none_of(runs, has_region))
      warnings.push_back(fmt::format("the region {} contains no subscriber", region.name));
  }
  return warnings;
}

void select_traffic(std::vector<MetricResult>& results, const std::vector<std::string>& names) {
  if (names.empty()) return;
  std::set<std::string> valid_names;
  for (const MetricResult& result : results) valid_names.insert(result.traffic);
  for (const std::string& name : names) {
    if (valid_names.contains(name)) continue;
    throw InputError("--traffic {} matches no traffic table; the choices are {}", name,
                     fmt::join(valid_names, ", "));
  }
  std::erase_if(results, [&](const MetricResult& result) {
    return std::ranges::count(names, result.traffic) == 0;
  });
}

std::string format_comparison(const Comparison& comparison, const CompareRequest& request,
                              ComparisonFormat format) {
  std::vector<MetricResult> results = compute_results(comparison, comparison.baseline_index);
  select_traffic(results, request.traffic_names);
  if (format == ComparisonFormat::kCsv) return format_comparison_csv(results);
  if (format == ComparisonFormat::kJson) return format_comparison_json(comparison, results);
  return format_comparison_table(comparison, results);
}

std::string format_report_file(const Comparison& comparison, const CompareRequest& request) {
  const auto has_extension = [&](const char* extension) {
    return strcasecmp(request.report_file.extension().c_str(), extension) == 0;
  };
  if (has_extension(".csv")) return format_comparison(comparison, request, ComparisonFormat::kCsv);
  if (has_extension(".json")) {
    return format_comparison(comparison, request, ComparisonFormat::kJson);
  }
  if (has_extension(".html") || has_extension(".htm") ||
      request.format == ComparisonFormat::kTable) {
    return render_report(comparison, request.report_flows);
  }
  return format_comparison(comparison, request, request.format);
}

}  // namespace

void compare_runs(const CompareRequest& request) {
  if (request.report_flows.size() > kMaxReportFlows) {
    throw InputError("--flow is given {} times; the limit is {}", request.report_flows.size(),
                     kMaxReportFlows);
  }
  if (!request.report_file.empty()) check_comparison_path(request.report_file);
  std::vector<RunMetrics> runs = read_runs(request.paths, request.selection);
  std::vector<std::string> warnings = request.warnings;
  std::ranges::move(describe_selection(request.selection, runs), std::back_inserter(warnings));
  if (!request.user_metrics_file.empty())
    std::ranges::move(add_user_metrics(request.user_metrics_file, runs),
                      std::back_inserter(warnings));
  Comparison comparison = group_runs(std::move(runs), request.options);
  comparison.warnings.insert(comparison.warnings.begin(), warnings.begin(), warnings.end());
  print_result("{}", format_comparison(comparison, request, request.format));
  for (const std::string& warning : comparison.warnings)
    fmt::print(stderr, "warning: {}\n", warning);
  if (request.report_file.empty()) return;
  write_comparison_file(request.report_file, format_report_file(comparison, request),
                        request.locked_directory);
  fmt::print(stderr, "Report: {}\n", request.report_file.string());
}

}  // namespace orbitwarp
