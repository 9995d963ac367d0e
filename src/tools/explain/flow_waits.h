// Where the packets of one flow waited, from their saved hops.
#pragma once

#include <vector>

#include "tools/export/transmitters.h"

namespace orbitwarp {

/// The waits of one direction of the flow at one transmitter.
struct WaitTotals {
  TransmitterId transmitter;
  bool is_reverse = false;
  /// True for the time before the packet entered this queue: it was held during link set-up, or
  /// queued for a terminal that left (`handover.forward`).
  bool is_held = false;

  /// Only packets that waited count.
  std::uint64_t packet_count = 0;
  double sum_ns = 0;
  TimeNs max_ns = 0;
  /// When the longest wait began.
  TimeNs max_start_ns = 0;
};

struct FlowWaits {
  std::uint64_t hop_count = 0;
  /// The saved hops that reached the destination of their packet.
  std::uint64_t delivery_count = 0;
  /// The packets that were held at their source, and whose creation time is not saved.
  std::uint64_t unknown_hold_count = 0;
  // Sums over the saved hops.
  double propagation_ns = 0;
  double serialization_ns = 0;
  double queueing_ns = 0;
  double held_ns = 0;
  /// Sorted by decreasing sum.
  std::vector<WaitTotals> waits;
};

/// Covers the hops that arrived in `epochs`. The time held before a first hop counts only if the
/// packet has a record. `scenario` is loaded from the inputs of the run.
FlowWaits sum_flow_waits(const RunReader& reader, const Scenario& scenario, FlowId flow,
                         EpochRange epochs);

}  // namespace orbitwarp
