// The pending events of one worker.
//
// Events are stored by value in a ring of unsorted buckets. The *open* bucket is sorted through
// 4-byte keys, so that its events do not move. A heap takes the events that are scheduled into the
// open bucket, and a map of coarse buckets those beyond the ring.
#pragma once

#include <emmintrin.h>

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/chunked_lists.h"
#include "base/large_vector.h"
#include "base/prefetch.h"
#include "engine/core/event_order.h"
#include "engine/core/kernel/vector_kernel.h"

namespace orbitwarp {

/// The events of a bucket before sorting. The *index* of an event is its position here.
struct UnsortedEvents {
  std::span<Event* const> events;
  /// See BucketIndex.
  const std::uint32_t* step_nodes;
  const std::uint32_t* step_offsets;
  const std::uint32_t* endpoint_ids;
  std::span<const std::uint32_t> call_indices;
  /// The indices of the other events with kEndCode.
  std::span<const std::uint32_t> unrouted_indices;
};

/// A *call* is a TCP delivery or timer. In the array of transmitters that sort_bucket takes, it has
/// the address of its endpoint instead.
inline Transmitter* cast_endpoint(void* endpoint) { return static_cast<Transmitter*>(endpoint); }

/// A call of the open bucket.
struct SortedCall {
  Event* event = nullptr;
  /// The argument of cast_endpoint.
  void* endpoint = nullptr;
  /// The number of SortedEvents::events that precede it.
  std::uint32_t hop_position = UINT32_MAX;
  /// See get_tcp_endpoint_id.
  std::uint32_t endpoint_id = 0;
  /// CallPrefetcher sets this.
  std::uint64_t jitter_bits = 0;
};

/// The events of the open bucket in order. Those before `position` and `next_call` have been
/// executed.
struct SortedEvents {
  static constexpr SortedCall kNoCall{};

  /// All but the calls. Followed by valid pointers, up to a multiple of HopBatch::kCapacity.
  std::span<Event* const> events;
  std::size_t position = 0;
  /// Followed by kNoCall, and by more valid elements.
  std::span<SortedCall> calls;
  const SortedCall* next_call = &kNoCall;

  bool is_call_next() const { return next_call->hop_position == position; }
  bool is_empty() const { return position == events.size() && !is_call_next(); }
  Event& get_next_event() const { return is_call_next() ? *next_call->event : *events[position]; }
};

class CalendarQueue {
 public:
  /// The least time that the ring covers.
  static constexpr int kHorizonBits = 28;
  /// About 1 ms: most links are longer, so few arrivals fall into the open bucket.
  static constexpr int kMaxBucketBits = 20;

  using Lists = ChunkedLists<Event, HopBatch::kCapacity * sizeof(Event)>;

  /// The `mask` buckets from `first_bucket` on, each in list `bucket & mask`.
  struct Ring {
    Lists::Appender lists;
    std::uint64_t first_bucket;
    std::uint64_t mask;
    int bucket_bits;
  };

  explicit CalendarQueue(const VectorKernel& kernel = get_vector_kernel(),
                         std::size_t cache_bytes = 4 << 20)
      : kernel_(kernel), cache_bytes_(cache_bytes) {
    reset(0, 0);
  }

  /// Sets the clock of an empty queue, and sizes the buckets for the expected event rate.
  void reset(TimeNs start_ns, double events_per_second, int max_bucket_bits = kMaxBucketBits);

  /// The queue must be empty.
  void set_order(const EventOrder& order) { order_ = order; }

  /// Adds an event, which the caller must set at once. Throws Error if `time_ns` precedes the
  /// clock.
  Event& allocate(TimeNs time_ns) {
    const std::uint64_t bucket = time_ns >> bucket_bits_;
    if (bucket - next_bucket_ >= ring_mask_) [[unlikely]] {
      return allocate_outside_ring(time_ns);
    }
    Event& event = ring_.append(bucket & ring_mask_);
    prefetch(&event + 1);
    return event;
  }

  void schedule(const Event& event) { allocate(event.time_ns) = event; }

  /// The same for an event that is not due soon. It bypasses the cache if the calendar exceeds
  /// that.
  void schedule_distant_event(const Event& event) {
    const std::uint64_t bucket = event.time_ns >> bucket_bits_;
    if (bucket - next_bucket_ >= ring_mask_ || !exceeds_cache()) return schedule(event);
    auto* const target = reinterpret_cast<__m128i*>(&ring_.append(bucket & ring_mask_));
#pragma GCC unroll 4
    for (std::size_t part = 0; part < sizeof event / sizeof *target; ++part)
      _mm_stream_si128(target + part, reinterpret_cast<const __m128i*>(&event)[part]);
  }

  /// For a caller that does the work of allocate itself.
  Ring get_ring() { return {Lists::Appender(ring_), next_bucket_, ring_mask_, bucket_bits_}; }

  /// True if a new event would leave the cache before its bucket opens.
  bool exceeds_cache() const { return ring_.get_used_capacity() * sizeof(Event) >= cache_bytes_; }

  TimeNs get_clock_ns() const { return clock_ns_; }
  /// Both throw Error if `time_ns` precedes the clock.
  void check_causality(TimeNs time_ns) const {
    if (time_ns < clock_ns_) [[unlikely]] {
      throw_causality_violation(time_ns);
    }
  }
  void advance_clock(TimeNs time_ns) {
    check_causality(time_ns);
    clock_ns_ = time_ns;
  }

  TimeNs get_bucket_ns() const { return TimeNs{1} << bucket_bits_; }
  /// The end of the open bucket.
  TimeNs get_bucket_end_ns() const { return static_cast<TimeNs>(next_bucket_ << bucket_bits_); }

  /// The time of the earliest event, or kInfiniteTime.
  TimeNs get_next_time_ns() const;

  /// Closes the open bucket, which must have no event left. Selects the next one that has an event,
  /// or that of `limit_ns` if it is earlier, and returns its end.
  TimeNs select_next_bucket(TimeNs limit_ns);
  /// Opens the selected bucket. The tables are those of BucketIndex.
  UnsortedEvents open_bucket(const std::uint32_t* node_table, const std::uint32_t* endpoint_table);
  /// Follows open_bucket. Also prefetches `transmitters`, which are by index and followed by
  /// VectorKernel::kPadding more, and writes those of all but the calls to `sorted_transmitters` in
  /// order.
  void sort_bucket(Transmitter* const* transmitters, Transmitter** sorted_transmitters);

  /// The chunk of the next bucket to prefetch during a HopBatch of the open one, or null.
  const Event* get_later_chunk(std::size_t batch) const {
    // The cost of prefetch_link grows with its ordinal.
    constexpr std::size_t kMaxLinkCount = 32;
    if (batch < kMaxLinkCount) ring_.prefetch_link((next_bucket_ + 1) & ring_mask_, batch);
    return batch < later_chunks_.size() ? later_chunks_[batch] : nullptr;
  }
  /// Removes all events, and passes each to `visit(const Event&)`, in any order.
  void drain_events(auto visit) {
    for (const Event* event : sorted_.events.subspan(sorted_.position)) visit(*event);
    for (const SortedCall* call = sorted_.next_call; call->event != nullptr; ++call)
      visit(*call->event);
    sorted_ = {};
    while (!late_events_.empty()) visit(take_late_event());
    ring_.clear(get_open_list());
    for (std::uint64_t bucket = next_bucket_; ring_.get_used_capacity() > 0; ++bucket) {
      ring_.for_each_chunk(bucket & ring_mask_, [&](std::span<const Event> chunk, const Event*) {
        for (const Event& event : chunk) visit(event);
      });
      ring_.clear(bucket & ring_mask_);
    }
    for (const auto& [end_ns, bucket] : std::exchange(distant_buckets_, {})) {
      for (const Event& event : bucket.events) visit(event);
    }
  }

  /// See ChunkedLists.
  bool prefault_memory(auto... spare_bytes) { return ring_.prefault_memory(spare_bytes...); }

  SortedEvents& get_sorted_events() { return sorted_; }

  // A *late* event was scheduled into the open bucket. It is not among the sorted events.
  /// The time of the earliest one, or kInfiniteTime.
  TimeNs get_late_time_ns() const { return late_time_ns_; }
  /// True if a late event precedes all sorted events.
  bool is_late_event_next();
  /// The result is valid until the bucket is closed.
  Event& take_late_event();

 private:
  struct DistantBucket {
    TimeNs earliest_ns = kInfiniteTime;
    std::vector<Event> events;
  };

  struct LateEntry {
    TimeNs time_ns;
    Event* event;
  };

  /// The one list of the ring that no later bucket uses.
  std::size_t get_open_list() const { return (next_bucket_ - 1) & ring_mask_; }
  Event& allocate_outside_ring(TimeNs time_ns);
  void move_distant_events();
  /// Orders the sorted keys that differ only in their index and their call bit.
  void order_ties();
  void order_late_events();
  /// The comparator of `late_events_`.
  auto get_late_order() const;
  [[noreturn]] void throw_causality_violation(TimeNs time_ns) const;

  Event padding_event_{};
  const VectorKernel& kernel_;
  std::size_t cache_bytes_;
  EventOrder order_;
  TimeNs clock_ns_ = 0;
  int bucket_bits_ = 0;
  std::uint64_t ring_mask_ = 0;
  /// The one after the open bucket, or the selected one.
  std::uint64_t next_bucket_ = 0;
  Lists ring_;

  // The open bucket.
  LargeVector<Event*> events_;
  LargeVector<std::uint32_t> keys_;
  std::vector<std::uint32_t> step_nodes_;
  std::vector<std::uint32_t> step_offsets_;
  std::vector<std::uint32_t> endpoint_ids_;
  std::vector<std::uint32_t> unrouted_indices_;
  /// Until sort_bucket, which replaces them by the sorted keys of the calls.
  std::vector<std::uint32_t> call_indices_;
  std::size_t call_count_ = 0;
  /// The bits of a sorted key that hold its index.
  std::uint32_t index_mask_ = 0;
  /// Scratch space of order_ties and sort_bucket.
  std::vector<std::uint32_t> positions_;
  std::vector<Event*> sorted_events_;
  LargeVector<SortedCall> sorted_calls_;
  SortedEvents sorted_;
  std::vector<const Event*> later_chunks_;

  /// The first `ordered_late_count_` are a min-heap. The events are in the open bucket's list.
  std::vector<LateEntry> late_events_;
  std::size_t ordered_late_count_ = 0;
  TimeNs late_time_ns_ = kInfiniteTime;

  /// By their end time. Each is half as long as the ring, and moves there once it fits.
  std::map<TimeNs, DistantBucket> distant_buckets_;
};

}  // namespace orbitwarp
