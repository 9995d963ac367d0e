#include "engine/host/congestion/loss_based_control.h"

namespace orbitwarp {
namespace {

constexpr std::int32_t kMinSlowStartThreshold = 2;

}  // namespace

TimeNs LossBasedControl::handle_transmission(TimeNs now_ns, SegmentNumber /*segment*/) {
  ++prr_sent_count_;
  return now_ns;
}

void LossBasedControl::handle_ack(const AckEvent& ack) {
  if (ack.delivered_count == 0) return;
  if (ack.phase == RecoveryPhase::kFastRecovery) {
    reduce_proportionally(ack.delivered_count, ack.in_flight_count,
                          ack.acked_count > 0 && ack.lost_count == 0);
    return;
  }
  // On a path that reorders, a SACK is progress and no sign of loss.
  const bool is_progress =
      ack.acked_count > 0 || (ack.has_seen_reordering && ack.newest_segment != kNoSegment);
  if (is_progress && ack.is_window_limited) grow_window(ack.now_ns, ack.delivered_count);
}

void LossBasedControl::begin_fast_recovery() { reduce_threshold(); }

void LossBasedControl::handle_reordering_timeout(std::int32_t in_flight_count) {
  reduce_proportionally(1, in_flight_count, false);
}

void LossBasedControl::handle_timeout(TimeNs /*now_ns*/, std::int32_t in_flight_count,
                                      std::int32_t /*lost_count*/, bool is_new_congestion) {
  if (is_new_congestion) reduce_threshold();
  window_ = in_flight_count + 1;
}

void LossBasedControl::undo_reduction() {
  window_ = std::max(window_, prior_window_);
  slow_start_threshold_ = std::max(slow_start_threshold_, prior_threshold_);
}

// RFC 2861.
void LossBasedControl::end_idle_period(TimeNs /*now_ns*/, TimeNs /*idle_ns*/,
                                       std::int64_t timeout_count) {
  if (timeout_count == 0) return;
  slow_start_threshold_ = std::max(slow_start_threshold_, window_ * 3 / 4);
  window_ = std::max(window_ >> std::min<std::int64_t>(timeout_count, 31),
                     std::min(window_, kInitialWindow));
}

void LossBasedControl::serialize_state(TcpStateArchive& archive) {
  archive(window_, slow_start_threshold_, growth_credit_, prior_window_, prior_threshold_,
          prr_delivered_count_, prr_sent_count_);
}

void LossBasedControl::grow_window(TimeNs now_ns, std::int32_t segment_count) {
  const std::int32_t slow_start_count =
      std::clamp(slow_start_threshold_ - window_, 0, segment_count);
  window_ += slow_start_count;
  segment_count -= slow_start_count;
  if (segment_count == 0) return;
  const std::int32_t deliveries_per_segment = avoid_congestion(now_ns, segment_count);
  // Credit from a time of slower growth is worth at most one segment.
  growth_credit_ = std::min(growth_credit_, deliveries_per_segment) + segment_count;
  window_ = std::min(window_ + growth_credit_ / deliveries_per_segment, kMaxWindowSegments);
  growth_credit_ %= deliveries_per_segment;
}

void LossBasedControl::reduce_threshold() {
  prior_window_ = window_;
  prior_threshold_ = std::max(slow_start_threshold_, window_ * 3 / 4);
  slow_start_threshold_ = std::max(handle_congestion(), kMinSlowStartThreshold);
  growth_credit_ = 0;
  prr_delivered_count_ = 0;
  prr_sent_count_ = 0;
}

void LossBasedControl::reduce_proportionally(std::int32_t delivered_count,
                                             std::int32_t in_flight_count, bool is_safe_ack) {
  prr_delivered_count_ += delivered_count;
  std::int64_t window = in_flight_count;
  if (in_flight_count > slow_start_threshold_) {
    const std::int64_t permitted_count =
        (prr_delivered_count_ * slow_start_threshold_ - 1) / prior_window_ + 1;
    window += permitted_count - prr_sent_count_;
  } else {
    window += std::max<std::int64_t>(prr_delivered_count_ - prr_sent_count_, delivered_count);
    window = std::min<std::int64_t>(window + (is_safe_ack ? 1 : 0), slow_start_threshold_);
  }
  // The first retransmission is always permitted.
  window_ = std::max<std::int64_t>(window, in_flight_count + (prr_sent_count_ == 0 ? 1 : 0));
}

}  // namespace orbitwarp
