#include "cluster/scheduler/layout_choice.h"

#include <gtest/gtest.h>

namespace orbitwarp {
namespace {

constexpr double kRoundTripS = 2e-3;
constexpr double kLightEventRate = 3e6;
constexpr double kHeavyEventRate = 3e9;

NodeResources make_capacities() {
  NodeResources capacities;
  for (int node = 0; node < 8; ++node)
    capacities[std::to_string(node)] = {128, 8, 1L << 35, 1L << 40};
  return capacities;
}

std::size_t count_machines(const RunDemand& demand, std::size_t run_count) {
  const NodeResources capacities = make_capacities();
  return choose_layout(choose_machine_count(demand, capacities, kRoundTripS, run_count), capacities,
                       capacities)
      .layout.size();
}

TEST(LayoutChoice, PartitionsOnlyHeavyTrafficOnAnIdleCluster) {
  EXPECT_EQ(count_machines({.useful_process_count = 30, .event_rate = kLightEventRate}, 1), 1);
  const RunDemand heavy{.useful_process_count = 1000, .event_rate = kHeavyEventRate};
  EXPECT_EQ(count_machines(heavy, 1), 8);
  EXPECT_EQ(count_machines(heavy, 2), 1);
}

TEST(LayoutChoice, SpreadsMoreProcessesThanCoresOverAnIdleCluster) {
  for (const auto& [process_count, expected_count] :
       {std::pair(8, 1), {9, 1}, {32, 4}, {256, 8}, {1000, 8}}) {
    const RunDemand demand{.process_count = process_count, .event_rate = kLightEventRate};
    EXPECT_EQ(count_machines(demand, 1), expected_count) << process_count;
  }
  RunDemand demand{.process_count = 100, .event_rate = kLightEventRate};
  EXPECT_EQ(count_machines(demand, 2), 1);
  demand.is_replicated = false;
  EXPECT_EQ(count_machines(demand, 1), 1);
  EXPECT_EQ(count_machines({.process_count = 100, .event_rate = 1e4}, 1), 1);
}

TEST(LayoutChoice, KeepsLightTrafficOnOneMachineUnderTheWindowProtocol) {
  const RunDemand demand{
      .process_count = 100,
      .event_rate = kLightEventRate,
      .is_replicated = ExecutionOptions{.sync = SyncMode::kWindow}.get_forced_replication()};
  EXPECT_EQ(count_machines(demand, 1), 1);
}

TEST(LayoutChoice, GivesTimeRangesTheirShareOfTheMachines) {
  TimeRangePlan plan{.statistics_shape = {.epoch_count = 80}};
  EXPECT_EQ(count_machines({.time_ranges = plan}, 1), 8);
  EXPECT_EQ(count_machines({.time_ranges = plan}, 4), 2);
  EXPECT_EQ(count_machines({.time_ranges = plan}, 20), 1);
  plan.range_count = 3;
  EXPECT_EQ(count_machines({.machine_count = 5, .time_ranges = plan}, 1), 3);
}

TEST(LayoutChoice, GivesEachProcessACoreOnAtMostOneMachinePerSegment) {
  const TimeRangePlan plan{.statistics_shape = {.epoch_count = 6}};
  EXPECT_EQ(count_machines({.machine_count = 8, .time_ranges = plan}, 1), 3);
  EXPECT_EQ(count_machines({.process_count = 24, .time_ranges = plan}, 1), 3);
  EXPECT_EQ(count_machines({.process_count = 33, .time_ranges = plan}, 1), 5);
  EXPECT_EQ(count_machines({.process_count = 99, .time_ranges = plan}, 1), 6);
  EXPECT_EQ(count_machines({.process_count = 99, .machine_count = 8, .time_ranges = plan}, 1), 6);
}

/// The machine count for which a heavy run on `machine_count` machines would restart.
std::uint32_t find_resized_count(std::uint32_t machine_count, std::optional<GenerationTimes> times,
                                 double remaining_s = 1000) {
  const NodeResources capacities = make_capacities();
  QueueEntry run{.demand = {.useful_process_count = 1000, .event_rate = kHeavyEventRate},
                 .layout = {capacities.begin(), std::next(capacities.begin(), machine_count)},
                 .remaining_s = remaining_s,
                 .generation_times = times};
  choose_machine_counts({&run, 1}, capacities, kRoundTripS, 1);
  return std::max(run.fastest_layout.machine_count, machine_count);
}

TEST(LayoutChoice, ResizesOnlyIfMeasurementsPredictAClearGain) {
  const GenerationTimes computing{.network_share = 0.1, .startup_s = 5};
  EXPECT_GE(find_resized_count(2, computing), 7);
  EXPECT_EQ(find_resized_count(6, computing), 6);
  EXPECT_EQ(find_resized_count(2, std::nullopt), 2);
  EXPECT_EQ(find_resized_count(2, computing, std::numeric_limits<double>::infinity()), 2);
  EXPECT_EQ(find_resized_count(2, computing, 15), 2);
  EXPECT_EQ(find_resized_count(2, GenerationTimes{.network_share = 0.8, .startup_s = 5}), 2);
  EXPECT_EQ(find_resized_count(2, GenerationTimes{.network_share = 0.1, .startup_s = 400}), 2);
}

TEST(LayoutChoice, CountNeverGrowsWithTheRoundTrip) {
  NodeResources capacities;
  for (int node = 0; node < 32; ++node)
    capacities[std::to_string(node)] = make_capacities().begin()->second;
  const RunDemand demand{.useful_process_count = 1000, .event_rate = kHeavyEventRate};
  std::uint32_t previous_count = capacities.size();
  for (int step = 1; step <= 40; ++step) {
    const std::uint32_t count =
        choose_machine_count(demand, capacities, step * 1e-4, 1).machine_count.value_or(1);
    EXPECT_LE(count, previous_count) << step;
    previous_count = count;
  }
  EXPECT_LT(previous_count, 16);
}

TEST(LayoutChoice, GivesAMillionSubscribersAboutTenOf32Machines) {
  NodeResources capacities;
  for (int node = 0; node < 32; ++node)
    capacities[std::to_string(node)] = make_capacities().begin()->second;
  const RunDemand demand{.useful_process_count = 1000, .event_rate = 1.2e9, .is_replicated = false};
  const auto count = choose_machine_count(demand, capacities, kRoundTripS, 1).machine_count;
  EXPECT_GE(count, 8);
  EXPECT_LE(count, 12);
}

TEST(LayoutChoice, GivesAMillionSubscribersMostOfTheQuietHalfOf32Machines) {
  NodeResources capacities;
  for (int node = 0; node < 32; ++node) {
    Resources& capacity = capacities[std::to_string(node)] = make_capacities().begin()->second;
    capacity.condition = {.stall_share = node < 16 ? 0.015 : 0.05, .is_measured = true};
  }
  const RunDemand demand{.useful_process_count = 1000, .event_rate = 1.2e9, .is_replicated = false};
  const auto count = choose_machine_count(demand, capacities, 1.5e-3, 1).machine_count;
  EXPECT_GE(count, 13);
  EXPECT_LE(count, 16);
}

TEST(LayoutChoice, NamesALayoutThatLosesToOneMachine) {
  const auto is_slow = [](const RunDemand& demand) {
    return describe_slow_layout(demand, make_capacities(), kRoundTripS).has_value();
  };
  EXPECT_FALSE(is_slow({.event_rate = kLightEventRate}));
  EXPECT_TRUE(is_slow({.machine_count = 8, .event_rate = kLightEventRate}));
  EXPECT_TRUE(is_slow({.process_count = 100, .event_rate = kLightEventRate}));
  EXPECT_FALSE(is_slow({.machine_count = 8, .event_rate = kHeavyEventRate}));
}

}  // namespace
}  // namespace orbitwarp
