// What a TCP sender reports to its congestion control. See congestion.h. Windows and counts are in
// segments, which are numbered from 0 in each connection.
#pragma once

#include <cstdint>
#include <limits>

#include "orbitwarp/types.h"

namespace orbitwarp {

using SegmentNumber = std::int64_t;

/// Returned in place of a segment. A std::optional costs a store-forwarding stall per call.
inline constexpr SegmentNumber kNoSegment = -1;
inline constexpr std::int32_t kInitialWindow = 10;
/// The largest number of unacknowledged segments.
inline constexpr std::int32_t kMaxWindowSegments = (1 << 20) - 1;

/// The segments in [begin, end).
struct SegmentRange {
  SegmentNumber begin = 0;
  SegmentNumber end = 0;
};

/// Linux's `tcp_ca_state`.
enum class RecoveryPhase : std::uint8_t {
  kOpen,
  kFastRecovery,
  kTimeoutRecovery,
  /// The round trip after an ACK with the flag ECE, unless a loss is being repaired.
  kEcnReduction,
};

enum class CongestionSignal : std::uint8_t { kLoss, kEcn };

/// What one ACK reported.
struct AckSample {
  /// The advance of the cumulative acknowledgment.
  std::int32_t acked_count = 0;
  /// The arrivals reported for the first time: cumulatively, selectively or as a duplicate.
  std::int32_t delivered_count = 0;
  /// The most recently sent of the newly delivered segments, unless its ACK is ambiguous.
  SegmentNumber newest_segment = kNoSegment;
  TimeNs newest_sent_ns = -1;
  /// The next three describe the newly delivered segments that were sent only once.
  SegmentNumber lowest_original = std::numeric_limits<SegmentNumber>::max();
  /// 0 if there is no valid sample.
  TimeNs shortest_rtt_ns = 0;
  TimeNs longest_rtt_ns = 0;
  /// A segment arrived after a higher one, and no retransmission explains that.
  bool shows_reordering = false;
};

/// An ACK, with the state of its connection after loss recovery has processed it.
struct AckEvent : AckSample {
  TimeNs now_ns = 0;
  /// From the first unacknowledged segment to the next unsent one.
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
  /// Always true on an application's connection. See CongestionControl::handle_application_limit.
  bool has_unsent_data = true;
  /// The receiver sets the flag ECE on every ACK from a marked segment until the sender's reduction
  /// reaches it (RFC 3168).
  bool has_ece_flag = false;

  bool is_reducing() const {
    return phase == RecoveryPhase::kFastRecovery || phase == RecoveryPhase::kEcnReduction;
  }
};

/// The conditions of a segment's latest transmission.
struct FlightSample {
  /// When it was sent, including itself.
  std::int32_t in_flight_count = 0;
  /// The segments that have been marked as lost since then.
  std::int32_t lost_count = 0;
  /// The sender lacked data, so a delivery rate may understate the bandwidth.
  bool is_application_limited = false;
};

/// The delivery rate during the flight of AckSample::newest_segment, as in Linux's `rate_sample`.
/// If that is kNoSegment, all members have their defaults.
struct RateSample : FlightSample {
  /// CongestionConnection::get_total_delivered_count when the segment was sent.
  std::int64_t prior_delivered_count = -1;
  /// Since then.
  std::int32_t delivered_count = 0;
  /// 0 if the sample spans less than the least RTT.
  double segments_per_s = 0;
};

/// A segment that has just been marked as lost. `lost_count` includes it.
struct LossSample : FlightSample {
  TimeNs now_ns = 0;
  SegmentNumber segment = 0;
};

/// Announces that a terminal at either end of the connection will change its satellite, or that its
/// link will be interrupted by `terminals.interruption = "every_epoch"`.
struct HandoverNotice {
  TimeNs now_ns = 0;
  /// The next epoch boundary.
  TimeNs handover_ns = 0;
  /// Which ends it affects. At least one is true.
  bool affects_sender = false;
  bool affects_receiver = false;
};

/// What an algorithm asks of the simulator.
struct CongestionProfile {
  /// Enables handle_rate_sample and handle_lost_segment. It takes 32 bytes per outstanding segment.
  bool needs_rate_samples = false;
  /// If positive, handle_handover is called this long before a handover, or at the start of the
  /// preceding epoch if that is later. The handover schemes then run twice for each epoch.
  TimeNs handover_lead_ns = 0;
  /// Serves only the estimates of `check` and the first placement: false if the algorithm, like
  /// BBR, keeps queues short and tolerates random loss.
  bool is_loss_based = true;
};

}  // namespace orbitwarp
