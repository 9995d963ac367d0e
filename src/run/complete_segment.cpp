#include "run/complete_segment.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "run/kept_checkpoints.h"

namespace orbitwarp {
namespace {

std::vector<ObjectInfo> list_objects(const std::vector<HeldObject>& held_objects) {
  std::vector<ObjectInfo> objects(held_objects.size());
  std::ranges::transform(held_objects, objects.begin(), &HeldObject::object);
  return objects;
}

/// True if it ends at a boundary with a checkpoint, and with the statistics from time 0.
bool has_boundary_state(const CompleteSegment& segment) {
  const SegmentWritten& first = segment.shares.front();
  return first.checkpoint && !first.ends_within_epoch &&
         (first.mode != ExecutionMode::kTimeRanges || !segment.range_statistics.empty());
}

}  // namespace

void CompleteSegment::check_consistency(Epoch expected_first_epoch) const {
  std::uint64_t transfer_balance = 0;
  for (const SegmentWritten& share : shares) {
    if (share.first_epoch != expected_first_epoch || share.end_epoch != get_end_epoch()) {
      throw Error("a machine wrote epochs [{}, {}), expected [{}, {})", share.first_epoch,
                  share.end_epoch, expected_first_epoch, get_end_epoch());
    }
    if (share.end_ns != get_end_ns()) {
      throw Error("a machine's segment ends at {} ns, expected {} ns", share.end_ns, get_end_ns());
    }
    transfer_balance += share.transfer_balance;
  }
  if (transfer_balance != 0) {
    throw Error(
        "in epochs [{}, {}) the digest of the packets sent differs from that of the packets "
        "received",
        expected_first_epoch, get_end_epoch());
  }
}

std::vector<HeldObject> CompleteSegment::list_statistics() const {
  if (!range_statistics.empty()) return range_statistics;
  std::vector<HeldObject> objects;
  objects.reserve(shares.size());
  for (const SegmentShare& share : shares) objects.push_back({share.statistics, share.node_name});
  return objects;
}

std::vector<HeldObject> CompleteSegment::list_checkpoints() const {
  std::vector<HeldObject> objects;
  for (const SegmentShare& share : shares) {
    if (share.checkpoint) objects.push_back({*share.checkpoint, share.node_name});
  }
  return objects;
}

std::vector<ObjectInfo> advance_manifest(Manifest& manifest,
                                         std::span<const CompleteSegment> segments) {
  std::vector<ObjectInfo> superseded = manifest.list_state_objects();
  for (const CompleteSegment& segment : segments) {
    std::ranges::copy(segment.unused_objects, std::back_inserter(superseded));
    const SegmentWritten& first = segment.shares.front();
    if (!std::exchange(manifest.has_partial_epoch, first.ends_within_epoch))
      manifest.segments.emplace_back(first.first_epoch);
    Segment& output = manifest.segments.back();
    output.end_epoch = first.end_epoch + (first.ends_within_epoch ? 1 : 0);
    for (const SegmentWritten& share : segment.shares) {
      output.digest += share.digest;
      output.traces.push_back(share.trace);
      superseded.push_back(share.statistics);
      if (share.checkpoint) superseded.push_back(*share.checkpoint);
      manifest.execution.mode = std::max(manifest.execution.mode, share.mode);
    }
    if (has_boundary_state(segment)) {
      keep_checkpoint_if_due(manifest,
                             {first.end_epoch, list_objects(segment.list_statistics()),
                              list_objects(segment.list_checkpoints())},
                             output.first_epoch);
    }
  }
  const CompleteSegment& last = segments.back();
  manifest.committed_ns = last.get_end_ns();
  manifest.execution.discarded_packet_events += last.discarded_packet_events;
  manifest.statistics = list_objects(last.list_statistics());
  manifest.checkpoints = list_objects(last.list_checkpoints());
  for (const auto& needed : {manifest.list_state_objects(), manifest.list_kept_objects()}) {
    for (const ObjectInfo& object : needed) std::erase(superseded, object);
  }
  return superseded;
}

}  // namespace orbitwarp
