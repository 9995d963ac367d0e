#pragma once

#include "engine/host/tcp/rtt_estimator.h"
#include "engine/host/tcp/scoreboard.h"

namespace orbitwarp {

/// How long RACK waits for an overtaken segment (RFC 8985, section 6.2, step 4). Each round trip
/// with a DSACK widens the window, and 16 real losses reset it.
class ReorderingWindow {
 public:
  bool has_seen_reordering() const { return has_seen_reordering_; }

  /// `is_loss_likely` means that a recovery is under way or that three segments are SACKed.
  TimeNs get_window_ns(const RttEstimator& rtt, bool is_loss_likely) const {
    if (is_loss_likely && !has_seen_reordering_) return 0;
    return std::min(rtt.get_min_rtt_ns() / 4 * multiplier_, rtt.get_smoothed_rtt_ns());
  }

  void record_reordering() { has_seen_reordering_ = true; }
  /// As in Linux, a DSACK counts only on a path that is known to reorder.
  void record_dsack() { has_pending_dsack_ = has_seen_reordering_; }

  void record_ack(TimeNs now_ns, const AckSample& ack) {
    if (ack.shows_reordering) record_reordering();
    if (!has_pending_dsack_ || ack.newest_segment == kNoSegment) return;
    has_pending_dsack_ = false;
    if (ack.newest_sent_ns < widened_ns_) return;
    widened_ns_ = now_ns;
    if (multiplier_ < UINT8_MAX) ++multiplier_;
    remaining_recovery_count_ = kRecoveriesUntilReset;
  }

  void count_recovery() {
    if (remaining_recovery_count_ > 0) --remaining_recovery_count_;
    if (remaining_recovery_count_ == 0) multiplier_ = 1;
  }
  /// DSACKs showed that a recovery was spurious.
  void discount_recovery() {
    if (remaining_recovery_count_ < kRecoveriesUntilReset) ++remaining_recovery_count_;
  }

  void serialize_state(TcpStateArchive& archive) {
    archive(widened_ns_, multiplier_, remaining_recovery_count_, has_seen_reordering_,
            has_pending_dsack_);
  }

 private:
  static constexpr std::uint8_t kRecoveriesUntilReset = 16;

  TimeNs widened_ns_ = 0;
  std::uint8_t multiplier_ = 1;
  std::uint8_t remaining_recovery_count_ = 0;
  bool has_seen_reordering_ = false;
  bool has_pending_dsack_ = false;
};

}  // namespace orbitwarp
