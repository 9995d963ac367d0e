// The `compare` command.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tools/compare/comparison.h"

namespace orbitwarp {

class RunDirectory;

enum class ComparisonFormat : std::uint8_t { kTable, kCsv, kJson };

struct CompareRequest {
  /// Run directories, sweep directories, or other parents of run directories. Regular files are
  /// skipped, so that a shell pattern may match them.
  std::vector<std::filesystem::path> paths;
  ComparisonOptions options;
  MetricSelection selection;
  /// See add_user_metrics. Empty for none.
  std::filesystem::path user_metrics_file;
  ComparisonFormat format = ComparisonFormat::kTable;
  /// If not empty, only the results of these traffic tables are printed.
  std::vector<std::string> traffic_names;
  /// If not empty, this file receives HTML, CSV or JSON, according to its extension. With another
  /// extension it receives `format`, with HTML in place of the table.
  std::filesystem::path report_file;
  /// The directory of `report_file`, if the caller has locked it.
  const RunDirectory* locked_directory = nullptr;
  /// The argument `flows` of render_report.
  std::vector<FlowId> report_flows;
  /// Shown with the comparison's own warnings.
  std::vector<std::string> warnings;
};

/// Prints the comparison to standard output, and its warnings to standard error.
void compare_runs(const CompareRequest& request);

}  // namespace orbitwarp
