#include "run/pace_meter.h"

#include <gtest/gtest.h>

namespace orbitwarp {
namespace {

struct PaceMeterTest : testing::Test {
  /// Records a segment of one simulated second. Returns whether the job should end.
  bool record_segment(double predicted_s, double wall_s, bool is_cut = true,
                      double waiting_for_commit_s = 0) {
    SegmentShare share{{.end_ns = end_ns += kSecond,
                        .ends_within_epoch = is_cut,
                        .usage = {.wall_s = wall_s},
                        .predicted_s = predicted_s}};
    share.usage.busiest_worker[TimeCategory::kWaitingForCommit] = waiting_for_commit_s;
    meter.record_segment({.shares = {share}});
    return meter.needs_new_generation();
  }

  TimeNs end_ns = 0;
  PaceMeter meter{MachineJob{.stop_ns = 100 * kSecond}};
};

TEST_F(PaceMeterTest, TwoEarlyStagesPredictThatTheRegularOnesAreTooLong) {
  EXPECT_FALSE(record_segment(2, 8));
  EXPECT_TRUE(record_segment(2, 6));
  EXPECT_EQ(meter.get_pace_factor(), 3);
}

TEST_F(PaceMeterTest, IgnoresSinglePauses) {
  for (const double wall_s : {10, 40, 10, 40}) EXPECT_FALSE(record_segment(10, wall_s));
  EXPECT_EQ(meter.get_pace_factor(), 1);
}

TEST_F(PaceMeterTest, IgnoresSlowCommits) {
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(record_segment(10, 60, true, 50));
}

TEST_F(PaceMeterTest, WholeEpochsCountByTheirOwnLength) {
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(record_segment(1, 20, /*is_cut=*/false));
  EXPECT_FALSE(record_segment(1, 25, /*is_cut=*/false));
  EXPECT_TRUE(record_segment(1, 25, /*is_cut=*/false));
}

TEST_F(PaceMeterTest, RunThatEndsWithinTheBoundContinues) {
  end_ns = 95 * kSecond;
  record_segment(2, 2);
  for (int count = 0; count < 2; ++count) EXPECT_FALSE(record_segment(2, 10));
}

}  // namespace
}  // namespace orbitwarp
