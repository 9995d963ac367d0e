#include "parallel/machine/checkpoint_schedule.h"

#include <gmock/gmock.h>

namespace orbitwarp {
namespace {

using testing::ElementsAre;

struct MirroredScheduleTest : testing::Test {
  /// In seconds, for an epoch of 15 s.
  std::vector<double> plan_cuts(Epoch epoch, double pace) {
    const TimeNs end_ns = 15 * kSecond * (epoch + 1);
    std::vector<double> cuts_s;
    for (TimeNs time_ns = 15 * kSecond * epoch;
         (time_ns = schedule.plan_cut_ns(epoch, time_ns, end_ns, pace)) != kInfiniteTime;)
      cuts_s.push_back(static_cast<double>(time_ns) / kSecond);
    return cuts_s;
  }

  std::vector<Epoch> list_boundaries(bool is_requested, double predicted_s) {
    std::vector<Epoch> boundaries;
    for (Epoch epoch = 0; epoch < job.end_epoch; ++epoch) {
      if (schedule.decide_boundary(epoch, is_requested, predicted_s))
        boundaries.push_back(epoch + 1);
    }
    return boundaries;
  }

  MachineJob job{.machines = {{}, {.mirror = CopyAddress()}}, .end_epoch = 20};
  CheckpointSchedule schedule{job};
};

TEST_F(MirroredScheduleTest, PlansTwoEarlyCutsAndThenEqualStagesOfAboutTenSeconds) {
  EXPECT_THAT(plan_cuts(0, /*pace=*/2),
              ElementsAre(1, 2, testing::DoubleNear(6.33, 0.01), testing::DoubleNear(10.67, 0.01)));
  EXPECT_THAT(plan_cuts(1, /*pace=*/2), ElementsAre(20, 25));
  EXPECT_THAT(plan_cuts(2, /*pace=*/0.5), ElementsAre());
}

TEST_F(MirroredScheduleTest, MultipliesThePaceByTheFactorOfTheJob) {
  job.pace_factor = 4;
  plan_cuts(0, /*pace=*/0.5);
  EXPECT_THAT(plan_cuts(1, /*pace=*/0.5), ElementsAre(20, 25));
  EXPECT_THAT(list_boundaries(/*is_requested=*/false, 0.125),
              ElementsAre(1, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20));
}

TEST_F(MirroredScheduleTest, IgnoresRequests) {
  EXPECT_THAT(list_boundaries(/*is_requested=*/true, 0.25), ElementsAre(1, 2, 6, 10, 14, 18, 20));
}

TEST_F(MirroredScheduleTest, EndsSegmentsEvenIfTheEventsTakeNoTime) {
  EXPECT_THAT(list_boundaries(/*is_requested=*/false, 0), ElementsAre(1, 2, 10, 18, 20));
}

}  // namespace
}  // namespace orbitwarp
