#include "tcp/tcp_transfer.h"

#include <utility>

#include "base/random.h"
#include "tcp/flow_settings.h"

namespace orbitwarp {
namespace {

std::unique_ptr<CongestionControl> make_congestion_control(const Scenario& scenario, FlowId flow,
                                                           std::uint32_t transfer) {
  switch (get_traffic_table(scenario, flow).tcp.congestion_control) {
    case CongestionAlgorithm::kNewReno:
      return make_new_reno();
    case CongestionAlgorithm::kCubic:
      return make_cubic();
    case CongestionAlgorithm::kBbr:
      break;
  }
  // Word 0 of this draw is the think time.
  return make_bbr(draw_random_bits(scenario.seed, RandomPurpose::kTcp, flow, transfer)[1]);
}

}  // namespace

TcpTransfer::TcpTransfer(const Scenario& scenario, FlowId flow, std::uint32_t index)
    : TcpTransfer(scenario.flows[flow], get_traffic_table(scenario, flow).tcp, index) {
  congestion_ = make_congestion_control(scenario, flow, index);
}

TcpTransfer::TcpTransfer(const Flow& flow, const TcpSettings& settings, std::uint32_t index)
    : index_(index),
      segment_bytes_(get_segment_bytes(flow)),
      size_bytes_(settings.transfer_bytes.value_or(kUnlimitedBytes)),
      receive_window_segments_(std::clamp<std::int64_t>(
          settings.receive_window_bytes.value_or(kUnlimitedBytes) / segment_bytes_, 1,
          kMaxWindowSegments)),
      stop_ns_(settings.transfer_bytes ? kInfiniteTime : flow.stop_ns),
      scoreboard_(settings.sack),
      rtt_(settings.min_rto_ns),
      segment_count_((size_bytes_ - 1) / segment_bytes_ + 1) {}

void TcpTransfer::send_first_syn(TimeNs now_ns, TcpOutput& output) {
  started_ns_ = now_ns;
  output.has_started_transfer = true;
  send_syn(now_ns, output);
}

void TcpTransfer::expire_timer(TimeNs now_ns, TcpOutput& output) {
  apply_stop_time(now_ns);
  if (is_finished()) return;
  if (now_ns >= retransmission_timer_ns_) handle_timeout(now_ns, output);
  if (phase_ != Phase::kHandshake) send_permitted_segments(now_ns, output);
}

void TcpTransfer::receive_packet(TimeNs now_ns, const TcpHeader& header, TcpOutput& output) {
  if (header.transfer != (index_ & kTransferMask)) return;
  apply_stop_time(now_ns);
  if (phase_ == Phase::kHandshake) {
    finish_handshake(now_ns);
  } else if (header.kind == TcpPacketKind::kAck) {
    handle_ack(now_ns, header, output);
  }
  send_permitted_segments(now_ns, output);
}

void TcpTransfer::serialize_state(TcpStateArchive& archive) {
  scoreboard_.serialize_state(archive);
  congestion_->serialize_state(archive);
  archive(rtt_, segment_count_, started_ns_, retransmission_timer_ns_, pacing_timer_ns_,
          next_send_ns_, recovery_range_, retransmission_count_, phase_, has_partial_ack_,
          has_sent_rescue_);
}

// SACKed segments stay outstanding, so without the limit a loss could raise the window.
std::int64_t TcpTransfer::get_flight_size() const {
  return std::min(scoreboard_.get_outstanding_count(), congestion_->get_window());
}

bool TcpTransfer::is_loss_detected() const {
  if (scoreboard_.uses_sack()) return scoreboard_.has_lost_segments();
  // Duplicates of the ACK that ended a recovery may stem from its needless retransmissions.
  return scoreboard_.get_duplicate_ack_count() >= kDuplicateThreshold &&
         scoreboard_.get_first_unacked() > recovery_range_.end;
}

void TcpTransfer::apply_stop_time(TimeNs now_ns) {
  if (now_ns >= stop_ns_) segment_count_ = scoreboard_.get_next_unsent();
}

void TcpTransfer::restart_retransmission_timer(TimeNs now_ns) {
  retransmission_timer_ns_ = now_ns + rtt_.get_rto_ns();
}

void TcpTransfer::handle_timeout(TimeNs now_ns, TcpOutput& output) {
  rtt_.set_rto(2 * rtt_.get_rto_ns());
  if (phase_ == Phase::kHandshake) {
    ++retransmission_count_;
    send_syn(now_ns, output);
    return;
  }
  const bool is_repeated =
      phase_ == Phase::kTimeoutRecovery && scoreboard_.get_first_unacked() == recovery_range_.begin;
  congestion_->handle_timeout(get_flight_size(), is_repeated);
  phase_ = Phase::kTimeoutRecovery;
  recovery_range_ = {scoreboard_.get_first_unacked(), scoreboard_.get_next_unsent()};
  scoreboard_.mark_all_lost();
  send_next_segment(now_ns, output);
}

void TcpTransfer::finish_handshake(TimeNs now_ns) {
  phase_ = Phase::kOpen;
  if (retransmission_count_ == 0) {
    rtt_.add_sample(now_ns - started_ns_);
  } else {
    rtt_.set_rto(3 * kSecond);  // RFC 6298, rule 5.7.
  }
  congestion_->finish_handshake(now_ns, rtt_.get_smoothed_rtt_ns());
}

void TcpTransfer::handle_ack(TimeNs now_ns, const TcpHeader& header, TcpOutput& output) {
  const std::int64_t prior_in_flight_count = scoreboard_.get_in_flight_count();
  const bool is_duplicate = header.get_segment() == scoreboard_.get_first_unacked();
  AckEvent ack{scoreboard_.record_ack(now_ns, header)};
  ack.is_in_fast_recovery = phase_ == Phase::kFastRecovery;
  if (is_duplicate && !scoreboard_.uses_sack()) count_duplicate_ack(ack);
  if (ack.rtt_ns > 0) {
    rtt_.add_sample(ack.rtt_ns);
    output.rtt_ns = ack.rtt_ns;
  }
  if (ack.acked_count > 0) handle_cumulative_ack(now_ns, output);

  ack.now_ns = now_ns;
  ack.smoothed_rtt_ns = rtt_.get_smoothed_rtt_ns();
  ack.prior_in_flight_count = prior_in_flight_count;
  ack.in_flight_count = scoreboard_.get_in_flight_count();
  ack.has_unsent_data = has_unsent_data();
  if (phase_ == Phase::kOpen && is_loss_detected()) {
    ack.is_in_fast_recovery = true;
    begin_fast_recovery(ack, output);
  }
  congestion_->handle_ack(ack);
}

void TcpTransfer::count_duplicate_ack(AckSample& sample) {
  const bool is_below_threshold = scoreboard_.get_duplicate_ack_count() < kDuplicateThreshold;
  if (phase_ == Phase::kFastRecovery || (phase_ == Phase::kOpen && is_below_threshold)) {
    scoreboard_.record_duplicate_ack(sample);
  }
}

void TcpTransfer::handle_cumulative_ack(TimeNs now_ns, TcpOutput& output) {
  if (phase_ != Phase::kOpen && scoreboard_.get_first_unacked() >= recovery_range_.end) {
    phase_ = Phase::kOpen;
    congestion_->end_recovery();
  }
  const bool is_first_partial_ack = !std::exchange(has_partial_ack_, true);
  if (phase_ == Phase::kFastRecovery && !scoreboard_.uses_sack()) {
    // RFC 6582 restarts the timer only once, so that a timeout repairs a window with many losses.
    const TimeNs prior_timer_ns = retransmission_timer_ns_;
    resend_first_segment(now_ns, output);
    if (!is_first_partial_ack) retransmission_timer_ns_ = prior_timer_ns;
    return;
  }
  scoreboard_.clear_duplicate_acks();
  retransmission_timer_ns_ = kInfiniteTime;
  if (scoreboard_.get_outstanding_count() > 0) restart_retransmission_timer(now_ns);
}

void TcpTransfer::begin_fast_recovery(const AckEvent& ack, TcpOutput& output) {
  congestion_->begin_fast_recovery(ack, get_flight_size());
  phase_ = Phase::kFastRecovery;
  recovery_range_ = {scoreboard_.get_first_unacked(), scoreboard_.get_next_unsent()};
  has_partial_ack_ = false;
  has_sent_rescue_ = false;
  resend_first_segment(ack.now_ns, output);
}

void TcpTransfer::send_syn(TimeNs now_ns, TcpOutput& output) {
  output.append_packet(TcpPacketKind::kSyn, index_);
  restart_retransmission_timer(now_ns);
}

void TcpTransfer::send_permitted_segments(TimeNs now_ns, TcpOutput& output) {
  pacing_timer_ns_ = kInfiniteTime;
  while (scoreboard_.get_in_flight_count() < congestion_->get_window()) {
    if (now_ns < next_send_ns_) {
      pacing_timer_ns_ = next_send_ns_;
      return;
    }
    if (!send_next_segment(now_ns, output)) return;
  }
}

void TcpTransfer::resend_first_segment(TimeNs now_ns, TcpOutput& output) {
  scoreboard_.mark_first_lost();
  send_next_segment(now_ns, output);
}

bool TcpTransfer::send_next_segment(TimeNs now_ns, TcpOutput& output) {
  const SegmentNumber next_unsent = scoreboard_.get_next_unsent();
  const SegmentNumber segment = take_next_segment(now_ns);
  if (segment == kNoSegment) return false;
  if (segment < next_unsent) ++retransmission_count_;
  if (segment == scoreboard_.get_first_unacked()) restart_retransmission_timer(now_ns);
  next_send_ns_ = now_ns + congestion_->get_pacing_interval_ns();

  const std::int64_t remaining_bytes = size_bytes_ - segment * segment_bytes_;
  const auto kind =
      remaining_bytes > segment_bytes_ ? TcpPacketKind::kData : TcpPacketKind::kLastData;
  output.append_packet(kind, index_, segment, std::min(remaining_bytes, segment_bytes_));
  return true;
}

// NextSeg of RFC 6675. docs/tcp.md states how the rescue retransmission differs.
SegmentNumber TcpTransfer::take_next_segment(TimeNs now_ns) {
  SegmentNumber segment = scoreboard_.resend_lost_segment(now_ns);
  if (segment != kNoSegment) return segment;
  if (has_unsent_data() && scoreboard_.get_outstanding_count() < receive_window_segments_) {
    return scoreboard_.send_new_segment(now_ns);
  }
  if (phase_ != Phase::kFastRecovery || !scoreboard_.uses_sack()) return kNoSegment;
  segment = scoreboard_.resend_overtaken_segment(now_ns);
  if (segment == kNoSegment && has_partial_ack_ && !has_sent_rescue_) {
    segment = scoreboard_.resend_last_segment(now_ns);
    has_sent_rescue_ = segment != kNoSegment;
  }
  return segment;
}

}  // namespace orbitwarp
