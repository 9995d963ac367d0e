#pragma once

#include <algorithm>

#include "engine/host/tcp/state_archive.h"
#include "engine/host/tcp/tcp_header.h"

namespace orbitwarp {

/// What the connection knows about a segment that arrives in order.
enum class AckUrgency : std::uint8_t {
  kNormal,
  /// The sender has no more data.
  kImmediate,
  /// A reply will probably carry the ACK, so the quick mode does not apply.
  kAwaitsReply,
};

/// Decides when the receiver of one connection acknowledges, by the rules of Linux. Each `record_`
/// method returns true if an ACK is due at once, and otherwise sets the timer.
class AckPolicy {
 public:
  TimeNs get_timer_ns() const { return timer_ns_; }
  bool has_delayed_ack() const { return (timer_ns_ != kInfiniteTime) & !has_compressed_acks(); }
  bool has_compressed_acks() const { return state_.compressed_count > 0; }

  TimeNs get_timeout_ns() const { return state_.timeout_ms * kMillisecond; }

  /// Called for each SYN-ACK. The time from the last one to the first segment is the RTT.
  void start_rtt_measurement(TimeNs now_ns) {
    if (state_.timeout_ms == 0) state_.last_arrival_ms = to_timestamp_ms(now_ns);
  }

  /// Called for each segment that advances the cumulative ACK, before the next two methods.
  void update_timeout(TimeNs now_ns) {
    const std::uint32_t now_ms = to_timestamp_ms(now_ns);
    const std::uint32_t gap_ms = (now_ms - state_.last_arrival_ms) % (1U << kClockBits);
    state_.last_arrival_ms = now_ms;
    if (state_.timeout_ms == 0) {
      state_.rtt_ms = std::clamp<std::uint32_t>(gap_ms, 1, UINT16_MAX);
      enter_quick_mode();
    } else if (gap_ms < state_.timeout_ms) {
      state_.timeout_ms =
          std::min(state_.timeout_ms / 2 + std::max(gap_ms, kMinTimeoutMs / 2), kMaxTimeoutMs);
    } else if (gap_ms > get_rto_ms()) {
      state_.quick_count = kQuickAckCount;
    }
  }

  /// A segment that arrives in order while there is no gap.
  bool record_in_order_segment(TimeNs now_ns, bool awaits_reply = false) {
    if ((state_.quick_count > 0 && !awaits_reply) || timer_ns_ != kInfiniteTime) return true;
    const std::uint32_t limit_ms = std::max(get_rtt_ms(), kMinTimeoutMs);
    timer_ns_ = now_ns + std::min<std::uint32_t>(state_.timeout_ms, limit_ms) * kMillisecond;
    return false;
  }

  /// A new segment after which a gap remains, on a connection with SACK.
  bool record_segment_with_gap(TimeNs now_ns) {
    if (state_.quick_count > 0 || state_.compressed_count >= kMaxCompressedAcks) return true;
    if (state_.duplicate_count < kUncompressedDuplicateAcks) {
      ++state_.duplicate_count;
      return true;
    }
    if (state_.compressed_count++ == 0)
      timer_ns_ = now_ns + std::min(get_rtt_ms() * kMillisecond / 20, kMillisecond);
    return false;
  }

  /// True from a marked segment until one with the flag CWR.
  bool echoes_congestion() const { return state_.echoes_congestion; }
  void record_congestion_mark() {
    if (!echoes_congestion()) request_quick_acks(kMarkAckCount);
    state_.echoes_congestion = 1;
  }
  /// The sender's window may be one segment, so the ACK is not delayed.
  void record_cwr_flag() {
    state_.echoes_congestion = 0;
    request_quick_acks(1);
  }

  void reset_duplicate_count() { state_.duplicate_count = 0; }

  void enter_quick_mode() {
    state_.quick_count = kQuickAckCount;
    state_.timeout_ms = kMinTimeoutMs;
  }

  /// The caller then sends an ACK.
  void expire_timer() {
    if (!has_compressed_acks()) state_.timeout_ms = std::min(2U * state_.timeout_ms, kMaxTimeoutMs);
  }

  void reset_timeout() { state_.timeout_ms = kMinTimeoutMs; }

  void handle_sent_ack() {
    timer_ns_ = kInfiniteTime;
    state_.compressed_count = 0;
    if (state_.quick_count == 1) state_.timeout_ms = kMinTimeoutMs;
    if (state_.quick_count > 0) --state_.quick_count;
  }

  void serialize_state(TcpStateArchive& archive) { archive(timer_ns_, state_); }

 private:
  static constexpr std::uint32_t kMinTimeoutMs = 40;
  static constexpr std::uint32_t kMaxTimeoutMs = 200;
  static constexpr std::uint32_t kMinRtoMarginMs = 200;
  static constexpr std::uint32_t kQuickAckCount = 16;
  static constexpr std::uint32_t kMarkAckCount = 2;
  static constexpr std::uint32_t kUncompressedDuplicateAcks = 3;
  static constexpr std::uint32_t kMaxCompressedAcks = 44;
  static constexpr unsigned kClockBits = 24;

  struct State {
    /// The low bits of a timestamp.
    std::uint32_t last_arrival_ms : kClockBits = 0;
    /// Of a delayed ACK. 0 before the first segment.
    std::uint32_t timeout_ms : 8 = 0;
    std::uint32_t rtt_ms : 16 = 1;
    /// The segments after a gap that await one common ACK.
    std::uint32_t compressed_count : 7 = 0;
    std::uint32_t echoes_congestion : 1 = 0;
    /// The remaining ACKs that are sent without delay.
    std::uint32_t quick_count : 6 = 0;
    /// The ACKs with SACK blocks that were sent at once for the current gap.
    std::uint32_t duplicate_count : 2 = 0;
  };

  void request_quick_acks(std::uint32_t count) {
    state_.quick_count = std::max<std::uint32_t>(state_.quick_count, count);
  }
  std::uint32_t get_rtt_ms() const { return state_.rtt_ms; }
  /// RFC 6298, after one sample.
  std::uint32_t get_rto_ms() const {
    return get_rtt_ms() + std::max(2 * get_rtt_ms(), kMinRtoMarginMs);
  }

  TimeNs timer_ns_ = kInfiniteTime;
  State state_;
};

}  // namespace orbitwarp
