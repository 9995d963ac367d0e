#pragma once

#include <map>
#include <span>
#include <vector>

#include "parallel/machine/machine_protocol.h"

namespace orbitwarp {

/// The end of a segment.
struct CommitPosition {
  /// The first epoch that is not complete.
  Epoch epoch = 0;
  TimeNs time_ns = 0;

  auto operator<=>(const CommitPosition&) const = default;
};

struct HeldObject {
  ObjectInfo object;
  /// The node that wrote it.
  std::string node_name;
};

struct SegmentShare : SegmentWritten {
  /// The node that holds the objects.
  std::string node_name;

  CommitPosition get_end_position() const { return {end_epoch, end_ns}; }
};

/// A segment of which every machine has written its share.
struct CompleteSegment {
  /// By machine index.
  std::vector<SegmentShare> shares;
  /// Only from time ranges, where a commit ends or a checkpoint may be kept: the statistics from
  /// time 0, in the order of time. They replace those of `shares`.
  std::vector<HeldObject> range_statistics{};
  // Only in the last segment of a commit of time ranges.
  /// By object name: the node that has already stored its second copy.
  std::map<std::string, std::string> copy_nodes{};
  /// See RunInfo.
  std::uint64_t discarded_packet_events = 0;
  /// With mirrors: the shares of earlier segments for which the other copy's were committed.
  std::vector<ObjectInfo> unused_objects{};

  Epoch get_end_epoch() const { return shares.front().end_epoch; }
  TimeNs get_end_ns() const { return shares.front().end_ns; }

  /// Throws Error unless the machines agree on the times and on the packets that they exchanged.
  void check_consistency(Epoch expected_first_epoch) const;

  /// The statistics and the checkpoints at its end.
  std::vector<HeldObject> list_statistics() const;
  std::vector<HeldObject> list_checkpoints() const;
};

/// Advances `manifest` to the end of `segments`, and returns the objects that this supersedes.
std::vector<ObjectInfo> advance_manifest(Manifest& manifest,
                                         std::span<const CompleteSegment> segments);

}  // namespace orbitwarp
