#include "run/run_options.h"

#include <gtest/gtest.h>

namespace orbitwarp {
namespace {

TEST(LocalProcessCount, LeavesAQuarterOfALargeMachineSpareForALightRun) {
  EXPECT_EQ(choose_local_process_count(/*useful_count=*/63, /*core_count=*/32, 1), 24U);
  EXPECT_EQ(choose_local_process_count(/*useful_count=*/64, /*core_count=*/32, 1), 28U);
  EXPECT_EQ(choose_local_process_count(/*useful_count=*/256, /*core_count=*/32, 1), 32U);
  EXPECT_EQ(choose_local_process_count(/*useful_count=*/20, /*core_count=*/32, 1), 20U);
  EXPECT_EQ(choose_local_process_count(/*useful_count=*/31, /*core_count=*/31, 1), 31U);
}

TEST(LocalProcessCount, LeavesCoresForThePlannersOfTimeRanges) {
  EXPECT_EQ(choose_local_process_count(100, /*core_count=*/16, /*range_count=*/2), 12U);
  EXPECT_EQ(choose_local_process_count(100, /*core_count=*/8, /*range_count=*/2), 8U);
  EXPECT_EQ(choose_local_process_count(2, /*core_count=*/16, /*range_count=*/3), 6U);
}

}  // namespace
}  // namespace orbitwarp
