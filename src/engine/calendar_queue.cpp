#include "engine/calendar_queue.h"

#include <algorithm>
#include <bit>

#include "base/arena.h"
#include "base/errors.h"
#include "engine/bucket_sort.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kPoolGrowthEvents = 64;
constexpr double kTargetEventsPerBucket = 250;
constexpr int kMinBucketBits = 13;
/// About 1 ms: most links are longer, so few events fall into the current bucket.
constexpr int kMaxBucketBits = 20;

bool is_after(const Event* left, const Event* right) { return is_before(*right, *left); }

}  // namespace

CalendarQueue::CalendarQueue()
    : pool_(static_cast<Event*>(pool_mapping_.append_bytes(sizeof(Event)))), sorted_(1, kSentinel) {
  // A source route makes the stages of the pipeline cheap.
  std::construct_at(pool_, Event{.is_source_routed = true});
  reset(0, 0);
}

void CalendarQueue::reset(TimeNs start_ns, double events_per_second) {
  const double bucket_ns = kTargetEventsPerBucket * kSecond / std::max(events_per_second, 1.0);
  bucket_bits_ = std::clamp<int>(std::bit_width(static_cast<std::uint64_t>(bucket_ns)),
                                 kMinBucketBits, kMaxBucketBits);
  ring_.resize(std::size_t{1} << (kHorizonBits - bucket_bits_));
  ring_mask_ = ring_.size() - 1;
  current_bucket_ = start_ns >> bucket_bits_;
  clock_ns_ = start_ns;
}

void CalendarQueue::grow_pool() {
  const void* const events = pool_mapping_.append_bytes(kPoolGrowthEvents * sizeof(Event));
  for (const Event& event : std::span(static_cast<const Event*>(events), kPoolGrowthEvents))
    release(event);
}

void CalendarQueue::schedule_outside_ring(const Event& event) {
  if (event.time_ns < clock_ns_) throw_causality_violation(event);
  if (static_cast<std::uint64_t>(event.time_ns >> bucket_bits_) != current_bucket_) {
    DistantBucket& bucket = distant_buckets_[round_up(event.time_ns + 1, 1 << (kHorizonBits - 1))];
    bucket.earliest_ns = std::min(bucket.earliest_ns, event.time_ns);
    return bucket.events.push_back(&event);
  }
  late_events_.push_back(&pool_[get_slot(event)]);
  std::ranges::push_heap(late_events_, is_after);
  limit_ = std::min(limit_, static_cast<Entry>(event.time_ns) << (64 - bucket_bits_));
}

void CalendarQueue::throw_causality_violation(const Event& event) const {
  throw Error(
      "causality violation: an event of flow {} at node {} has time {} ns, but the worker's clock "
      "is at {} ns",
      event.get_flow(), NodeId{event.node}, event.time_ns, clock_ns_);
}

TimeNs CalendarQueue::get_next_time_ns() const {
  TimeNs next_ns = late_events_.empty() ? kInfiniteTime : late_events_.front()->time_ns;
  if (sorted_[cursor_] != kSentinel)
    next_ns = std::min(next_ns, get_event(sorted_[cursor_]).time_ns);
  if (next_ns != kInfiniteTime) return next_ns;
  if (!distant_buckets_.empty()) next_ns = distant_buckets_.begin()->second.earliest_ns;
  for (std::uint64_t distance = 1; distance <= ring_mask_; ++distance) {
    const std::vector<Entry>& bucket = ring_[(current_bucket_ + distance) & ring_mask_];
    if (!bucket.empty()) return std::min(next_ns, get_event(std::ranges::min(bucket)).time_ns);
  }
  return next_ns;
}

bool CalendarQueue::find_bucket(TimeNs bound_ns) {
  // The current bucket never passes that of `bound_ns`, where further events may yet be scheduled.
  while (sorted_[cursor_] == kSentinel && late_events_.empty() &&
         current_bucket_ < static_cast<std::uint64_t>(bound_ns >> bucket_bits_)) {
    open_next_bucket();
  }
  bucket_end_ns_ = static_cast<TimeNs>((current_bucket_ + 1) << bucket_bits_);
  update_limit(bound_ns);
  return sorted_[cursor_] < limit_ ||
         (!late_events_.empty() && late_events_.front()->time_ns < bound_ns);
}

void CalendarQueue::update_limit(TimeNs bound_ns) {
  if (!late_events_.empty()) bound_ns = std::min(bound_ns, late_events_.front()->time_ns);
  const TimeNs offset_ns =
      std::max<TimeNs>(bound_ns - static_cast<TimeNs>(current_bucket_ << bucket_bits_), 0);
  limit_ = offset_ns >> bucket_bits_ != 0 ? kSentinel
                                          : static_cast<Entry>(offset_ns) << (64 - bucket_bits_);
}

bool CalendarQueue::is_next(Entry entry, TimeNs bound_ns) const {
  return entry != kSentinel && get_event(entry).time_ns < bound_ns &&
         (late_events_.empty() || !is_before(*late_events_.front(), get_event(entry)));
}

Event* CalendarQueue::take_late_event(TimeNs bound_ns) {
  if (late_events_.empty() || late_events_.front()->time_ns >= bound_ns) return nullptr;
  std::ranges::pop_heap(late_events_, is_after);
  Event& event = *late_events_.back();
  late_events_.pop_back();
  update_limit(bound_ns);
  return &event;
}

void CalendarQueue::open_next_bucket() {
  ++current_bucket_;
  if (!ring_[current_bucket_ & ring_mask_].empty()) sort_current_bucket();
  const auto horizon_ns = static_cast<TimeNs>((current_bucket_ + ring_.size()) << bucket_bits_);
  if (distant_buckets_.empty() || distant_buckets_.begin()->first > horizon_ns) return;
  for (const Event* event : distant_buckets_.begin()->second.events) schedule(*event);
  distant_buckets_.erase(distant_buckets_.begin());
}

void CalendarQueue::sort_current_bucket() {
  const auto is_entry_before = [this](Entry left, Entry right) {
    return (left ^ right) >> 32 != 0 ? left < right : is_before(get_event(left), get_event(right));
  };
  std::vector<Entry>& bucket = ring_[current_bucket_ & ring_mask_];
  cursor_ = 0;
  sorted_.resize(std::max(sorted_.size(), bucket.size() + 3 * kStageDistance));
  sort_uniform_keys(bucket, sorted_.data(), bin_offsets_, is_entry_before);
  std::fill_n(&sorted_[bucket.size()], 3 * kStageDistance, kSentinel);
  // The storage is in the cache now, so it moves to a bucket that is about to fill.
  constexpr TimeNs kReuseDistanceNs = 6 * kMillisecond;
  std::vector<Entry>& later =
      ring_[(current_bucket_ + (kReuseDistanceNs >> bucket_bits_)) & ring_mask_];
  bucket.assign(later.begin(), later.end());
  bucket.swap(later);
  bucket.clear();
}

}  // namespace orbitwarp
