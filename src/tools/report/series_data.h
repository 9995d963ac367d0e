// The time series of the report.
#pragma once

#include <span>

#include "results/summary/run_reader.h"
#include "tools/compare/run_metrics.h"
#include "tools/report/time_series.h"

namespace orbitwarp {

/// The delay, loss, throughput and handovers of all traffic.
ReportJson encode_network_series(const RunMetrics& run, const Scenario& catalog);

/// The `series` of the first `output.series_flows` flows of `table` together, unless there is none,
/// with `series_flow_count` and `flow_count`.
ReportJson encode_table_series(const RunReader& reader, const TrafficTable& table);

/// For each of `flows`: its label, its sites, its series or null, and the times of the handovers of
/// its terminals.
ReportJson encode_flows(const RunReader& reader, const Statistics& statistics,
                        std::span<const FlowId> flows);

}  // namespace orbitwarp
