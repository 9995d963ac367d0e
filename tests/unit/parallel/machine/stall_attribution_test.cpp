#include "parallel/machine/stall_attribution.h"

#include <gtest/gtest.h>

namespace orbitwarp {
namespace {

using enum TimeCategory;

constexpr double kToleranceS = 1e-9;

/// One second, of which 0.6 s were computing and the rest waiting for machine 1.
WorkerCounts make_interval(double cpu_s) {
  WorkerCounts interval{.wall_s = 1, .peers_s = {0, 0.4}, .cpu_s = cpu_s};
  interval.categories[kComputing] = 0.6;
  interval.categories[kWaitingForMachines] = 0.4;
  return interval;
}

void expect_times(WorkerCounts interval, double pause_s, double computing_s, double waiting_s,
                  double preempted_s, double stalled_s) {
  StallAttribution().attribute_stalls(interval, pause_s);
  EXPECT_NEAR(interval.categories[kComputing], computing_s, kToleranceS);
  EXPECT_NEAR(interval.categories[kWaitingForMachines], waiting_s, kToleranceS);
  EXPECT_NEAR(interval.peers_s[1], waiting_s, kToleranceS);
  EXPECT_NEAR(interval.categories[kPreempted], preempted_s, kToleranceS);
  EXPECT_NEAR(interval.categories[kStalled], stalled_s, kToleranceS);
}

TEST(StallAttribution, SleepIsNoStall) {
  WorkerCounts interval = make_interval(0.6);
  interval.asleep_s = 0.4;
  expect_times(interval, 0, 0.6, 0.4, 0, 0);
}

TEST(StallAttribution, StolenTimeLeavesTheCategoryInWhichItFell) {
  WorkerCounts interval = make_interval(0.7);
  interval.polling_gaps_s = 0.1;
  expect_times(interval, 0, 0.4, 0.3, 0, 0.3);
}

TEST(StallAttribution, YieldingWhilePollingStaysWaiting) {
  WorkerCounts interval = make_interval(0.7);
  interval.polling_gaps_s = 0.1;
  interval.run_delay_s = 0.3;
  expect_times(interval, 0, 0.4, 0.4, 0.2, 0);
}

TEST(StallAttribution, APauseCountsOnceWhetherTheWorkerSleptOrNot) {
  WorkerCounts interval = make_interval(0.6);
  interval.asleep_s = 0.4;
  expect_times(interval, 0.3, 0.6, 0.1, 0, 0.3);
  expect_times(make_interval(0.7), 0.3, 0.3, 0.4, 0, 0.3);
}

TEST(StallAttribution, CoarseCpuTimeDoesNotAccumulate) {
  StallAttribution attribution;
  double stalled_s = 0;
  for (int index = 0; index < 100; ++index) {
    WorkerCounts interval = make_interval(index % 2 == 0 ? 1.004 : 0.996);
    attribution.attribute_stalls(interval, 0);
    stalled_s += interval.categories[kStalled];
  }
  EXPECT_NEAR(stalled_s, 0, kToleranceS);
}

TEST(StallAttribution, ALongWakeupDelayIsSubtractedFromLaterWaiting) {
  StallAttribution attribution;
  double stalled_s = 0;
  for (int index = 0; index < 5; ++index) {
    WorkerCounts interval = make_interval(1);
    interval.wakeup_delay_s = index == 0 ? 1.5 : 0;
    attribution.attribute_stalls(interval, 0);
    stalled_s += interval.categories[kStalled];
  }
  EXPECT_NEAR(stalled_s, 1.5, kToleranceS);
}

}  // namespace
}  // namespace orbitwarp
