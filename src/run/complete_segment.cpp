#include "run/complete_segment.h"

#include "base/errors.h"

namespace orbitwarp {

void CompleteSegment::check_consistency(Epoch expected_first_epoch) const {
  std::uint64_t transfer_balance = 0;
  for (const SegmentWritten& share : shares) {
    if (share.first_epoch != expected_first_epoch || share.end_epoch != get_end_epoch()) {
      throw Error("a machine wrote epochs [{}, {}), expected [{}, {})", share.first_epoch,
                  share.end_epoch, expected_first_epoch, get_end_epoch());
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

Segment CompleteSegment::describe_output() const {
  Segment segment{.first_epoch = shares.front().first_epoch, .end_epoch = get_end_epoch()};
  for (const SegmentWritten& share : shares) {
    segment.digest += share.digest;
    segment.traces.push_back(share.trace);
  }
  return segment;
}

void CompleteSegment::assign_state_to(Manifest& manifest) const {
  manifest.statistics.clear();
  manifest.checkpoints.clear();
  for (const SegmentWritten& share : shares) {
    manifest.statistics.push_back(share.statistics);
    if (share.checkpoint) manifest.checkpoints.push_back(*share.checkpoint);
  }
}

void CompleteSegment::append_to(Manifest& manifest) const {
  manifest.segments.push_back(describe_output());
  manifest.committed_ns = shares.front().end_ns;
  assign_state_to(manifest);
}

}  // namespace orbitwarp
