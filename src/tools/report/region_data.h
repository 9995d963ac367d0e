// The regions of the report's map: the cells of a latitude-longitude grid.
#pragma once

#include <span>

#include "tools/compare/run_metrics.h"
#include "tools/report/time_series.h"

namespace orbitwarp {

inline constexpr int kRegionSizeDeg = 5;

struct RegionData {
  /// For all traffic, and then by table, a row for each region: the longitude and latitude of its
  /// south-west corner, its measured packets, its drops, its loss in percent and its mean delay in
  /// milliseconds.
  std::vector<ReportJson> rows;
  /// By "LONGITUDE,LATITUDE": the region's largest built-in city, or else a site in it.
  std::map<std::string, std::string> names;
};

/// Sums `runs`, for their first `table_count` tables. A flow counts in the region of
/// each of its terminals, or of each of its sites if it has no terminal.
RegionData read_regions(std::span<const RunMetrics* const> runs, std::size_t table_count);

}  // namespace orbitwarp
