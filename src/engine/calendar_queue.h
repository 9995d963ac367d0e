// The pending events of one worker.
//
// An event stays in one slot of a pool for its whole life, and is changed in place from hop to hop.
// The calendar holds 8-byte entries: a ring of unsorted buckets, of which the current one is
// sorted when the clock reaches it. A heap takes the rare events that fall into the current bucket,
// and a map of coarse buckets those beyond the ring.
#pragma once

#include <bit>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/growing_mapping.h"
#include "base/prefetch.h"
#include "engine/event.h"

namespace orbitwarp {

class CalendarQueue {
 public:
  /// The time that the ring covers.
  static constexpr int kHorizonBits = 28;

  CalendarQueue();

  /// Sets the clock of an empty queue, and sizes the buckets for the expected event rate.
  void reset(TimeNs start_ns, double events_per_second);

  /// A slot of the pool. The caller must fill it, and pass it to schedule or release.
  Event& allocate() {
    if (free_slots_.size() <= kStageDistance) grow_pool();
    Event& slot = pool_[free_slots_.back()];
    free_slots_.pop_back();
    prefetch(&pool_[*(free_slots_.end() - kStageDistance)]);
    return slot;
  }

  Event& store(const Event& event) { return allocate() = event; }

  std::uint32_t get_slot(const Event& event) const { return &event - pool_; }

  void release(const Event& event) { free_slots_.push_back(get_slot(event)); }

  /// Throws Error if `event`, which is in the pool, is earlier than the clock.
  void schedule(const Event& event) {
    const std::uint64_t bucket = event.time_ns >> bucket_bits_;
    if (bucket - current_bucket_ - 1 >= ring_mask_) [[unlikely]] {
      return schedule_outside_ring(event);
    }
    const Entry rank =
        (static_cast<Entry>(event.time_ns) << 31 | hash_node(event.node) >> 1) >> bucket_bits_;
    const Entry& entry = ring_[bucket & ring_mask_].emplace_back(rank << 33 | get_slot(event));
    prefetch(&entry + kCacheLineBytes / sizeof entry);
  }

  TimeNs get_clock_ns() const { return clock_ns_; }
  TimeNs get_bucket_ns() const { return TimeNs{1} << bucket_bits_; }
  /// An event at or after this time cannot run before the next call of `finish`, below.
  TimeNs get_bucket_end_ns() const { return bucket_end_ns_; }

  /// The time of the earliest event, or kInfiniteTime.
  TimeNs get_next_time_ns() const;

  /// Executes the events before `bound_ns` in order, including those scheduled meanwhile, and then
  /// advances the clock to `bound_ns`.
  ///
  /// Events pass through a software pipeline, so that two dependent cache misses of each overlap
  /// the execution of others: `preload(event)`, some events later `hint = resolve(event)`, and some
  /// events later `execute(event, hint)`, which must schedule or release the event. The first two
  /// stages also see a dummy event. `finish()` follows the last event of each bucket, and of the
  /// call.
  template <typename Preload, typename Resolve, typename Execute, typename Finish>
  void execute_until(TimeNs bound_ns, Preload preload, Resolve resolve, Execute execute,
                     Finish finish);

 private:
  /// The number of events between two stages of the pipeline.
  static constexpr std::size_t kStageDistance = 24;

  /// The time within the bucket in the high bits, then a prefix of hash_node, a 0, and the slot in
  /// the low 32 bits. So ordering the events of one nanosecond rarely reads them.
  using Entry = std::uint64_t;
  /// Follows every real entry, and refers to the dummy event in slot 0.
  static constexpr Entry kSentinel = ~Entry{0} << 32;

  struct DistantBucket {
    TimeNs earliest_ns = kInfiniteTime;
    std::vector<const Event*> events;
  };

  Event& get_event(Entry entry) const { return pool_[static_cast<std::uint32_t>(entry)]; }

  void grow_pool();
  void schedule_outside_ring(const Event& event);
  /// Opens buckets until one has an event left, and returns false if none before `bound_ns` has.
  bool find_bucket(TimeNs bound_ns);
  void open_next_bucket();
  void sort_current_bucket();
  void update_limit(TimeNs bound_ns);
  /// True if `entry`, the first of the current bucket, is the next event before `bound_ns`.
  bool is_next(Entry entry, TimeNs bound_ns) const;
  /// Null if `late_events_` has none before `bound_ns`.
  Event* take_late_event(TimeNs bound_ns);
  void advance_clock(const Event& event) {
    if (event.time_ns < clock_ns_) [[unlikely]] {
      throw_causality_violation(event);
    }
    clock_ns_ = event.time_ns;
  }
  [[noreturn]] void throw_causality_violation(const Event& event) const;

  GrowingMapping pool_mapping_;
  Event* pool_;
  std::vector<std::uint32_t> free_slots_;

  TimeNs clock_ns_ = 0;
  int bucket_bits_ = 0;
  std::uint64_t ring_mask_ = 0;
  std::uint64_t current_bucket_ = 0;
  TimeNs bucket_end_ns_ = 0;
  std::vector<std::vector<Entry>> ring_;
  /// The current bucket, followed by sentinels. Entries before `cursor_` have been taken.
  std::vector<Entry> sorted_;
  std::size_t cursor_ = 0;
  /// Entries below this precede the bound and all of `late_events_`.
  Entry limit_ = 0;
  std::vector<std::uint16_t> bin_offsets_;
  /// A min-heap of the events scheduled into the current bucket.
  std::vector<Event*> late_events_;
  /// By their end time. Each is half as long as the ring, and moves there once it fits.
  std::map<TimeNs, DistantBucket> distant_buckets_;
};

template <typename Preload, typename Resolve, typename Execute, typename Finish>
void CalendarQueue::execute_until(TimeNs bound_ns, Preload preload, Resolve resolve,
                                  Execute execute, Finish finish) {
  using Hint = std::invoke_result_t<Resolve, const Event&>;
  std::array<Hint, std::bit_ceil(kStageDistance + 1)> hints{};
  while (find_bucket(bound_ns)) {
    const Entry* const entries = sorted_.data();
    Event* const pool = pool_;
    const auto get_sorted = [=](std::size_t index) -> Event& {
      return pool[static_cast<std::uint32_t>(entries[index])];
    };
    const auto resolve_sorted = [&](std::size_t index) {
      hints[index % hints.size()] = resolve(get_sorted(index));
    };
    const Entry* const next_entries = ring_[(current_bucket_ + 1) & ring_mask_].data();
    std::size_t cursor = cursor_;
    const auto fill_stage = [&](std::size_t count, auto run_stage) {
      for (std::size_t index = cursor; index < cursor + count && entries[index] != kSentinel;
           ++index) {
        run_stage(index);
      }
    };
    fill_stage(3 * kStageDistance, [&](std::size_t index) { prefetch(&get_sorted(index)); });
    fill_stage(2 * kStageDistance, [&](std::size_t index) { preload(get_sorted(index)); });
    fill_stage(kStageDistance, resolve_sorted);

    for (;;) {
      Event* event = nullptr;
      Hint hint{};
      if (entries[cursor] < limit_ || is_next(entries[cursor], bound_ns)) [[likely]] {
        prefetch(next_entries + cursor);
        prefetch(&get_sorted(cursor + 3 * kStageDistance));
        preload(get_sorted(cursor + 2 * kStageDistance));
        resolve_sorted(cursor + kStageDistance);
        event = &get_sorted(cursor);
        hint = hints[cursor++ % hints.size()];
      } else {
        event = take_late_event(bound_ns);
        if (event == nullptr) break;
        hint = resolve(*event);
      }
      advance_clock(*event);
      execute(*event, hint);
    }
    cursor_ = cursor;
    finish();
  }
  clock_ns_ = std::max(clock_ns_, bound_ns);
}

}  // namespace orbitwarp
