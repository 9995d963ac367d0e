#pragma once

#include <variant>

#include "base/prefetch.h"
#include "engine/host/congestion/bbr.h"
#include "engine/host/congestion/new_reno.h"
#include "engine/host/congestion/scheme_control.h"
#include "engine/host/tcp/loss_recovery.h"
#include "engine/host/tcp/pooled_state.h"
#include "engine/host/tcp/tcp_output.h"
#include "model/scenario/scenario.h"
#include "orbitwarp/cubic.h"

namespace orbitwarp {

/// The sending side of one connection, from its SYN until its last segment is acknowledged: the
/// handshake, the application's data, the receive window and pacing. With a small window, all of
/// its state is in this one object.
///
/// In a table with an application it is one half of a TcpConnection, and starts without data.
class TcpTransfer : public PooledState {
 public:
  /// `index` numbers the transfers of `flow`. Call `send_first_syn` or restore a state next.
  TcpTransfer(const Scenario& scenario, FlowId flow, std::uint32_t index);

  TimeNs get_timer_ns() const {
    return std::min(recovery_.get_timer_ns(), awaits_pacing_ ? next_send_ns_ : kInfiniteTime);
  }
  bool is_finished() const { return get_scoreboard().get_first_unacked() == segment_count_; }

  // Prefetching, in the order of its stages.
  /// Starts loading what a predicted ACK reads of `transfer`, which may be null.
  static void prefetch_hot_state(const TcpTransfer* transfer) {
    prefetch_lines<0, kHotLineCount>(transfer);
  }
  std::array<const void*, 3> list_next_entries() const {
    return get_scoreboard().list_next_entries();
  }
  /// True if the next ACK will probably read the rest of this object.
  bool needs_cold_state() const { return !recovery_.is_loss_free(); }
  void prefetch_cold_state() const {
    prefetch_lines<kHotLineCount, (sizeof *this - 1) / kCacheLineBytes + 1>(this);
  }
  bool has_separate_algorithm() const { return algorithm_.index() >= kFirstSeparateIndex; }
  /// These two require has_separate_algorithm.
  void prefetch_algorithm() const {
    if (const auto* control = std::get_if<SchemeControl>(&algorithm_))
      return control->prefetch_algorithm();
    prefetch_lines<0, (sizeof(Bbr) - 1) / kCacheLineBytes + 1>(&congestion_);
  }
  void prefetch_algorithm_entries() const {
    if (const auto* bbr = std::get_if<std::unique_ptr<Bbr>>(&algorithm_))
      (*bbr)->prefetch_entries();
  }

  TimeNs get_started_ns() const { return started_ns_; }
  TimeNs get_smoothed_rtt_ns() const { return recovery_.get_rtt().get_smoothed_rtt_ns(); }
  std::uint64_t get_window_bytes() const {
    return std::int64_t{congestion_.get_window()} * segment_bytes_;
  }
  std::uint64_t get_acked_bytes() const {
    return std::min(get_scoreboard().get_first_unacked() * segment_bytes_, size_bytes_);
  }
  /// A row of the table `tcp`, with `other_bytes` added to the acknowledged ones.
  TcpSampleRecord make_sample(FlowId flow, TimeNs now_ns, std::int64_t other_bytes) const {
    return {flow, now_ns, get_window_bytes(), get_smoothed_rtt_ns(),
            get_acked_bytes() + other_bytes};
  }
  /// Counts data segments and SYNs.
  std::uint64_t get_retransmission_count() const { return retransmission_count_; }

  void send_first_syn(TimeNs now_ns, TcpOutput& output);
  void expire_timer(TimeNs now_ns, TcpOutput& output);
  /// Ignores the packets of other transfers.
  void receive_packet(const TcpCall& call, const TcpPacket& packet, TcpOutput& output);
  void receive_notice(const HandoverNotice& notice, TcpOutput& output);

  // For TcpConnection.
  bool is_established() const { return is_established_; }
  SegmentRange get_outstanding() const {
    return {get_scoreboard().get_first_unacked(), get_scoreboard().get_next_unsent()};
  }
  SegmentNumber get_segment_count() const { return segment_count_; }
  /// Replaces send_first_syn at the end that answers the SYN.
  void accept_syn(TimeNs now_ns, const TcpHeader& syn) {
    if (started_ns_ == 0) started_ns_ = now_ns;
    uses_ecn_ = syn.is_ecn_setup();
  }
  /// Adds `count` full segments to the data, and sends what the windows permit.
  void append_segments(TimeNs now_ns, std::int64_t count, TcpOutput& output);
  /// See LossRecovery.
  void permit_slow_start(std::int32_t max_window) { recovery_.permit_slow_start(max_window); }
  /// Requires is_finished.
  void begin_idle_period();
  /// Precedes append_segments if is_finished. `idle_ns` is the time since the last transmission.
  void end_idle_period(TimeNs now_ns, TimeNs idle_ns, bool restarts_slow_start);

  void serialize_state(TcpStateArchive& archive);

 private:
  /// BBR is three times as large as the others.
  using Algorithm = std::variant<NewReno, Cubic, std::unique_ptr<Bbr>, SchemeControl>;
  /// From this alternative on, an algorithm has an allocation of its own.
  static constexpr std::size_t kFirstSeparateIndex = 2;
  /// The cache lines that hold the members up to the scoreboard's inline entries.
  static constexpr std::size_t kHotLineCount = 7;

  CongestionControl& emplace_algorithm(const Scenario& scenario, FlowId flow, std::uint32_t index);

  /// Calls `function` with the algorithm, as its own type.
  void visit_algorithm(const auto& function);

  const Scoreboard& get_scoreboard() const { return recovery_.get_scoreboard(); }
  bool has_unsent_data() const { return get_scoreboard().get_next_unsent() < segment_count_; }
  bool has_new_segment() const {
    return has_unsent_data() && get_scoreboard().get_outstanding_count() < receive_window_segments_;
  }

  void apply_stop_time(TimeNs now_ns);
  void finish_handshake(TimeNs now_ns, const TcpPacket& packet);
  void send_syn(TimeNs now_ns, TcpOutput& output);
  void send_permitted_segments(TimeNs now_ns, TcpOutput& output);
  /// Sends the segment that `take_segment()` returns. Returns false if that is kNoSegment.
  template <typename TakeSegment>
  bool send_segment(TimeNs now_ns, TcpOutput& output, TakeSegment take_segment);

  Algorithm algorithm_;
  CongestionControl& congestion_;

  // Constants from the scenario.
  std::int64_t size_bytes_ = 0;
  /// When a transfer of unlimited size runs out of data.
  TimeNs stop_ns_ = kInfiniteTime;
  std::int32_t receive_window_segments_ = 0;
  std::uint16_t segment_bytes_ = 0;
  /// The low bits of the transfer's index.
  std::uint16_t id_;

  std::int64_t segment_count_ = 0;
  /// The earliest time at which pacing permits a segment.
  TimeNs next_send_ns_ = 0;
  bool is_established_ = false;
  bool awaits_pacing_ = false;
  /// It reports a lack of data when more is appended, and not with each ACK.
  bool is_persistent_ = false;
  /// The table's key `ecn`, and whether the handshake has negotiated it.
  bool requests_ecn_ = false;
  bool uses_ecn_ = false;
  LossRecovery recovery_;
  // Only rare calls use these two.
  TimeNs started_ns_ = 0;
  std::uint64_t retransmission_count_ = 0;
};

}  // namespace orbitwarp
