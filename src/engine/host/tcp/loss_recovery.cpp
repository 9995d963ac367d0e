#include "engine/host/tcp/loss_recovery.h"

namespace orbitwarp {
namespace {

/// DupThresh: this many later arrivals suggest that a segment is lost.
constexpr std::int32_t kDuplicateThreshold = 3;
/// Added to the probe and reordering timers, so that an ACK that is due at that time precedes them.
constexpr TimeNs kTimerSlackNs = 2 * kMillisecond;
/// The longest delay of an ACK that a sender allows for: WCDelAckT of RFC 8985.
constexpr TimeNs kMaxAckDelayNs = 200 * kMillisecond;

}  // namespace

void LossRecovery::record_syn(TimeNs now_ns, bool is_retransmission) {
  if (is_retransmission) rtt_.double_rto();
  timer_ns_ = now_ns + rtt_.get_rto_ns();
}

void LossRecovery::finish_handshake(TimeNs now_ns, TimeNs rtt_ns) {
  rtt_.add_sample(rtt_ns, {});
  rtt_.update_min_rtt(now_ns, rtt_ns);
  timer_ns_ = kInfiniteTime;
  update_loss_free_flag();
}

LossRecovery::AckResult LossRecovery::handle_ack(const TcpCall& call, const TcpPacket& packet,
                                                 bool has_unsent_data) {
  const SegmentNumber end = packet.header.get_segment();
  // An overtaken ACK has an old timestamp, for which PAWS (RFC 7323) discards it.
  if (end < scoreboard_.get_first_unacked() || end > scoreboard_.get_next_unsent()) [[unlikely]] {
    return {};
  }
  if (!call.allows_prediction || !is_loss_free_ || end == scoreboard_.get_first_unacked() ||
      !packet.header.is_cumulative_ack()) [[unlikely]] {
    // The copy lets `packet` stay in registers on the predicted path.
    return process_general_ack(call.now_ns, TcpPacket(packet), has_unsent_data);
  }
  return process_ack(call.now_ns, packet, has_unsent_data, true);
}

[[gnu::noinline, gnu::flatten]] LossRecovery::AckResult LossRecovery::process_general_ack(
    TimeNs now_ns, const TcpPacket& packet, bool has_unsent_data) {
  const AckResult result = process_ack(now_ns, packet, has_unsent_data, false);
  update_loss_free_flag();
  return result;
}

void LossRecovery::update_loss_free_flag() {
  is_loss_free_ = phase_ == RecoveryPhase::kOpen && probe_segment_ == kNoSegment &&
                  !prefers_new_data_ && !spurious_loss_.is_proven_by_dsacks() &&
                  !ecn_.is_reducing() && scoreboard_.is_loss_free();
}

LossRecovery::AckResult LossRecovery::process_ack(TimeNs now_ns, const TcpPacket& packet,
                                                  bool has_unsent_data, bool is_predicted) {
  const TcpHeader& header = packet.header;
  const std::int32_t echo_ms = packet.get_echoed_timestamp_ms(now_ns);
  AckEvent ack = record_ack(now_ns, header, echo_ms, is_predicted);
  update_rtt(ack, echo_ms);
  AckResult result{.rtt_ns = ack.shortest_rtt_ns};
  ack.has_ece_flag = !is_predicted && header.has_ece_flag();
  if (ack.has_ece_flag) ecn_.has_confirmed_congestion = true;
  if (!is_predicted) continue_recovery(ack, header.get_duplicate_segment(), echo_ms);
  update_timer_after_ack(ack);
  if (ack.acked_count > 0) has_partial_ack_ = true;
  if (!is_predicted && !prefers_new_data_)
    ack.lost_count = detect_losses(now_ns, ack.acked_count > 0);

  ack.in_flight_count = scoreboard_.get_in_flight_count();
  ack.phase = phase_;
  if (!is_predicted && (ack.has_ece_flag || ecn_.is_reducing())) respond_to_ecn(ack);
  ack.has_seen_reordering = reordering_.has_seen_reordering();
  ack.has_unsent_data = has_unsent_data;
  congestion_.handle_ack(ack);
  // RFC 6582 retransmits regardless of the window.
  if (!is_predicted && !scoreboard_.uses_sack() && ack.lost_count > 0) {
    if (!has_partial_ack_) restart_timer(now_ns);
    result.segment = resend_first_segment(now_ns);
  }
  return result;
}

[[gnu::noinline]] SegmentNumber LossRecovery::expire_timer(TimeNs now_ns, bool has_new_segment) {
  is_loss_free_ = prefers_new_data_ = false;
  if (timer_ == Timer::kRetransmission) return handle_timeout(now_ns);
  if (timer_ == Timer::kLossProbe) return send_probe(now_ns, has_new_segment);
  handle_reordering_timeout(now_ns);
  return kNoSegment;
}

SegmentNumber LossRecovery::take_next_segment(TimeNs now_ns, bool has_new_segment) {
  if (scoreboard_.get_lost_count() > 0 && !(prefers_new_data_ && has_new_segment)) {
    const SegmentNumber segment = scoreboard_.resend_lost_segment(now_ns);
    spurious_loss_.record_retransmission(now_ns);
    if (prefers_new_data_) is_testing_timeout_ = false;
    if (segment == scoreboard_.get_first_unacked() && timer_ != Timer::kReordering) {
      restart_timer(now_ns);
    }
    return segment;
  }
  if (!has_new_segment) return kNoSegment;
  const SegmentNumber segment = scoreboard_.send_new_segment(now_ns);
  if (can_probe()) {
    const TimeNs probe_ns = now_ns + get_probe_delay_ns();
    const TimeNs timeout_ns = get_timeout_ns();
    set_timer(Timer::kLossProbe, timeout_ns > now_ns ? std::min(probe_ns, timeout_ns) : probe_ns);
  } else if (timer_ns_ == kInfiniteTime) {
    restart_timer(now_ns);
  }
  return segment;
}

bool LossRecovery::check_window() {
  if (scoreboard_.get_in_flight_count() < congestion_.get_window()) return true;
  window_limited_end_ = scoreboard_.get_next_unsent();
  return false;
}

void LossRecovery::serialize_state(TcpStateArchive& archive, bool has_ecn_state) {
  archive(timer_ns_, recovery_end_, probe_segment_, window_limited_end_, timer_, phase_,
          is_probe_retransmission_, has_partial_ack_, is_testing_timeout_, prefers_new_data_, rtt_);
  reordering_.serialize_state(archive);
  spurious_loss_.serialize_state(archive);
  scoreboard_.serialize_state(archive);
  if (has_ecn_state) ecn_.serialize_state(archive);
  if (archive.is_restoring()) update_loss_free_flag();
}

bool LossRecovery::can_probe() const {
  return scoreboard_.uses_sack() && phase_ == RecoveryPhase::kOpen &&
         scoreboard_.get_sacked_count() == 0;
}

TimeNs LossRecovery::get_probe_delay_ns() const {
  return 2 * rtt_.get_smoothed_rtt_ns() +
         (scoreboard_.get_outstanding_count() == 1 ? kMaxAckDelayNs : kTimerSlackNs);
}

AckEvent LossRecovery::record_ack(TimeNs now_ns, const TcpHeader& header, std::int32_t echo_ms,
                                  bool is_predicted) {
  const std::int32_t prior_in_flight_count = scoreboard_.get_in_flight_count();
  const bool is_window_limited = scoreboard_.get_first_unacked() < window_limited_end_;
  AckEvent ack{is_predicted ? scoreboard_.record_predicted_ack(now_ns, header.get_segment())
                            : record_general_ack(now_ns, header, echo_ms)};
  ack.now_ns = now_ns;
  ack.outstanding = {scoreboard_.get_first_unacked(), scoreboard_.get_next_unsent()};
  ack.prior_in_flight_count = prior_in_flight_count;
  ack.is_window_limited = is_window_limited;
  reordering_.record_ack(now_ns, ack);
  return ack;
}

AckSample LossRecovery::record_general_ack(TimeNs now_ns, const TcpHeader& header,
                                           std::int32_t echo_ms) {
  // RFC 8985, section 6.2, step 2. Only an ACK that advances echoes the segment that caused it.
  const bool answers_original = header.get_segment() > scoreboard_.get_first_unacked() &&
                                spurious_loss_.is_proven_by_timestamp(echo_ms);
  const TimeNs ambiguous_after_ns = answers_original ? 0 : now_ns - rtt_.get_min_rtt_ns();
  AckSample ack = scoreboard_.record_ack(now_ns, header, ambiguous_after_ns);
  if (!scoreboard_.uses_sack()) count_duplicate_acks(ack);
  if (LossObserver* const observer = scoreboard_.get_loss_observer())
    observer->announce_deliveries(ack.delivered_count);
  if (const SegmentNumber duplicate = header.get_duplicate_segment(); duplicate != kNoSegment) {
    spurious_loss_.record_dsack(duplicate);
    if (duplicate != probe_segment_) reordering_.record_dsack();
  }
  return ack;
}

void LossRecovery::continue_recovery(const AckEvent& ack, SegmentNumber duplicate,
                                     std::int32_t echo_ms) {
  if (probe_segment_ != kNoSegment) resolve_probe(ack, duplicate);
  // The flag ECE persists until the segment with the flag CWR has arrived.
  if (ecn_.is_reducing() && scoreboard_.get_first_unacked() > ecn_.reduction_end) {
    ecn_.reduction_end = kNoSegment;
    congestion_.end_reduction();
  }
  prefers_new_data_ = false;
  const bool is_echo_early = ack.acked_count > 0 && spurious_loss_.is_proven_by_timestamp(echo_ms);
  if (phase_ == RecoveryPhase::kFastRecovery) {
    continue_fast_recovery(is_echo_early);
  } else if (phase_ == RecoveryPhase::kTimeoutRecovery) {
    continue_timeout_recovery(ack, is_echo_early);
  }
  if (phase_ != RecoveryPhase::kTimeoutRecovery && spurious_loss_.is_proven_by_dsacks()) {
    reordering_.discount_recovery();
    undo_reduction();
  }
}

void LossRecovery::update_rtt(AckEvent& ack, std::int32_t echo_ms) {
  if (ack.shortest_rtt_ns == 0 && ack.acked_count > 0) [[unlikely]] {
    ack.shortest_rtt_ns = ack.longest_rtt_ns = ack.now_ns - echo_ms * kMillisecond;
  }
  if (ack.shortest_rtt_ns > 0) {
    rtt_.add_sample(ack.longest_rtt_ns, ack.outstanding);
    rtt_.update_min_rtt(ack.now_ns, ack.shortest_rtt_ns);
  }
}

void LossRecovery::count_duplicate_acks(AckSample& ack) {
  const bool is_recovering = phase_ == RecoveryPhase::kFastRecovery && !is_recovery_complete();
  if (ack.acked_count > 0) {
    if (!is_recovering) scoreboard_.clear_duplicate_acks();
  } else if (is_recovering || (phase_ == RecoveryPhase::kOpen &&
                               scoreboard_.get_sacked_count() < kDuplicateThreshold)) {
    scoreboard_.record_duplicate_ack(ack);
  }
}

// RFC 8985, section 7.4.2.
void LossRecovery::resolve_probe(const AckEvent& ack, SegmentNumber duplicate) {
  if (scoreboard_.get_first_unacked() <= probe_segment_) return;
  if (is_probe_retransmission_ && duplicate != probe_segment_ && ack.delivered_count > 0) {
    if (scoreboard_.get_first_unacked() == probe_segment_ + 1) return;
    // Later data is acknowledged without a DSACK for the probe, so the probe repaired a loss.
    if (!ecn_.is_reducing()) {
      begin_reduction(ack.now_ns, CongestionSignal::kLoss);
      congestion_.end_reduction();
    }
    spurious_loss_.forbid_undo();
  }
  probe_segment_ = kNoSegment;
}

void LossRecovery::continue_fast_recovery(bool is_echo_early) {
  if (is_recovery_complete()) {
    if (is_echo_early || spurious_loss_.is_proven_by_dsacks()) return undo_reduction();
    phase_ = RecoveryPhase::kOpen;
    reordering_.count_recovery();
    congestion_.end_reduction();
  } else if (is_echo_early) {
    // A delayed segment filled the first hole. Retransmissions in flight may still prove necessary.
    reordering_.record_reordering();
    prefers_new_data_ = scoreboard_.get_resent_count() > 0;
    if (prefers_new_data_) return;
    scoreboard_.unmark_lost();
    undo_reduction();
  }
}

void LossRecovery::continue_timeout_recovery(const AckSample& ack, bool is_echo_early) {
  if (is_echo_early || (ack.acked_count > 0 && spurious_loss_.is_proven_by_dsacks()) ||
      (is_testing_timeout_ && ack.lowest_original < recovery_end_)) {
    scoreboard_.unmark_lost();
    undo_reduction();
  } else if (is_recovery_complete()) {
    phase_ = RecoveryPhase::kOpen;
    reordering_.count_recovery();
  } else if (scoreboard_.get_next_unsent() == recovery_end_) {
    // F-RTO answers the first ACK with new data. If only that is SACKed, the loss was real.
    prefers_new_data_ = is_testing_timeout_ && ack.acked_count > 0;
  } else if (ack.newest_segment >= recovery_end_) {
    is_testing_timeout_ = false;
  }
}

std::int32_t LossRecovery::detect_losses(TimeNs now_ns, bool has_advanced) {
  const std::int32_t prior_lost_count = scoreboard_.get_lost_count();
  const std::int32_t prior_resent_count = scoreboard_.get_resent_count();
  const bool is_open = phase_ == RecoveryPhase::kOpen;
  const bool is_at_threshold = scoreboard_.get_sacked_count() >= kDuplicateThreshold;
  if (scoreboard_.uses_sack()) {
    const TimeNs deadline_ns = scoreboard_.mark_overtaken_lost(
        now_ns, reordering_.get_window_ns(rtt_, !is_open || is_at_threshold));
    if (deadline_ns != kInfiniteTime) set_timer(Timer::kReordering, deadline_ns + kTimerSlackNs);
  } else if (is_open) {
    // Duplicates of the ACK that ended a recovery may stem from its needless retransmissions.
    if (is_at_threshold && scoreboard_.get_first_unacked() > recovery_end_) {
      scoreboard_.mark_first_lost(now_ns);
    }
  } else if (phase_ == RecoveryPhase::kFastRecovery && has_advanced) {
    scoreboard_.mark_first_lost(now_ns);
  }
  // After a timeout, only a lost retransmission is a new sign of congestion.
  if (is_open ? scoreboard_.get_lost_count() > 0
              : phase_ == RecoveryPhase::kTimeoutRecovery &&
                    scoreboard_.get_resent_count() < prior_resent_count) {
    begin_fast_recovery(now_ns);
  }
  return scoreboard_.get_lost_count() - prior_lost_count;
}

void LossRecovery::begin_fast_recovery(TimeNs now_ns) {
  const SegmentNumber ecn_end = std::exchange(ecn_.reduction_end, kNoSegment);
  if (ecn_end == kNoSegment) begin_reduction(now_ns, CongestionSignal::kLoss);
  spurious_loss_.begin_reduction(scoreboard_);
  enter_phase(RecoveryPhase::kFastRecovery);
  // RFC 3168: a window of data with both a mark and a loss gets one reduction.
  if (ecn_end > scoreboard_.get_first_unacked()) recovery_end_ = ecn_end;
  if (timer_ == Timer::kLossProbe) restart_timer(now_ns);
}

[[gnu::noinline]] void LossRecovery::respond_to_ecn(AckEvent& ack) {
  if (ack.has_ece_flag) ecn_.has_confirmed_congestion = true;
  if (phase_ != RecoveryPhase::kOpen) return;
  if (!ecn_.is_reducing()) {
    begin_reduction(ack.now_ns, CongestionSignal::kEcn);
    ecn_.has_confirmed_congestion = true;
    ecn_.reduction_end = scoreboard_.get_next_unsent();
    spurious_loss_.forbid_undo();
  }
  ack.phase = RecoveryPhase::kEcnReduction;
}

void LossRecovery::begin_reduction(TimeNs now_ns, CongestionSignal signal) {
  congestion_.begin_reduction(now_ns, signal);
  ecn_.needs_cwr_flag = true;
  ecn_.has_confirmed_congestion = false;
}

void LossRecovery::enter_phase(RecoveryPhase phase) {
  if (phase_ == RecoveryPhase::kOpen && !scoreboard_.has_unacked_retransmission()) {
    spurious_loss_.clear_timestamp();
  }
  phase_ = phase;
  recovery_end_ = scoreboard_.get_next_unsent();
  probe_segment_ = kNoSegment;
  has_partial_ack_ = false;
}

void LossRecovery::undo_reduction() {
  if (!ecn_.has_confirmed_congestion) congestion_.undo_reduction();
  spurious_loss_.forbid_undo();
  scoreboard_.clear_duplicate_acks();
  phase_ = RecoveryPhase::kOpen;
  recovery_end_ = kNoSegment;
}

void LossRecovery::set_timer(Timer timer, TimeNs time_ns) {
  timer_ = timer;
  timer_ns_ = time_ns;
}

void LossRecovery::restart_timer(TimeNs now_ns) {
  if (scoreboard_.get_outstanding_count() == 0) {
    set_timer(Timer::kRetransmission, kInfiniteTime);
  } else if (can_probe()) {
    set_timer(Timer::kLossProbe, now_ns + std::min(get_probe_delay_ns(), rtt_.get_rto_ns()));
  } else {
    set_timer(Timer::kRetransmission, now_ns + rtt_.get_rto_ns());
  }
}

void LossRecovery::resume_retransmission_timer(TimeNs now_ns) {
  set_timer(Timer::kRetransmission, std::max(get_timeout_ns(), now_ns + kTimerSlackNs));
}

void LossRecovery::update_timer_after_ack(const AckEvent& ack) {
  if (ack.acked_count > 0) {
    // RFC 6582 restarts the timer only once, so that a timeout repairs a window with many losses.
    if (scoreboard_.uses_sack() || phase_ != RecoveryPhase::kFastRecovery || !has_partial_ack_) {
      restart_timer(ack.now_ns);
    }
  } else if (ack.longest_rtt_ns > 0 &&
             ack.now_ns - ack.longest_rtt_ns < scoreboard_.get_first_sent_ns()) {
    // Segments that were sent before the first one's retransmission are still arriving.
    restart_timer(ack.now_ns);
  }
}

void LossRecovery::handle_reordering_timeout(TimeNs now_ns) {
  resume_retransmission_timer(now_ns);
  const RecoveryPhase prior_phase = phase_;
  detect_losses(now_ns, false);
  if (phase_ != prior_phase) {
    congestion_.handle_reordering_timeout(scoreboard_.get_in_flight_count());
  }
}

SegmentNumber LossRecovery::send_probe(TimeNs now_ns, bool has_new_segment) {
  SegmentNumber segment = kNoSegment;
  if (probe_segment_ == kNoSegment) {
    segment = has_new_segment ? scoreboard_.send_new_segment(now_ns)
                              : scoreboard_.resend_last_segment(now_ns);
    probe_segment_ = segment;
    is_probe_retransmission_ = !has_new_segment;
  }
  if (segment == kNoSegment) {
    resume_retransmission_timer(now_ns);
  } else {
    set_timer(Timer::kRetransmission, now_ns + rtt_.get_rto_ns());
  }
  return segment;
}

SegmentNumber LossRecovery::handle_timeout(TimeNs now_ns) {
  const bool is_open = phase_ == RecoveryPhase::kOpen;
  const bool follows_timeout = phase_ == RecoveryPhase::kTimeoutRecovery;
  const bool was_reduced =
      std::exchange(ecn_.reduction_end, kNoSegment) > scoreboard_.get_first_unacked();
  const bool is_new_congestion = (is_open && !was_reduced) || (follows_timeout && has_partial_ack_);
  ecn_.needs_cwr_flag = true;
  if (is_new_congestion) ecn_.has_confirmed_congestion = false;
  // The retransmissions of an unfinished recovery would make F-RTO's evidence ambiguous.
  is_testing_timeout_ =
      scoreboard_.uses_sack() && (is_open || (follows_timeout && !has_partial_ack_));
  enter_phase(RecoveryPhase::kTimeoutRecovery);

  const std::int32_t prior_lost_count = scoreboard_.get_lost_count();
  scoreboard_.mark_lost_at_timeout(now_ns);
  congestion_.handle_timeout(now_ns, scoreboard_.get_in_flight_count(),
                             scoreboard_.get_lost_count() - prior_lost_count, is_new_congestion);
  if (is_new_congestion || was_reduced) spurious_loss_.begin_reduction(scoreboard_);
  rtt_.double_rto();
  restart_timer(now_ns);
  return resend_first_segment(now_ns);
}

SegmentNumber LossRecovery::resend_first_segment(TimeNs now_ns) {
  spurious_loss_.record_retransmission(now_ns);
  return scoreboard_.resend_first_segment(now_ns);
}

}  // namespace orbitwarp
