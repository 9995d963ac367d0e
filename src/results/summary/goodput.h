// The goodput of traffic tables. docs/outputs.md defines it.
#pragma once

#include <optional>

#include "results/statistics/statistics.h"

namespace orbitwarp {

class RunReader;

struct Goodput {
  /// The interval is [start_ns, end_ns).
  TimeNs start_ns = 0;
  TimeNs end_ns = 0;
  /// The payload that first arrived in the interval, and in the warm-up.
  std::uint64_t bytes = 0;
  std::uint64_t warmup_bytes = 0;
  /// True if the interval lasts beyond `stop_s`. See TableStatistics::has_late_bytes.
  bool ignores_stop = false;

  /// Empty if the interval is.
  std::optional<double> compute_rate_bps() const {
    if (end_ns == start_ns) return std::nullopt;
    return 8 * static_cast<double>(bytes) / (static_cast<double>(end_ns - start_ns) / kSecond);
  }
};

Goodput compute_table_goodput(const RunReader& reader, const Statistics& statistics,
                              std::size_t table_index);
Goodput compute_total_goodput(const RunReader& reader, const Statistics& statistics);

}  // namespace orbitwarp
