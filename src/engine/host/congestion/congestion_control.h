// The interface between loss recovery and the congestion control algorithms. Windows and counts are
// in segments.
#pragma once

#include "engine/host/tcp/scoreboard.h"

namespace orbitwarp {

inline constexpr std::int32_t kInitialWindow = 10;

enum class RecoveryPhase : std::uint8_t { kOpen, kFastRecovery, kTimeoutRecovery };

/// An ACK, with the state of its connection after loss recovery has processed it.
struct AckEvent : AckSample {
  TimeNs now_ns = 0;
  SegmentRange outstanding{};
  /// Newly marked as lost.
  std::int32_t lost_count = 0;
  /// Before and after the ACK.
  std::int32_t prior_in_flight_count = 0;
  std::int32_t in_flight_count = 0;
  RecoveryPhase phase = RecoveryPhase::kOpen;
  /// The window was full within the last round trip.
  bool is_window_limited = true;
  bool has_seen_reordering = false;
  bool has_unsent_data = true;
};

/// Decides how much one connection may have in flight, and how fast it sends.
class CongestionControl {
 public:
  virtual ~CongestionControl() = default;

  /// At least 1.
  std::int32_t get_window() const { return window_; }

  virtual void finish_handshake(TimeNs /*now_ns*/, TimeNs /*rtt_ns*/, std::int32_t window) {
    window_ = window;
  }
  /// Called for every data segment. Returns the earliest time at which the next one may be sent.
  virtual TimeNs handle_transmission(TimeNs now_ns, SegmentNumber segment) = 0;
  /// Called for every ACK, after any of the calls below that it causes.
  virtual void handle_ack(const AckEvent& ack) = 0;

  virtual void begin_fast_recovery() = 0;
  /// Follows begin_fast_recovery in place of handle_ack if a timer detected the loss.
  virtual void handle_reordering_timeout(std::int32_t /*in_flight_count*/) {}
  /// The loss is repaired, and was real.
  virtual void end_fast_recovery() {}
  /// `is_new_congestion` is false if the window was already reduced for this loss.
  virtual void handle_timeout(TimeNs now_ns, std::int32_t in_flight_count, std::int32_t lost_count,
                              bool is_new_congestion) = 0;
  /// The latest fast recovery or timeout was spurious.
  virtual void undo_reduction() = 0;

  virtual bool is_in_slow_start() const { return false; }
  /// Precedes the first transmission after all data was acknowledged. The previous one was
  /// `idle_ns` ago. Unless `timeout_count` is 0, that is as many retransmission timeouts, and the
  /// window decays.
  virtual void end_idle_period(TimeNs now_ns, TimeNs idle_ns, std::int64_t timeout_count) = 0;
  /// The application adds data after it had left the window unused.
  virtual void handle_application_limit(std::int32_t /*in_flight_count*/) {}
  /// Frees the per-segment state while no segment is outstanding.
  virtual void release_memory() {}

  /// Starts loading the per-segment state that the next calls will probably use.
  virtual void prefetch_entries() const {}
  virtual void serialize_state(TcpStateArchive& archive) = 0;

 protected:
  std::int32_t window_ = kInitialWindow;
};

}  // namespace orbitwarp
