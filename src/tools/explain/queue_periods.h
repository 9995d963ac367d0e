// Bounds on when a packet entered a queue, from the saved links and their counters.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "tools/export/transmitters.h"

namespace orbitwarp {

/// The times in [first_ns, last_ns].
struct TimeInterval {
  TimeNs first_ns = 0;
  TimeNs last_ns = 0;
};

/// One direction of a link, during epochs in which it exists without a break.
struct QueuePeriod {
  NodeId neighbor = 0;
  TransmitterId transmitter;
  TimeInterval times;
  /// The first later epoch without the link, if it is among those that were read.
  std::optional<Epoch> removal_epoch;
  TimeNs max_queue_ns = 0;
  std::int64_t min_rate_bps = 0;

  /// When `packet` can have entered this queue, if its `ended_ns` is its send time.
  std::optional<TimeInterval> bound_enqueue_time(const PacketRecord& packet) const;
};

using QueuePeriodsBySender = std::multimap<NodeId, QueuePeriod>;

/// Covers a link direction in the `epochs` for which `filter(sender, max_sojourn_ns)` is true.
/// `max_sojourn_ns` bounds `send_ns - enqueue_ns` of the packets that it queued in that epoch.
QueuePeriodsBySender read_queue_periods(const RunReader& reader, EpochRange epochs,
                                        const std::function<bool(NodeId, TimeNs)>& filter);

}  // namespace orbitwarp
