#pragma once

#include <variant>

#include "base/prefetch.h"
#include "engine/host/congestion/bbr.h"
#include "engine/host/congestion/cubic.h"
#include "engine/host/congestion/new_reno.h"
#include "engine/host/tcp/loss_recovery.h"
#include "engine/host/tcp/pooled_state.h"
#include "engine/host/tcp/tcp_output.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

/// The result of a predicted call: consecutive new segments.
struct SegmentBurst {
  /// That of the first segment, with kind kData.
  std::uint64_t header_word;
  TimeNs rtt_ns;
  TimeNs timer_ns;
  std::uint32_t count;
  std::uint16_t payload_bytes;
  /// Not 0 if the last segment ends the transfer.
  std::uint16_t last_payload_bytes;
};

/// The sending side of one connection, from its SYN until its last segment is acknowledged: the
/// handshake, the application's data, the receive window and pacing. With a small window, all of
/// its state is in this one object.
class TcpTransfer : public PooledState {
 public:
  /// `index` numbers the transfers of `flow`. Call `send_first_syn` or restore a state next.
  TcpTransfer(const Scenario& scenario, FlowId flow, std::uint32_t index);

  TimeNs get_timer_ns() const {
    return std::min(recovery_.get_timer_ns(), awaits_pacing_ ? next_send_ns_ : kInfiniteTime);
  }
  bool is_finished() const { return get_scoreboard().get_first_unacked() == segment_count_; }

  const void* get_expected_entry() const { return get_scoreboard().get_expected_entry(); }
  /// The leading cache lines, which hold all that a predicted call reads.
  static constexpr std::size_t kHotLineCount = 7;
  const CongestionControl& get_congestion() const { return congestion_; }
  /// Null for the other algorithms.
  const Bbr* get_bbr() const {
    return algorithm_.index() == 2 ? static_cast<const Bbr*>(&congestion_) : nullptr;
  }
  std::array<const void*, 3> list_next_entries() const {
    return {get_expected_entry(), get_scoreboard().get_later_entry(),
            get_scoreboard().get_next_entry()};
  }
  TimeNs get_started_ns() const { return started_ns_; }
  TimeNs get_smoothed_rtt_ns() const { return recovery_.get_rtt().get_smoothed_rtt_ns(); }
  std::uint64_t get_window_bytes() const {
    return std::int64_t{congestion_.get_window()} * segment_bytes_;
  }
  std::uint64_t get_acked_bytes() const {
    return std::min(get_scoreboard().get_first_unacked() * segment_bytes_, size_bytes_);
  }
  /// Counts data segments and SYNs.
  std::uint64_t get_retransmission_count() const { return retransmission_count_; }

  void send_first_syn(TimeNs now_ns, TcpOutput& output);
  void expire_timer(TimeNs now_ns, TcpOutput& output);
  /// Ignores the packets of other transfers.
  void receive_packet(TimeNs now_ns, const TcpPacket& packet, TcpOutput& output);

  void serialize_state(TcpStateArchive& archive);

  /// Header prediction. The next two require it, and keep it true.
  bool is_loss_free() const {
    return is_established_ && stop_ns_ == kInfiniteTime && algorithm_.index() != 0 &&
           recovery_.is_loss_free();
  }
  // Both return false, having changed nothing, for a case that needs the general rules.
  /// `header_word` starts the header of an ACK without blocks.
  bool try_receive_ack(TimeNs now_ns, std::uint64_t header_word, SegmentBurst& burst);
  /// Requires `now_ns == get_timer_ns()`.
  bool try_expire_pacing_timer(TimeNs now_ns, SegmentBurst& burst);

 private:
  /// BBR is three times as large as the others, so it is a separate allocation.
  using Algorithm = std::variant<NewReno, Cubic, std::unique_ptr<Bbr>>;

  CongestionControl& emplace_algorithm(const Scenario& scenario, FlowId flow, std::uint32_t index);

  const Scoreboard& get_scoreboard() const { return recovery_.get_scoreboard(); }
  bool has_unsent_data() const { return get_scoreboard().get_next_unsent() < segment_count_; }
  bool has_new_segment() const {
    return has_unsent_data() && get_scoreboard().get_outstanding_count() < receive_window_segments_;
  }

  bool receive_predicted_ack(TimeNs now_ns, std::uint64_t header_word, SegmentBurst& burst);
  void send_burst(TimeNs now_ns, auto& algorithm, SegmentBurst& burst);
  void apply_stop_time(TimeNs now_ns);
  void finish_handshake(TimeNs now_ns, std::int32_t echo_ms);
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
  LossRecovery recovery_;
  TimeNs started_ns_ = 0;
  std::uint64_t retransmission_count_ = 0;
};

}  // namespace orbitwarp
