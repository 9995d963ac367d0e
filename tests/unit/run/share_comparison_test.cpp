#include "run/share_comparison.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace orbitwarp {
namespace {

SegmentShare create_share(TimeNs end_ns) { return {{.end_ns = end_ns, .digest = 7}, "node"}; }

TEST(ShareComparison, DetectsADifferenceInEachComparedValue) {
  const std::vector<std::function<void(SegmentShare&)>> changes = {
      [](SegmentShare& share) { ++share.first_epoch; },
      [](SegmentShare& share) { ++share.end_ns; },
      [](SegmentShare& share) { --share.end_ns; },
      [](SegmentShare& share) { ++share.digest; },
      [](SegmentShare& share) { ++share.transfer_balance; },
      [](SegmentShare& share) { ++share.packet_events; }};
  for (const auto& change : changes) {
    ShareComparison comparison(0);
    SegmentShare share = create_share(10);
    comparison.add_share(1, share);
    change(share);
    EXPECT_THROW(comparison.add_share(0, share), Error);
  }
}

TEST(ShareComparison, ReportsOfAnAdoptedGenerationMayBeginAtDifferentSegments) {
  for (const std::uint32_t first_copy : {0, 1}) {
    ShareComparison comparison(/*start_ns=*/4);
    for (const std::uint32_t copy : {first_copy, 1 - first_copy}) {
      for (TimeNs end_ns = copy == 0 ? 3 : 1; end_ns <= (copy == 0 ? 5 : 3); ++end_ns)
        comparison.add_share(copy, create_share(end_ns));
    }
    EXPECT_EQ(comparison.count_missing_shares(0, 5), 0U);
    EXPECT_EQ(comparison.count_missing_shares(1, 5), 2U);
    SegmentShare share = create_share(4);
    ++share.digest;
    EXPECT_THROW(comparison.add_share(1, share), Error);
  }
}

}  // namespace
}  // namespace orbitwarp
