// The regions of the report's map: the cells of a latitude-longitude grid.
#pragma once

#include "results/statistics.h"
#include "results/trace_block.h"
#include "study/report/time_series.h"

namespace orbitwarp {

inline constexpr int kRegionSizeDeg = 5;

/// For each region of `flows`: the longitude and latitude of its south-west corner, its measured
/// packets, its loss in percent and its mean delay in milliseconds. A flow counts in the region of
/// each of its terminals, or of each of its sites if it has no terminal.
ReportJson encode_regions(const Scenario& catalog, const Statistics& statistics, FlowRange flows);

/// By "LONGITUDE,LATITUDE" of each region with a site: its largest built-in city, or else its
/// first site.
std::map<std::string, std::string> list_region_names(const Scenario& catalog);

}  // namespace orbitwarp
