// Tables that are computed from the stored ones.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "results/summary/run_reader.h"

namespace orbitwarp {

/// The packets of one flow that ended in the interval that starts at `time_ns`.
struct SeriesPoint {
  FlowId flow = 0;
  TimeNs time_ns = 0;
  std::uint64_t bytes_delivered = 0;
  std::uint64_t packets_delivered = 0;
  std::uint64_t packets_dropped = 0;
  std::optional<std::uint64_t> mean_delay_ns;
};

/// Visits the complete, non-empty intervals that start in `epoch`, by flow and then by time.
void visit_series(const RunReader& reader, Epoch epoch, FlowRange flows,
                  const std::function<void(const SeriesPoint&)>& visit);

/// A satellite is empty where the terminal had no link.
struct HandoverRecord {
  NodeId terminal = 0;
  std::optional<NodeId> from_satellite;
  std::optional<NodeId> to_satellite;
};

/// The terminals whose satellite in `epoch` differs from that in the epoch before, by id.
std::vector<HandoverRecord> list_handovers(const RunReader& reader, Epoch epoch);

}  // namespace orbitwarp
