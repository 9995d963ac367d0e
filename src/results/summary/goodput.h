// The goodput of traffic tables. docs/outputs.md defines it.
#pragma once

#include <optional>

#include "model/scenario/scenario.h"
#include "results/statistics/statistics.h"

namespace orbitwarp {

class RunReader;

struct Goodput {
  /// Unlike the other two, this includes Statistics::warmup_buffer_bytes.
  std::uint64_t measured_bytes = 0;
  TimeNs active_ns = 0;
  /// Empty unless `active_ns` is positive.
  std::optional<double> rate_bps;
};

/// The latest `stop_ns` of the flows of `table`. A delivery from then on is *late*.
TimeNs find_table_stop_ns(const Scenario& scenario, const TrafficTable& table);

/// Of the traffic tables in [first_table, end_table) together.
Goodput compute_goodput(const RunReader& reader, const Statistics& statistics,
                        std::size_t first_table, std::size_t end_table);

/// Model versions 1 to 3 did not count the late goodput, so this takes it from the trace. If that
/// omits packets, all bytes of a table count as arriving with its last known late delivery.
/// Otherwise this also sets `warmup_buffer_bytes`.
void derive_late_goodput_from_trace(const RunReader& reader, Statistics& statistics);

}  // namespace orbitwarp
