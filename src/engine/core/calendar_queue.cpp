#include "engine/core/calendar_queue.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>

#include "base/errors.h"

namespace orbitwarp {
namespace {

int choose_bucket_bits(double events_per_second, int max_bucket_bits) {
  // At a high rate, larger buckets keep the number of lists that receive events within the TLB.
  constexpr double kMinEventsPerBucket = 200;
  constexpr double kMaxEventsPerBucket = 800;
  constexpr double kPreferredBucketNs = 20 * kMicrosecond;
  constexpr int kMinBucketBits = 12;
  const double gap_ns = kSecond / std::max(events_per_second, 1.0);
  const double bucket_ns =
      std::clamp(kPreferredBucketNs, kMinEventsPerBucket * gap_ns, kMaxEventsPerBucket * gap_ns);
  return std::clamp<int>(std::bit_width(static_cast<std::uint64_t>(bucket_ns)), kMinBucketBits,
                         max_bucket_bits);
}

}  // namespace

void CalendarQueue::reset(TimeNs start_ns, double events_per_second, int max_bucket_bits) {
  if (ring_.get_used_capacity() > 0) ring_.clear(get_open_list());
  bucket_bits_ = choose_bucket_bits(events_per_second, max_bucket_bits);
  ring_.resize(std::size_t{1} << std::max(kHorizonBits - bucket_bits_, 8));
  ring_mask_ = ring_.get_list_count() - 1;
  next_bucket_ = start_ns >> bucket_bits_;
  clock_ns_ = start_ns;
}

Event& CalendarQueue::allocate_outside_ring(TimeNs time_ns) {
  check_causality(time_ns);
  if (time_ns >= get_bucket_end_ns()) {
    DistantBucket& bucket =
        distant_buckets_[round_up(time_ns + 1, (ring_mask_ + 1) / 2 << bucket_bits_)];
    bucket.earliest_ns = std::min(bucket.earliest_ns, time_ns);
    return bucket.events.emplace_back();
  }
  Event& event = ring_.append(get_open_list());
  late_events_.push_back({time_ns, &event});
  late_time_ns_ = std::min(late_time_ns_, time_ns);
  return event;
}

void CalendarQueue::throw_causality_violation(TimeNs time_ns) const {
  throw Error("causality violation: an event has time {} ns, but the worker's clock is at {} ns",
              time_ns, clock_ns_);
}

TimeNs CalendarQueue::get_next_time_ns() const {
  TimeNs next_ns = late_time_ns_;
  if (!sorted_.is_empty()) next_ns = std::min(next_ns, sorted_.get_next_event().time_ns);
  if (next_ns != kInfiniteTime) return next_ns;
  if (!distant_buckets_.empty()) next_ns = distant_buckets_.begin()->second.earliest_ns;
  if (ring_.get_used_capacity() == 0) return next_ns;
  for (std::uint64_t bucket = next_bucket_; bucket < next_bucket_ + ring_mask_; ++bucket) {
    if (ring_.is_empty(bucket & ring_mask_)) continue;
    ring_.for_each_chunk(bucket & ring_mask_, [&](std::span<const Event> chunk, const Event*) {
      for (const Event& event : chunk) next_ns = std::min(next_ns, event.time_ns);
    });
    break;
  }
  return next_ns;
}

TimeNs CalendarQueue::select_next_bucket(TimeNs limit_ns) {
  ring_.clear(get_open_list());
  const std::uint64_t last_bucket = limit_ns >> bucket_bits_;
  if (ring_.get_used_capacity() == 0 && distant_buckets_.empty())
    next_bucket_ = std::max(next_bucket_, last_bucket);
  for (;; ++next_bucket_) {
    if (!distant_buckets_.empty()) move_distant_events();
    if (next_bucket_ >= last_bucket || !ring_.is_empty(next_bucket_ & ring_mask_))
      return get_bucket_end_ns() + get_bucket_ns();
  }
}

void CalendarQueue::move_distant_events() {
  const auto horizon_ns = static_cast<TimeNs>((next_bucket_ + ring_mask_) << bucket_bits_);
  if (distant_buckets_.begin()->first > horizon_ns) return;
  for (const Event& event : distant_buckets_.begin()->second.events) schedule(event);
  distant_buckets_.erase(distant_buckets_.begin());
}

UnsortedEvents CalendarQueue::open_bucket(const std::uint32_t* node_table,
                                          const std::uint32_t* endpoint_table) {
  ++next_bucket_;
  std::size_t count = 0;
  ring_.for_each_chunk(get_open_list(),
                       [&](std::span<const Event> chunk, const Event*) { count += chunk.size(); });
  if (const std::size_t capacity = count + HopBatch::kCapacity; capacity > keys_.size()) {
    events_.resize(capacity);
    keys_.resize(capacity);
    for (auto* column : {&step_nodes_, &step_offsets_, &endpoint_ids_, &unrouted_indices_,
                         &call_indices_, &positions_}) {
      column->resize(capacity);
    }
    sorted_calls_.resize(capacity);
    sorted_events_.resize(capacity, &padding_event_);
  }
  index_mask_ = std::bit_ceil(std::max(count, VectorKernel::kPadding)) - 1;
  BucketIndex index{.events = events_.data(),
                    .keys = keys_.data(),
                    .step_nodes = step_nodes_.data(),
                    .step_offsets = step_offsets_.data(),
                    .endpoint_ids = endpoint_ids_.data(),
                    .call_end = call_indices_.data(),
                    .unrouted_end = unrouted_indices_.data(),
                    .node_table = node_table,
                    .endpoint_table = endpoint_table,
                    .bucket_bits = bucket_bits_,
                    .call_bit = index_mask_ + 1};
  ring_.for_each_chunk(get_open_list(), [&](std::span<Event> chunk, const Event* next_chunk) {
    kernel_.index_events(chunk, next_chunk, index);
  });
  call_count_ = index.call_end - call_indices_.data();
  later_chunks_.clear();
  ring_.for_each_chunk(next_bucket_ & ring_mask_, [&](std::span<Event> chunk, const Event*) {
    if (chunk.size() > Lists::kChunkLength / 4) later_chunks_.push_back(chunk.data());
  });
  sorted_ = {std::span(sorted_events_).first(count)};
  return {std::span(events_).first(count),
          step_nodes_.data(),
          step_offsets_.data(),
          endpoint_ids_.data(),
          {call_indices_.data(), index.call_end},
          {unrouted_indices_.data(), index.unrouted_end}};
}

void CalendarQueue::sort_bucket(Transmitter* const* transmitters,
                                Transmitter** sorted_transmitters) {
  std::uint32_t* const keys = keys_.data();
  const std::size_t count = sorted_.events.size();
  const std::uint32_t index_mask = index_mask_;
  if (kernel_.sort_keys(keys, count, index_mask, transmitters)) order_ties();
  const std::size_t call_count = call_count_;
  std::uint32_t* const call_keys = call_indices_.data();
  std::uint32_t* const call_positions = positions_.data();
  if (call_count > 0)
    kernel_.separate_calls(keys, count, index_mask + 1, call_keys, call_positions);
  Event* const* const events = events_.data();
  Event** const sorted_events = sorted_events_.data();
#pragma GCC unroll 4
  for (std::size_t position = 0; position < count - call_count; ++position) {
    const std::uint32_t index = keys[position] & index_mask;
    sorted_events[position] = events[index];
    sorted_transmitters[position] = transmitters[index];
  }
  if (call_count == 0) return;
  SortedCall* const calls = sorted_calls_.data();
  const std::uint32_t* const endpoint_ids = endpoint_ids_.data();
#pragma GCC unroll 2
  for (std::size_t ordinal = 0; ordinal < call_count; ++ordinal) {
    const std::uint32_t index = call_keys[ordinal] & index_mask;
    calls[ordinal].event = events[index];
    calls[ordinal].endpoint = transmitters[index];
    calls[ordinal].hop_position = call_positions[ordinal] - ordinal;
    calls[ordinal].endpoint_id = endpoint_ids[index];
  }
  calls[call_count] = SortedEvents::kNoCall;
  sorted_ = {sorted_.events.first(count - call_count), 0, {calls, call_count}, calls};
}

void CalendarQueue::order_ties() {
  const std::uint32_t index_mask = index_mask_;
  const std::uint32_t tie_mask = 2 * index_mask + 1;
  const std::span keys(keys_.data(), sorted_.events.size());
  const auto is_tie = [=](std::size_t position) {
    return (keys[position - 1] ^ keys[position]) <= tie_mask;
  };
  const auto is_key_before = [index_mask, order = order_, events = events_.data()](
                                 std::uint32_t left, std::uint32_t right) {
    return order.is_before(*events[left & index_mask], *events[right & index_mask]);
  };
  // With shuffled ties, ascending keys are in order only within one flow.
  const std::uint64_t flow_mask =
      get_bucket_end_ns() > order_.shuffled_ties_ns ? ~kTimerPacketId : 0;
  // Ties are unpredictable, but most are bursts of one sender, which are already in order.
  std::uint32_t* tie_end = positions_.data();
  const __m128i mask = _mm_set1_epi32(~tie_mask);
  const auto compare_keys = [&](std::size_t first) {
    const auto load = [&](std::size_t position) {
      return _mm_loadu_si128(reinterpret_cast<const __m128i*>(keys.data() + position));
    };
    return _mm_cmpeq_epi32((load(first) ^ load(first + 1)) & mask, __m128i{});
  };
  for (std::size_t first = 0; first + 1 < keys.size(); first += 64) {
    HopMask ties = 0;
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < 64; lane += 16) {
      const std::size_t start = first + lane;
      const __m128i low = _mm_packs_epi32(compare_keys(start), compare_keys(start + 4));
      const __m128i high = _mm_packs_epi32(compare_keys(start + 8), compare_keys(start + 12));
      ties |= static_cast<HopMask>(_mm_movemask_epi8(_mm_packs_epi16(low, high))) << lane;
    }
    if (keys.size() - 1 - first < 64) ties &= (HopMask{1} << (keys.size() - 1 - first)) - 1;
    for_each_hop(ties, [&](std::size_t lane) {
      const std::size_t position = first + lane + 1;
      const Event& left = *events_[keys[position - 1] & index_mask];
      const Event& right = *events_[keys[position] & index_mask];
      const std::uint64_t difference = (left.time_ns ^ right.time_ns) |
                                       ((left.get_word(1) ^ right.get_word(1)) & kNodeMask) |
                                       ((left.key ^ right.key) & flow_mask);
      *tie_end = position;
      tie_end += (difference != 0) | (left.key >= right.key);
    });
  }
  std::size_t end = 0;
  for (const std::uint32_t position : std::span(positions_.data(), tie_end)) {
    if (position < end || !is_key_before(keys[position], keys[position - 1])) continue;
    std::size_t first = position - 1;
    while (first > 0 && is_tie(first)) --first;
    for (end = position + 1; end < keys.size() && is_tie(end);) ++end;
    std::ranges::sort(keys.subspan(first, end - first), is_key_before);
  }
}

inline auto CalendarQueue::get_late_order() const {
  return [this](const LateEntry& left, const LateEntry& right) {
    return left.time_ns != right.time_ns ? left.time_ns > right.time_ns
                                         : order_.is_before(*right.event, *left.event);
  };
}

[[gnu::flatten]] void CalendarQueue::order_late_events() {
  while (ordered_late_count_ < late_events_.size())
    std::push_heap(late_events_.data(), late_events_.data() + ++ordered_late_count_,
                   get_late_order());
}

bool CalendarQueue::is_late_event_next() {
  if (late_events_.empty()) return false;
  order_late_events();
  return sorted_.is_empty() ||
         order_.is_before(*late_events_.front().event, sorted_.get_next_event());
}

[[gnu::flatten]] Event& CalendarQueue::take_late_event() {
  order_late_events();
  Event* const event = late_events_.front().event;
  std::ranges::pop_heap(late_events_, get_late_order());
  late_events_.pop_back();
  ordered_late_count_ = late_events_.size();
  late_time_ns_ = late_events_.empty() ? kInfiniteTime : late_events_.front().time_ns;
  return *event;
}

}  // namespace orbitwarp
