#pragma once

#include <vector>

#include "machine/machine_protocol.h"

namespace orbitwarp {

struct SegmentShare : SegmentWritten {
  /// The node that holds the objects.
  std::string node_name;
};

/// A segment of which every machine has written its share.
struct CompleteSegment {
  /// By machine index.
  std::vector<SegmentShare> shares;

  Epoch get_end_epoch() const { return shares.front().end_epoch; }

  /// Throws Error unless the machines agree on the epochs and on the packets that they exchanged.
  void check_consistency(Epoch expected_first_epoch) const;

  Segment describe_output() const;

  /// Replaces the statistics and checkpoints of `manifest`.
  void assign_state_to(Manifest& manifest) const;

  /// Advances `manifest` to the end of the segment.
  void append_to(Manifest& manifest) const;
};

}  // namespace orbitwarp
