#include "parallel/placement/lookahead.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace orbitwarp {
namespace {

RC_GTEST_PROP(LookaheadTable, SafeTimeIsTheEarliestPossibleArrival, ()) {
  const TimeNs start_ns = *rc::gen::inRange<TimeNs>(0, 100 * kSecond);
  const SliceGrid grid(start_ns, start_ns + *rc::gen::inRange<TimeNs>(1, 20 * kSecond));
  LookaheadTable table;
  std::vector<std::pair<std::size_t, TimeNs>> links(*rc::gen::inRange(1, 30));
  for (auto& [slice, delay_ns] : links) {
    slice = *rc::gen::inRange<std::size_t>(0, grid.get_slice_count());
    delay_ns = *rc::gen::inRange<TimeNs>(kMicrosecond, 5 * kSecond);
    table.add_link(grid, slice, delay_ns);
  }

  const TimeNs send_ns = *rc::gen::inRange(start_ns, grid.get_end_ns());
  TimeNs expected_ns = kInfiniteTime;
  for (const auto& [slice, delay_ns] : links) {
    if (send_ns >= grid.get_boundary_ns(slice + 1)) continue;
    expected_ns = std::min(expected_ns, std::max(send_ns, grid.get_boundary_ns(slice)) + delay_ns);
  }
  RC_ASSERT(table.get_safe_time_ns(grid, send_ns) == expected_ns);
}

}  // namespace
}  // namespace orbitwarp
