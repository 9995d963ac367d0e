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

/// Follows a run whose prediction is right, but whose stages also spend `cut_s` in `category` on a
/// second machine, for which the first one waits. Returns the pace factor of its last generation.
double find_last_pace_factor(double cut_s, TimeCategory category) {
  MachineJob job{.stop_ns = 1000 * kSecond};
  for (int generation = 0; generation < 20; ++generation) {
    PaceMeter meter(job);
    for (int stage = 0; stage < 10 && !meter.needs_new_generation(); ++stage) {
      const double computing_s = (stage < 2 ? 2 : 10) / job.pace_factor;
      job.start_ns += static_cast<TimeNs>(computing_s * kSecond / 10);
      std::vector shares(2, SegmentShare{{.end_ns = job.start_ns,
                                          .ends_within_epoch = true,
                                          .usage = {.wall_s = computing_s + cut_s},
                                          .predicted_s = computing_s}});
      shares[0].usage.busiest_worker[TimeCategory::kWaitingForMachines] = cut_s;
      shares[1].usage.busiest_worker[category] = cut_s;
      meter.record_segment({.shares = shares});
    }
    if (!meter.needs_new_generation()) break;
    job.pace_factor = meter.get_pace_factor();
  }
  return job.pace_factor;
}

TEST(PaceMeter, SlowCutsOfAnyMachineEndNoGeneration) {
  for (const TimeCategory category :
       {TimeCategory::kHandoff, TimeCategory::kPlanning, TimeCategory::kDisk}) {
    for (const double cut_s : {6, 30}) EXPECT_EQ(find_last_pace_factor(cut_s, category), 1);
  }
}

TEST(PaceMeter, StagesKeepTheirWorkIfEachCutWaitsForTheNetwork) {
  for (const double cut_s : {6, 30})
    EXPECT_LE(find_last_pace_factor(cut_s, TimeCategory::kWaitingForMachines), 8.001);
}

}  // namespace
}  // namespace orbitwarp
