// The sender's record of unacknowledged segments, with the time-based loss marking of RACK
// (RFC 8985).
#pragma once

#include "engine/host/tcp/segment_window.h"

namespace orbitwarp {

class LossObserver {
 public:
  /// Takes AckSample::delivered_count before the losses and reductions that the ACK causes. A
  /// predicted ACK causes none, and is not announced.
  virtual void announce_deliveries(std::int32_t count) = 0;
  /// Called after `segment` has left the flight.
  virtual void record_loss(TimeNs now_ns, SegmentNumber segment) = 0;

 protected:
  ~LossObserver() = default;
};

/// An ACK or a transmission takes amortized constant time per segment. First
/// transmissions are in time order by their numbers and retransmissions are in a queue, so RACK
/// only examines the front of each.
class Scoreboard {
 public:
  explicit Scoreboard(bool uses_sack) : uses_sack_(uses_sack) {}

  void set_loss_observer(LossObserver& observer) { loss_observer_ = &observer; }
  /// Null if there is none.
  LossObserver* get_loss_observer() const { return loss_observer_; }

  bool uses_sack() const { return uses_sack_; }
  /// SND.UNA and SND.NXT.
  SegmentNumber get_first_unacked() const { return segments_.get_begin(); }
  SegmentNumber get_next_unsent() const { return segments_.get_end(); }
  std::int32_t get_outstanding_count() const { return segments_.get_size(); }
  /// Without SACK, the duplicate ACKs whose segments no cumulative acknowledgment has covered yet.
  std::int32_t get_sacked_count() const { return counts_[kDelivered] + duplicate_ack_count_; }
  /// The segments that await a retransmission.
  std::int32_t get_lost_count() const { return counts_[kLost] + counts_[kResentLost]; }
  /// The retransmissions that are presumed to be in the network.
  std::int32_t get_resent_count() const { return counts_[kResent]; }
  /// All segments that are presumed to be in the network.
  std::int32_t get_in_flight_count() const {
    return counts_[kSent] + counts_[kResent] - duplicate_ack_count_;
  }
  bool has_unacked_retransmission() const { return counts_[kResent] + counts_[kResentLost] > 0; }
  /// The latest transmission of the first unacknowledged segment, which must exist.
  TimeNs get_first_sent_ns() const { return segments_[get_first_unacked()].get_sent_ns(); }

  /// For prefetching: the entries that the next ACK and the segments after it will probably use.
  std::array<const void*, 3> list_next_entries() const {
    return {&segments_[highest_delivered_ + 1], &segments_[highest_delivered_ + 3],
            &segments_[get_next_unsent() + 2]};
  }
  /// True if all outstanding segments are first transmissions in flight that none has overtaken.
  /// record_predicted_ack and send_new_segment keep it true.
  bool is_loss_free() const;

  /// Requires that `ack` covers only segments that were sent, and all that earlier ACKs covered
  /// cumulatively. RACK ignores a retransmitted segment that was sent after `ambiguous_after_ns`,
  /// because the ACK may answer its earlier transmission.
  AckSample record_ack(TimeNs now_ns, const TcpHeader& ack, TimeNs ambiguous_after_ns);
  /// Has the effect of record_ack and mark_overtaken_lost. Requires is_loss_free, and an ACK
  /// without blocks that advances to `end`.
  AckSample record_predicted_ack(TimeNs now_ns, SegmentNumber end);
  /// Without SACK, takes one unidentified segment out of the flight, and adds it to `sample`.
  void record_duplicate_ack(AckSample& sample);
  void clear_duplicate_acks() { duplicate_ack_count_ = 0; }

  /// Marks the segments that were sent before a delivered one, and whose ACK is overdue by
  /// `reordering_window_ns`. Returns when the next such segment will be, or kInfiniteTime.
  TimeNs mark_overtaken_lost(TimeNs now_ns, TimeNs reordering_window_ns);
  /// Marks the first unacknowledged segment, unless it was retransmitted.
  void mark_first_lost(TimeNs now_ns);
  /// Marks the first unacknowledged segment and those whose ACK is overdue; all without SACK.
  void mark_lost_at_timeout(TimeNs now_ns);
  /// Returns the lost segments that were never retransmitted to the flight.
  void unmark_lost();

  /// Each of these records the transmission of the segment that it returns.
  SegmentNumber send_new_segment(TimeNs now_ns);
  /// Requires a lost segment. Lost retransmissions come first, then the lowest number.
  SegmentNumber resend_lost_segment(TimeNs now_ns);
  /// Requires that the first unacknowledged segment is lost.
  SegmentNumber resend_first_segment(TimeNs now_ns) {
    return resend_segment(get_first_unacked(), now_ns);
  }
  /// kNoSegment unless the first transmission of the last segment is in flight.
  SegmentNumber resend_last_segment(TimeNs now_ns);

  void release_memory() {
    segments_.release_memory();
    resent_queue_.release_memory();
  }
  void serialize_state(TcpStateArchive& archive);

 private:
  enum State : std::uint8_t { kSent, kLost, kResent, kResentLost, kDelivered, kStateCount };

  /// A state and one value in 8 bytes.
  class Entry {
   public:
    Entry() = default;
    Entry(State state, std::int64_t value) : bits_(value << 8 | state) {}

    State get_state() const { return static_cast<State>(bits_ & 0xff); }
    /// Of the latest transmission, unless the segment is delivered.
    TimeNs get_sent_ns() const { return bits_ >> 8; }
    /// The distance to the next segment that may be undelivered.
    std::int64_t get_stride() const { return get_state() == kDelivered ? bits_ >> 8 : 1; }

   private:
    std::int64_t bits_;
  };

  SegmentNumber& get_lost_cursor(State state) {
    return state == kLost ? lost_cursor_ : resent_lost_cursor_;
  }
  void set_state(SegmentNumber segment, State state, std::int64_t value);
  /// The first segment in `state` from `start` on. Requires that there is one.
  SegmentNumber find_segment(SegmentNumber start, State state) const;
  /// The retransmission in flight that was sent first. Requires that there is one.
  SegmentNumber find_oldest_resent();
  bool is_overtaken(SegmentNumber segment) const;

  void mark_delivered(SegmentRange range, TimeNs now_ns, TimeNs ambiguous_after_ns,
                      AckSample& sample);
  /// `is_in_order` promises a first transmission that follows all delivered segments.
  void sample_delivery(SegmentNumber segment, TimeNs now_ns, TimeNs ambiguous_after_ns,
                       bool is_in_order, AckSample& sample);
  /// Requires that `segment` is in flight.
  void mark_lost(TimeNs now_ns, SegmentNumber segment);
  /// Marks first transmissions and retransmissions, each in time order, while `is_lost(segment)`.
  template <typename Predicate>
  void mark_lost_while(TimeNs now_ns, Predicate is_lost);
  SegmentNumber resend_segment(SegmentNumber segment, TimeNs now_ns);

  /// The number of outstanding segments in each state.
  std::array<std::int32_t, kStateCount> counts_{};
  std::int32_t duplicate_ack_count_ = 0;
  /// No lower segment is in state kSent.
  SegmentNumber sent_cursor_ = 0;
  /// RACK.fack, RACK.segment, RACK.xmit_ts and RACK.rtt.
  SegmentNumber highest_delivered_ = kNoSegment;
  SegmentNumber rack_segment_ = kNoSegment;
  TimeNs rack_sent_ns_ = -1;
  TimeNs rack_rtt_ns_ = 0;
  bool uses_sack_;
  SegmentWindow<Entry, 16> segments_;
  // A predicted ACK reads none of the following members.
  /// No lower segment is in state kLost and kResentLost, respectively.
  SegmentNumber lost_cursor_ = 0;
  SegmentNumber resent_lost_cursor_ = 0;
  /// Retransmitted segments in time order. Delivered ones are removed on reaching the front.
  SegmentWindow<SegmentNumber, 8> resent_queue_;
  LossObserver* loss_observer_ = nullptr;
};

}  // namespace orbitwarp
