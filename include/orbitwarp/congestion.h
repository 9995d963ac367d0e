// Congestion control: the algorithm that the key `congestion_control` of a `[[traffic]]` table
// selects. The simulator detects and repairs losses. The algorithm sets the window and the pacing.
#pragma once

#include <memory>

#include "orbitwarp/congestion_events.h"
#include "orbitwarp/scheme.h"

namespace orbitwarp {

/// The sending side of one connection. It outlives its CongestionControl, which may keep it.
class CongestionConnection {
 public:
  virtual FlowId get_flow() const = 0;
  /// True for the connection of an application, which can be idle.
  virtual bool is_persistent() const = 0;
  virtual bool uses_sack() const = 0;
  /// The payload of a full segment.
  virtual std::int32_t get_segment_bytes() const = 0;
  /// Depends only on the seed, the flow, the index of the transfer and `index`.
  virtual RandomStream create_random_stream(std::uint32_t index) const = 0;

  // The remaining functions are valid from finish_handshake on, and not in declare_state.
  virtual TimeNs get_smoothed_rtt_ns() const = 0;
  /// The least RTT of the last 150 to 300 s.
  virtual TimeNs get_min_rtt_ns() const = 0;
  virtual std::int32_t get_in_flight_count() const = 0;
  /// The sum of AckSample::delivered_count, including the current ACK.
  virtual std::int64_t get_total_delivered_count() const = 0;

  /// 0, the initial value, means no pacing.
  virtual double get_pacing_rate() const = 0;
  /// Applies to the pause after the next segment. `segments_per_s` must be finite and at least 0.
  virtual void set_pacing_rate(double segments_per_s) = 0;
  /// Marks the rate samples of all segments that are sent until the current flight is delivered.
  virtual void mark_application_limited() = 0;

 protected:
  ~CongestionConnection() = default;
};

/// Decides how much one connection may have in flight, and how fast it sends. It may read its
/// CongestionScheme, and may change only its own members and its connection. The comments name the
/// counterparts in Linux's `tcp_congestion_ops`.
class CongestionControl {
 public:
  virtual ~CongestionControl() = default;

  std::int32_t get_window() const { return window_; }
  void set_window(std::int32_t window) { window_ = window; }

  /// The first call (`init`). `window` is kInitialWindow, or 1 after two lost SYNs.
  virtual void finish_handshake(TimeNs /*now_ns*/, TimeNs /*rtt_ns*/, std::int32_t window) {
    window_ = window;
  }
  /// Called for every data segment. Returns the earliest time at which the next one may be sent.
  /// The pacing rate can delay it further.
  virtual TimeNs handle_transmission(TimeNs now_ns, SegmentNumber /*segment*/) { return now_ns; }
  /// Called for every ACK, after the calls on losses and reductions that it causes (`pkts_acked`,
  /// `cong_avoid`).
  virtual void handle_ack(const AckEvent& /*ack*/) {}

  /// Begins RecoveryPhase::kFastRecovery or kEcnReduction (`ssthresh`). It is not called during
  /// either, so a loss during kEcnReduction changes only AckEvent::phase.
  virtual void begin_reduction(TimeNs now_ns, CongestionSignal signal) = 0;
  /// Follows begin_reduction in place of handle_ack if a timer detected the loss.
  virtual void handle_reordering_timeout(std::int32_t /*in_flight_count*/) {}
  /// The window of begin_reduction is acknowledged, and the reduction was not spurious.
  virtual void end_reduction() {}
  /// The retransmission timer has expired, and has marked `lost_count` segments.
  /// `is_new_congestion` is false if the window was already reduced for this loss.
  virtual void handle_timeout(TimeNs now_ns, std::int32_t in_flight_count, std::int32_t lost_count,
                              bool is_new_congestion) = 0;
  /// The latest reduction or timeout was spurious (`undo_cwnd`).
  virtual void undo_reduction() {}

  // These two require CongestionProfile::needs_rate_samples.
  /// Follows each handle_ack (`cong_control`).
  virtual void handle_rate_sample(const AckEvent& /*ack*/, const RateSample& /*sample*/) {}
  /// Precedes the begin_reduction or handle_timeout that the loss causes. A loss that a tail loss
  /// probe has repaired gets only begin_reduction and end_reduction.
  virtual void handle_lost_segment(const LossSample& /*loss*/) {}

  /// Requires CongestionProfile::handover_lead_ns. A connection that finishes its handshake after
  /// the time of the notice does not get it.
  virtual void handle_handover(const HandoverNotice& /*notice*/) {}

  // These three are called only on the connection of an application.
  /// In slow start, AckEvent::is_window_limited is true below twice the data in flight.
  virtual bool is_in_slow_start() const { return false; }
  /// Precedes the first transmission after all data was acknowledged. The previous one was
  /// `idle_ns` ago. Unless `timeout_count` is 0, that is as many retransmission timeouts, and the
  /// window should decay (`cwnd_event`).
  virtual void end_idle_period(TimeNs /*now_ns*/, TimeNs /*idle_ns*/,
                               std::int64_t /*timeout_count*/) {}
  /// The application adds data after it had left the window unused.
  virtual void handle_application_limit(std::int32_t /*in_flight_count*/) {}

  /// Lists every member that changes, as in `archive(threshold_, count_)`. The window and the
  /// pacing rate need not be listed. The engine restores them into a new object after a restart,
  /// and whenever the site moves to another process.
  virtual void declare_state(StateArchive& /*archive*/) {}

 protected:
  /// In segments, and at least 1 after each call. More than kMaxWindowSegments has no effect.
  std::int32_t window_ = kInitialWindow;
};

/// One instance serves all connections of a traffic table, and outlives them.
class CongestionScheme : public Scheme {
 public:
  static constexpr SchemeKind kKind = SchemeKind::kCongestion;

  virtual CongestionProfile get_profile() const { return {}; }
  /// Called for each transfer, and for each direction of an application's connection.
  virtual std::unique_ptr<CongestionControl> create_control(
      CongestionConnection& connection) const = 0;
};

}  // namespace orbitwarp
