#include "tools/profile/profile.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace orbitwarp {
namespace {

using enum TimeCategory;
using testing::HasSubstr;

/// 100 s of a machine with 8 cores, in which an event takes 100 ns.
MachineUsage make_usage(double stalled_s) {
  MachineUsage usage{.wall_s = 100, .core_s = 800, .packet_events = 1'600'000'000};
  usage.busiest_worker[kComputing] = 20;
  usage.busiest_worker[kStalled] = stalled_s;
  usage.busiest_worker[kWaitingForMachines] = 80 - stalled_s;
  usage.workers.add_times(usage.busiest_worker, 8);
  usage.waiting_by_peer_s = {{"node77", 400 - 5 * stalled_s}};
  return usage;
}

TEST(Profile, TheTextOfALargeRunIsShortAndNamesItsSlowestMachine) {
  const PhaseTimes times{1, 2, 3, "node77"};
  RunProfile profile{.elapsed_s = 100, .generations = {{.loading = times, .planning = times}}};
  for (int index = 0; index < 125; ++index)
    profile.machines["node" + std::to_string(index)] = make_usage(index == 77 ? 60 : index % 5);
  for (Epoch epoch = 0; epoch < 80; ++epoch)
    profile.epochs.push_back({epoch, 0, times, times, times, times, times});
  const nlohmann::ordered_json description = describe_profile({}, profile);
  EXPECT_DOUBLE_EQ(description["limit"]["wall_s"], 20);

  const std::string text = format_profile(description, /*lists_all=*/false);
  EXPECT_LT(std::ranges::count(text, '\n'), 70);
  EXPECT_THAT(text, HasSubstr("limited by  node77 (stalled)"));
  EXPECT_THAT(text, HasSubstr("12 of 125"));
  EXPECT_THAT(text, HasSubstr("epoch 79 commit"));
  EXPECT_GT(std::ranges::count(format_profile(description, /*lists_all=*/true), '\n'), 125 + 400);
}

TEST(Profile, AResizeIsNoRestartAndTheLimitCountsTheMeanCores) {
  RunProfile profile{.elapsed_s = 200,
                     .earlier_packet_events = 3'200'000'000,
                     .machines = {{"a", make_usage(0)}},
                     .earlier_machines = {{"a", make_usage(0)}, {"b", make_usage(0)}},
                     .earlier_wall_s = 100};
  profile.generations = {{.end_s = 100}, {.start_s = 100, .lost_s = 50}};
  const nlohmann::ordered_json description = describe_profile({}, profile);
  EXPECT_EQ(description["generations"][1]["kind"], "resume");
  EXPECT_EQ(description["limited_by"]["cause"], "waiting");
  EXPECT_DOUBLE_EQ(description["limit"]["cores"], 12);
  EXPECT_DOUBLE_EQ(description["limit"]["wall_s"], 40);
}

}  // namespace
}  // namespace orbitwarp
