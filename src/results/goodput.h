// The time by which `goodput_bps` divides. docs/outputs.md defines it.
#pragma once

#include "results/statistics.h"
#include "scenario/scenario.h"

namespace orbitwarp {

class RunReader;

/// The latest `stop_ns` of the flows of `table`. A delivery from then on is *late*.
TimeNs find_table_stop_ns(const Scenario& scenario, const TrafficTable& table);

/// The longest time during which the measured bytes of a flow with late deliveries arrived, or 0.
TimeNs find_longest_arrival_interval_ns(const Scenario& catalog, const Statistics& statistics,
                                        const TrafficTable& table);

/// Model versions 1 and 2 did not count late deliveries, so this takes them from the trace.
void add_late_deliveries_from_trace(const RunReader& reader, Statistics& statistics);

}  // namespace orbitwarp
