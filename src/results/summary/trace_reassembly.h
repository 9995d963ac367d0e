// Computes from a complete packet trace when TCP receivers passed payload to their applications.
#pragma once

#include <functional>

#include "results/trace/trace_block.h"

namespace orbitwarp {

class RunReader;

struct ReceivedSegment {
  FlowId flow = 0;
  std::uint32_t payload_bytes = 0;
  bool has_fin = false;
  /// Of the copy that the receiver accepted.
  TimeNs arrival_ns = kInfiniteTime;
  /// When it and all earlier segments had arrived. Infinite if a gap remains.
  TimeNs release_ns = kInfiniteTime;
};

using SegmentVisitor = std::function<void(const ReceivedSegment&)>;

/// Visits once each segment of the TCP `flows` that arrived before `end_epoch`. Requires
/// `output.packet_sample` = 1.
void visit_received_segments(const RunReader& reader, FlowRange flows, Epoch end_epoch,
                             const SegmentVisitor& visit_segment);

}  // namespace orbitwarp
