#pragma once

#include "engine/host/tcp/scoreboard.h"

namespace orbitwarp {

/// Decides whether the latest window reduction was needless: from echoed timestamps (Eifel,
/// RFC 3522), or from a DSACK for every retransmission (RFC 3708).
class SpuriousLossDetector {
 public:
  /// The ACK that echoes `echo_ms` was caused by a segment sent before any retransmission.
  bool is_proven_by_timestamp(std::int32_t echo_ms) const {
    return can_undo() && echo_ms < first_resent_ms_;
  }
  bool is_proven_by_dsacks() const {
    return can_undo() && has_dsack_ && unmatched_resent_count_ == 0;
  }
  /// There was a reduction, and it has not been undone.
  bool can_undo() const { return first_segment_ != kNoSegment; }

  void begin_reduction(const Scoreboard& scoreboard) {
    first_segment_ = scoreboard.get_first_unacked();
    unmatched_resent_count_ = scoreboard.get_resent_count();
    has_dsack_ = false;
  }
  /// Makes the next retransmission the first one.
  void clear_timestamp() { first_resent_ms_ = INT32_MAX; }
  void forbid_undo() { first_segment_ = kNoSegment; }

  void record_retransmission(TimeNs now_ns) {
    first_resent_ms_ = std::min(first_resent_ms_, to_timestamp_ms(now_ns));
    ++unmatched_resent_count_;
  }

  void record_dsack(SegmentNumber segment) {
    if (segment < first_segment_ || unmatched_resent_count_ == 0) return;
    --unmatched_resent_count_;
    has_dsack_ = true;
  }

  void serialize_state(TcpStateArchive& archive) {
    archive(first_segment_, unmatched_resent_count_, first_resent_ms_, has_dsack_);
  }

 private:
  /// The first unacknowledged segment at the reduction.
  SegmentNumber first_segment_ = kNoSegment;
  /// The retransmissions that no DSACK has reported.
  std::int64_t unmatched_resent_count_ = 0;
  std::int32_t first_resent_ms_ = INT32_MAX;
  bool has_dsack_ = false;
};

}  // namespace orbitwarp
