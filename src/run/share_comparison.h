#pragma once

#include <array>
#include <deque>

#include "run/complete_segment.h"
#include "run/timing.h"

namespace orbitwarp {

/// Compares the output of the two copies of one machine, segment by segment.
class ShareComparison {
 public:
  /// The reports of either copy may begin at any segment that ends by `start_ns`.
  explicit ShareComparison(TimeNs start_ns) : start_ns_(start_ns) {}

  /// Throws Error if the other copy has reported something else for that segment.
  void add_share(std::uint32_t copy_index, const SegmentShare& share);

  /// How many segments that end by `end_ns` only the other copy has written.
  std::size_t count_missing_shares(std::uint32_t copy_index, TimeNs end_ns) const;
  /// Since when the copy owes the segment that ends at `end_ns`, or by default its oldest one.
  /// Absent if it does not.
  std::optional<SteadyClock::time_point> find_due_time(
      std::uint32_t copy_index, std::optional<TimeNs> end_ns = std::nullopt) const;

 private:
  struct PendingShare {
    SegmentShare share;
    SteadyClock::time_point report_time = SteadyClock::now();
  };

  TimeNs start_ns_;
  /// By copy index: what the other copy has not written yet. One of them is empty.
  std::array<std::deque<PendingShare>, 2> pending_shares_;
};

}  // namespace orbitwarp
