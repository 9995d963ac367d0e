#include "parallel/placement/machine_speeds.h"

#include <gmock/gmock.h>

namespace orbitwarp {
namespace {

auto match_values(const std::vector<double>& values) {
  return testing::Pointwise(testing::DoubleNear(0.01), values);
}

/// Each machine has the same work, which takes `duration_s` at speed 1.
void add_stage(SpeedEstimator& estimator, double duration_s, const std::vector<double>& speeds) {
  std::vector<MachineWork> stage(speeds.size());
  std::ranges::transform(speeds, stage.begin(), [&](double speed) {
    return MachineWork{1e8 * duration_s, duration_s / speed};
  });
  estimator.add_stage(stage);
}

TEST(SpeedEstimator, FollowsSmallDifferencesOnlyAfterALongMeasurement) {
  SpeedEstimator estimator;
  EXPECT_THAT(estimator.get_speeds(), testing::IsEmpty());
  add_stage(estimator, 0.5, {0.5, 0.93, 1, 1.08, 2});
  EXPECT_THAT(estimator.get_speeds(), match_values({0.5, 0.9, 0.9, 0.9, 0.9}));
  add_stage(estimator, 5, {0.5, 0.93, 1, 1.08, 2});
  EXPECT_THAT(estimator.get_speeds(), match_values({0.5, 0.93, 1, 1.08, 1.25}));
}

TEST(SpeedEstimator, DiscountsAStallInAShortLastStage) {
  SpeedEstimator estimator;
  add_stage(estimator, 10, {1, 1, 1});
  add_stage(estimator, 0.05, {0.4, 1, 1});
  EXPECT_THAT(estimator.get_speeds(), match_values({1, 1, 1}));
}

TEST(SpeedEstimator, RelievesASlowedMachineAtOnceAndRestoresItsShareLater) {
  SpeedEstimator estimator;
  for (int stage = 0; stage < 50; ++stage) add_stage(estimator, 4, {1, 1, 1});
  add_stage(estimator, 2, {0.2, 1, 1});
  EXPECT_LT(estimator.get_speeds().front(), 0.7);
  for (int stage = 0; stage < 25; ++stage) add_stage(estimator, 4, {1, 1, 1});
  EXPECT_THAT(estimator.get_speeds(), match_values({1, 1, 1}));
}

TEST(SpeedEstimator, RequestsAPlacementOnlyForAClearGain) {
  SpeedEstimator estimator;
  add_stage(estimator, 0.1, {0.7, 1, 1});
  EXPECT_FALSE(estimator.is_placement_outdated(std::vector<double>{6, 6, 6}));
  add_stage(estimator, 5, {0.7, 1, 1});
  EXPECT_TRUE(estimator.is_placement_outdated(std::vector<double>{6, 6, 6}));
  EXPECT_FALSE(estimator.is_placement_outdated(std::vector<double>{0.77, 1, 1}));
  EXPECT_FALSE(estimator.is_placement_outdated(estimator.get_speeds()));
}

TEST(SpeedEstimator, LimitsTheSpeedOfACoreAndNotThatOfALargeMachine) {
  SpeedEstimator estimator;
  estimator.add_stage(std::vector<MachineWork>{{4e9, 10, 28}, {1e9, 10, 7}, {1e9, 10, 7}});
  EXPECT_THAT(estimator.get_speeds(), match_values({28, 7, 7}));
}

TEST(SpeedEstimator, LeavesSomeLoadToAMachineWithoutEvents) {
  SpeedEstimator estimator;
  estimator.add_stage(std::vector<MachineWork>{{0, 0}, {1e9, 10}, {1e9, 10}});
  EXPECT_THAT(estimator.get_speeds(), match_values({0.11, 1, 1}));
}

}  // namespace
}  // namespace orbitwarp
