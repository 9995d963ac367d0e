#pragma once

#include <utility>

#include "engine/host/tcp/ecn_response.h"
#include "engine/host/tcp/reordering_window.h"
#include "engine/host/tcp/rtt_estimator.h"
#include "engine/host/tcp/scoreboard.h"
#include "engine/host/tcp/spurious_loss_detector.h"
#include "engine/host/tcp/tcp_output.h"
#include "orbitwarp/congestion.h"

namespace orbitwarp {

/// Decides which segments of a connection are lost and which to send next, and tells congestion
/// control when to reduce its window and when to undo that. With SACK it uses RACK-TLP (RFC 8985)
/// as Linux does, and without SACK RFC 6582. The flag ECE reduces the window too.
class LossRecovery {
 public:
  struct AckResult {
    SegmentNumber segment = kNoSegment;
    /// The sample that the ACK gave, or 0.
    TimeNs rtt_ns = 0;
  };

  LossRecovery(bool uses_sack, TimeNs min_rto_ns, CongestionControl& congestion)
      : congestion_(congestion), rtt_(min_rto_ns), scoreboard_(uses_sack) {}

  const Scoreboard& get_scoreboard() const { return scoreboard_; }
  const RttEstimator& get_rtt() const { return rtt_; }
  TimeNs get_timer_ns() const { return timer_ns_; }
  /// True if handle_ack would predict an ACK.
  bool is_loss_free() const { return is_loss_free_; }

  /// Starts the timer, which the caller handles during the handshake.
  void record_syn(TimeNs now_ns, bool is_retransmission);
  void finish_handshake(TimeNs now_ns, TimeNs rtt_ns);

  // `has_new_segment` means that there is unsent data and that the receive window permits it. The
  // caller must send each returned segment other than kNoSegment at once.

  /// `has_unsent_data` is passed on to congestion control.
  ///
  /// *Header prediction*: most ACKs advance, have no blocks and find a connection without loss. For
  /// those, the steps that could have no effect are skipped, if `call` allows it.
  AckResult handle_ack(const TcpCall& call, const TcpPacket& packet, bool has_unsent_data);
  SegmentNumber expire_timer(TimeNs now_ns, bool has_new_segment);
  /// Requires that the congestion window has room.
  SegmentNumber take_next_segment(TimeNs now_ns, bool has_new_segment);
  /// Returns false, and records that the window limits the connection, if the window is full.
  bool check_window();
  /// Lets the next ACK grow a window that was not full, if it is in slow start and below
  /// `max_window`.
  void permit_slow_start(std::int32_t max_window) {
    const SegmentNumber first = scoreboard_.get_first_unacked();
    if (first >= window_limited_end_ && congestion_.get_window() < max_window &&
        congestion_.is_in_slow_start())
      window_limited_end_ = first + 1;
  }
  /// Requires that no segment is outstanding.
  void release_memory() { scoreboard_.release_memory(); }
  void set_loss_observer(LossObserver& observer) { scoreboard_.set_loss_observer(observer); }
  /// True once after each reduction of the window.
  bool take_cwr_flag() { return std::exchange(ecn_.needs_cwr_flag, false); }

  /// `has_ecn_state` must be true for a connection that uses ECN.
  void serialize_state(TcpStateArchive& archive, bool has_ecn_state);

 private:
  /// One timer runs at a time.
  enum class Timer : std::uint8_t { kRetransmission, kLossProbe, kReordering };

  bool is_recovery_complete() const { return scoreboard_.get_first_unacked() >= recovery_end_; }
  /// The RTO, counted from the latest transmission of the first unacknowledged segment.
  TimeNs get_timeout_ns() const { return scoreboard_.get_first_sent_ns() + rtt_.get_rto_ns(); }
  bool can_probe() const;
  TimeNs get_probe_delay_ns() const;

  void update_loss_free_flag();
  // `is_predicted` is a constant in each caller, so each gets its own code from the one source.
  AckResult process_ack(TimeNs now_ns, const TcpPacket& packet, bool has_unsent_data,
                        bool is_predicted);
  AckResult process_general_ack(TimeNs now_ns, const TcpPacket& packet, bool has_unsent_data);
  AckEvent record_ack(TimeNs now_ns, const TcpHeader& header, std::int32_t echo_ms,
                      bool is_predicted);
  AckSample record_general_ack(TimeNs now_ns, const TcpHeader& header, std::int32_t echo_ms);
  /// Ends a probe or a recovery, or undoes its reduction, if `ack` calls for it.
  void continue_recovery(const AckEvent& ack, SegmentNumber duplicate, std::int32_t echo_ms);
  void update_rtt(AckEvent& ack, std::int32_t echo_ms);
  void count_duplicate_acks(AckSample& ack);
  void resolve_probe(const AckEvent& ack, SegmentNumber duplicate);
  void continue_fast_recovery(bool is_echo_early);
  void continue_timeout_recovery(const AckSample& ack, bool is_echo_early);
  /// Marks losses and begins fast recovery if they call for it. Returns the number of new losses.
  std::int32_t detect_losses(TimeNs now_ns, bool has_advanced);
  void begin_fast_recovery(TimeNs now_ns);
  /// Begins or ends the reduction for the flag ECE, after the ACK's losses have been handled.
  void respond_to_ecn(AckEvent& ack);
  void begin_reduction(TimeNs now_ns, CongestionSignal signal);
  void enter_phase(RecoveryPhase phase);
  void undo_reduction();

  void set_timer(Timer timer, TimeNs time_ns);
  void restart_timer(TimeNs now_ns);
  /// Replaces another timer by the retransmission timer, without restarting that.
  void resume_retransmission_timer(TimeNs now_ns);
  void update_timer_after_ack(const AckEvent& ack);
  void handle_reordering_timeout(TimeNs now_ns);
  SegmentNumber send_probe(TimeNs now_ns, bool has_new_segment);
  SegmentNumber handle_timeout(TimeNs now_ns);
  SegmentNumber resend_first_segment(TimeNs now_ns);

  CongestionControl& congestion_;
  TimeNs timer_ns_ = kInfiniteTime;
  /// The next unsent segment when the congestion window was last full.
  SegmentNumber window_limited_end_ = 0;
  Timer timer_ = Timer::kRetransmission;
  RecoveryPhase phase_ = RecoveryPhase::kOpen;
  bool is_probe_retransmission_ = false;
  /// The cumulative acknowledgment has advanced since the latest recovery began.
  bool has_partial_ack_ = false;
  /// F-RTO (RFC 5682) may still find that the latest timeout was spurious.
  bool is_testing_timeout_ = false;
  /// The latest ACK casts doubt on the marked losses, so new data goes before retransmissions.
  bool prefers_new_data_ = false;
  /// Caches a condition on the other members. It is not saved, and false is always correct.
  bool is_loss_free_ = false;
  RttEstimator rtt_;
  ReorderingWindow reordering_;
  Scoreboard scoreboard_;
  // A predicted ACK reads none of the following members.
  SpuriousLossDetector spurious_loss_;
  /// The next unsent segment when the latest recovery began.
  SegmentNumber recovery_end_ = kNoSegment;
  /// The tail loss probe whose outcome is not known yet.
  SegmentNumber probe_segment_ = kNoSegment;
  EcnResponse ecn_;
};

}  // namespace orbitwarp
