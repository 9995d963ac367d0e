#include "engine/host/tcp/scoreboard.h"

#include <utility>

#include "base/prefetch.h"

namespace orbitwarp {

AckSample Scoreboard::record_ack(TimeNs now_ns, const TcpHeader& ack, TimeNs ambiguous_after_ns) {
  // A burst of ACKs shares one hint, so each loads the cache line that the later ones will read.
  prefetch(&segments_[highest_delivered_ + 2 * kCacheLineBytes / sizeof(Entry)]);
  AckSample sample;
  const SegmentNumber prior_highest = highest_delivered_;
  const std::int32_t prior_retransmitted_count = counts_[kResent] + counts_[kResentLost];
  sample.acked_count = ack.get_segment() - get_first_unacked();
  mark_delivered({get_first_unacked(), ack.get_segment()}, now_ns, ambiguous_after_ns, sample);
  segments_.erase_before(ack.get_segment());
  counts_[kDelivered] -= sample.acked_count;
  // Karn's rule: the segments behind a retransmitted one may have arrived long ago.
  if (counts_[kResent] + counts_[kResentLost] < prior_retransmitted_count) {
    sample.shortest_rtt_ns = sample.longest_rtt_ns = 0;
  }
  for (unsigned index = ack.get_first_sack_index(); index < kMaxSackBlocks; ++index) {
    const SegmentRange block = ack.get_sack_block(index);
    if (block.begin >= block.end) break;
    mark_delivered(block, now_ns, ambiguous_after_ns, sample);
  }
  if (counts_[kResent] == 0) resent_queue_.erase_before(resent_queue_.get_end());

  if (uses_sack_) {
    const SegmentNumber duplicate = ack.get_duplicate_segment();
    if (duplicate != kNoSegment) ++sample.delivered_count;
    sample.shows_reordering =
        sample.lowest_original < prior_highest || duplicate >= get_first_unacked();
  } else if (sample.acked_count > 0) {
    // The segments that duplicate ACKs announced were counted as delivered then. Others arrived
    // long ago too if those ACKs were lost, and one ACK answers at most two arrivals.
    const std::int32_t announced_count = std::min(sample.acked_count - 1, duplicate_ack_count_);
    sample.delivered_count = std::min(sample.acked_count - announced_count, 2);
    duplicate_ack_count_ =
        std::min(duplicate_ack_count_ - announced_count, std::max(get_outstanding_count() - 1, 0));
  }
  return sample;
}

AckSample Scoreboard::record_predicted_ack(TimeNs now_ns, SegmentNumber end) {
  AckSample sample;
  // The segments were sent in order, so those between these two would not change the sample.
  sample_delivery(get_first_unacked(), now_ns, 0, true, sample);
  sample_delivery(end - 1, now_ns, 0, true, sample);
  sample.acked_count = sample.delivered_count = end - get_first_unacked();
  segments_.erase_before(end);
  counts_[kSent] -= sample.acked_count;
  if (counts_[kSent] > 0) sent_cursor_ = end;
  return sample;
}

bool Scoreboard::is_loss_free() const {
  return uses_sack_ && counts_[kSent] == get_outstanding_count() && resent_queue_.get_size() == 0 &&
         highest_delivered_ < get_first_unacked() &&
         (counts_[kSent] == 0 || !is_overtaken(get_first_unacked()));
}

void Scoreboard::record_duplicate_ack(AckSample& sample) {
  // Only the segments after the first unacknowledged one can have caused a duplicate ACK.
  if (duplicate_ack_count_ + 1 >= get_outstanding_count()) return;
  ++duplicate_ack_count_;
  ++sample.delivered_count;
}

template <typename Predicate>
void Scoreboard::mark_lost_while(TimeNs now_ns, Predicate is_lost) {
  while (counts_[kSent] > 0) {
    sent_cursor_ = find_segment(sent_cursor_, kSent);
    if (!is_lost(sent_cursor_)) break;
    mark_lost(now_ns, sent_cursor_);
  }
  while (counts_[kResent] > 0) {
    const SegmentNumber segment = find_oldest_resent();
    if (!is_lost(segment)) break;
    mark_lost(now_ns, segment);
    resent_queue_.erase_before(resent_queue_.get_begin() + 1);
  }
}

TimeNs Scoreboard::mark_overtaken_lost(TimeNs now_ns, TimeNs reordering_window_ns) {
  TimeNs next_deadline_ns = kInfiniteTime;
  mark_lost_while(now_ns, [&](SegmentNumber segment) {
    if (!is_overtaken(segment)) return false;
    const TimeNs deadline_ns =
        segments_[segment].get_sent_ns() + rack_rtt_ns_ + reordering_window_ns;
    if (deadline_ns > now_ns) next_deadline_ns = std::min(next_deadline_ns, deadline_ns);
    return deadline_ns <= now_ns;
  });
  return next_deadline_ns;
}

void Scoreboard::mark_first_lost(TimeNs now_ns) {
  if (segments_[get_first_unacked()].get_state() == kSent) mark_lost(now_ns, get_first_unacked());
}

void Scoreboard::mark_lost_at_timeout(TimeNs now_ns) {
  clear_duplicate_acks();
  mark_lost_while(now_ns, [&](SegmentNumber segment) {
    return !uses_sack_ || segments_[segment].get_sent_ns() + rack_rtt_ns_ <= now_ns;
  });
  mark_first_lost(now_ns);
  if (segments_[get_first_unacked()].get_state() != kResent) return;
  mark_lost(now_ns, get_first_unacked());
  for (auto index = resent_queue_.get_begin(); index < resent_queue_.get_end(); ++index) {
    if (resent_queue_[index] == get_first_unacked()) resent_queue_[index] = kNoSegment;
  }
}

void Scoreboard::unmark_lost() {
  while (counts_[kLost] > 0) {
    lost_cursor_ = find_segment(lost_cursor_, kLost);
    sent_cursor_ = std::min(sent_cursor_, lost_cursor_);
    set_state(lost_cursor_, kSent, segments_[lost_cursor_].get_sent_ns());
  }
}

SegmentNumber Scoreboard::send_new_segment(TimeNs now_ns) {
  segments_.push_back({kSent, now_ns});
  ++counts_[kSent];
  return get_next_unsent() - 1;
}

SegmentNumber Scoreboard::resend_lost_segment(TimeNs now_ns) {
  const State state = counts_[kResentLost] > 0 ? kResentLost : kLost;
  SegmentNumber& cursor = get_lost_cursor(state);
  cursor = find_segment(cursor, state);
  return resend_segment(cursor, now_ns);
}

SegmentNumber Scoreboard::resend_last_segment(TimeNs now_ns) {
  const SegmentNumber last = get_next_unsent() - 1;
  return segments_[last].get_state() == kSent ? resend_segment(last, now_ns) : kNoSegment;
}

void Scoreboard::serialize_state(TcpStateArchive& archive) {
  segments_.serialize_state(archive);
  resent_queue_.serialize_state(archive);
  archive(counts_, duplicate_ack_count_, sent_cursor_, lost_cursor_, resent_lost_cursor_,
          highest_delivered_, rack_segment_, rack_sent_ns_, rack_rtt_ns_);
}

inline void Scoreboard::set_state(SegmentNumber segment, State state, std::int64_t value) {
  --counts_[segments_[segment].get_state()];
  ++counts_[state];
  segments_[segment] = {state, value};
}

inline SegmentNumber Scoreboard::find_segment(SegmentNumber start, State state) const {
  SegmentNumber segment = std::max(start, get_first_unacked());
  while (segments_[segment].get_state() != state) segment += segments_[segment].get_stride();
  return segment;
}

SegmentNumber Scoreboard::find_oldest_resent() {
  for (;; resent_queue_.erase_before(resent_queue_.get_begin() + 1)) {
    const SegmentNumber segment = resent_queue_[resent_queue_.get_begin()];
    if (segment >= get_first_unacked() && segments_[segment].get_state() == kResent) return segment;
  }
}

inline bool Scoreboard::is_overtaken(SegmentNumber segment) const {
  return std::pair(segments_[segment].get_sent_ns(), segment) <
         std::pair(rack_sent_ns_, rack_segment_);
}

void Scoreboard::mark_delivered(SegmentRange range, TimeNs now_ns, TimeNs ambiguous_after_ns,
                                AckSample& sample) {
  const SegmentNumber end = std::min(range.end, get_next_unsent());
  for (SegmentNumber segment = range.begin; segment < end;) {
    const Entry entry = segments_[segment];
    if (entry.get_state() != kDelivered) {
      sample_delivery(segment, now_ns, ambiguous_after_ns, false, sample);
    }
    // Path compression: the next ACK that repeats this block skips it in one step.
    set_state(segment, kDelivered, std::max(entry.get_stride(), end - segment));
    segment += entry.get_stride();
  }
}

inline void Scoreboard::sample_delivery(SegmentNumber segment, TimeNs now_ns,
                                        TimeNs ambiguous_after_ns, bool is_in_order,
                                        AckSample& sample) {
  const Entry entry = segments_[segment];
  const TimeNs sent_ns = entry.get_sent_ns();
  const TimeNs rtt_ns = now_ns - sent_ns;
  ++sample.delivered_count;
  highest_delivered_ = std::max(highest_delivered_, segment);
  if (is_in_order || entry.get_state() == kSent || entry.get_state() == kLost) {
    sample.lowest_original = std::min(sample.lowest_original, segment);
    if (sample.shortest_rtt_ns == 0) sample.shortest_rtt_ns = rtt_ns;
    sample.shortest_rtt_ns = std::min(sample.shortest_rtt_ns, rtt_ns);
    sample.longest_rtt_ns = std::max(sample.longest_rtt_ns, rtt_ns);
  } else if (sent_ns > ambiguous_after_ns) {
    return;
  }
  if (is_in_order || sent_ns >= sample.newest_sent_ns) {
    sample.newest_segment = segment;
    sample.newest_sent_ns = sent_ns;
    rack_rtt_ns_ = rtt_ns;
  }
  if (!is_in_order && is_overtaken(segment)) return;
  rack_segment_ = segment;
  rack_sent_ns_ = sent_ns;
}

void Scoreboard::mark_lost(TimeNs now_ns, SegmentNumber segment) {
  const State state = segments_[segment].get_state() == kSent ? kLost : kResentLost;
  set_state(segment, state, segments_[segment].get_sent_ns());
  get_lost_cursor(state) =
      counts_[state] == 1 ? segment : std::min(get_lost_cursor(state), segment);
  if (loss_observer_ != nullptr) loss_observer_->record_loss(now_ns, segment);
}

SegmentNumber Scoreboard::resend_segment(SegmentNumber segment, TimeNs now_ns) {
  set_state(segment, kResent, now_ns);
  resent_queue_.push_back(segment);
  return segment;
}

}  // namespace orbitwarp
