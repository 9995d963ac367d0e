// Lookahead that follows the geometry. docs/synchronization.md has the safety argument.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "orbitwarp/types.h"

namespace orbitwarp {

inline constexpr std::size_t kMaxSliceCount = 8;

/// Divides an epoch into slices of at least about a second.
class SliceGrid {
 public:
  SliceGrid() = default;
  SliceGrid(TimeNs start_ns, TimeNs end_ns)
      : start_ns_(start_ns),
        end_ns_(end_ns),
        slice_count_(std::clamp<TimeNs>((end_ns - start_ns) / kSecond, 1, kMaxSliceCount)),
        slice_ns_((end_ns - start_ns + slice_count_ - 1) / slice_count_) {}

  /// Makes a cut at `time_ns` the start. The slices stay as they are.
  void start_at_cut(TimeNs time_ns) { cut_ns_ = time_ns; }

  TimeNs get_start_ns() const { return std::max(start_ns_, cut_ns_); }
  TimeNs get_end_ns() const { return end_ns_; }
  std::size_t get_slice_count() const { return slice_count_; }
  std::size_t get_slice(TimeNs time_ns) const { return (time_ns - start_ns_) / slice_ns_; }
  /// The start of `slice`, which may be get_slice_count().
  TimeNs get_boundary_ns(std::size_t slice) const {
    return std::min(start_ns_ + static_cast<TimeNs>(slice) * slice_ns_, end_ns_);
  }

 private:
  TimeNs start_ns_ = 0;
  TimeNs end_ns_ = 0;
  TimeNs cut_ns_ = 0;
  TimeNs slice_count_ = 1;
  TimeNs slice_ns_ = 1;
};

/// Bounds the arrival times of the packets on a set of links.
class LookaheadTable {
 public:
  /// Includes a link on which a packet sent during `slice` takes at least `delay_ns`.
  void add_link(const SliceGrid& grid, std::size_t slice, TimeNs delay_ns) {
    slices_[slice].delay_ns = std::min(slices_[slice].delay_ns, delay_ns);
    const TimeNs arrival_ns = grid.get_boundary_ns(slice) + delay_ns;
    while (slice > 0 && arrival_ns < slices_[slice - 1].later_arrival_ns) {
      slices_[--slice].later_arrival_ns = arrival_ns;
    }
  }

  /// No packet sent at or after `send_ns`, within the epoch, arrives before the returned time. It
  /// never decreases as `send_ns` grows.
  TimeNs get_safe_time_ns(const SliceGrid& grid, TimeNs send_ns) const {
    if (send_ns >= grid.get_end_ns()) return kInfiniteTime;
    const Slice& slice = slices_[grid.get_slice(send_ns)];
    return std::min(send_ns + slice.delay_ns, slice.later_arrival_ns);
  }

 private:
  struct Slice {
    TimeNs delay_ns = kInfiniteTime;
    /// The earliest arrival of a packet sent in any later slice.
    TimeNs later_arrival_ns = kInfiniteTime;
  };
  std::array<Slice, kMaxSliceCount> slices_;
};

}  // namespace orbitwarp
