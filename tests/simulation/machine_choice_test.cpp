// The choice of a run's machines by their stalls, speed and round trips. All times are virtual.
#include "simulation/choice_cluster.h"

namespace orbitwarp {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

TEST(MachineChoice, RequestedCountTakesTheBestNodesAndStatusNamesTheOthers) {
  ChoiceCluster cluster;
  cluster.set_stall_shares({3, 6}, kNoisyStallShare);
  cluster.get_machine(4).cores.step_s *= 2;
  cluster.get_machine(5).extra_latency = 10ms;
  sleep_for(60s);
  const std::string id = cluster.submit_demand(kHeavyEventRate, 4);
  sleep_for(1s);
  EXPECT_EQ(cluster.get_status(id).state, RunState::kQueued);
  EXPECT_EQ(cluster.get_status(id).reason, "measuring the idle nodes");
  EXPECT_THAT(cluster.wait_for_nodes(id), UnorderedElementsAre(0, 1, 2, 7));
  EXPECT_EQ(cluster.get_slow_reason(3), "its cores stall 30% of the time");
  EXPECT_EQ(cluster.get_slow_reason(4), "it computes 2.0 times as long as the median node");
  EXPECT_THAT(cluster.get_slow_reason(5), HasSubstr("its round trip is"));
  EXPECT_THAT(cluster.get_slow_reason(7), IsEmpty());
}

TEST(MachineChoice, OpenCountLeavesOutTheNoisyNodes) {
  {
    ChoiceCluster cluster;
    EXPECT_EQ(cluster.wait_for_nodes(cluster.submit_demand(kHeavyEventRate)).size(), kNodeCount);
  }
  ChoiceCluster cluster;
  cluster.set_stall_shares({3, 6}, kNoisyStallShare);
  EXPECT_THAT(cluster.wait_for_nodes(cluster.submit_demand(kHeavyEventRate)),
              UnorderedElementsAre(0, 1, 2, 4, 5, 7));
}

TEST(MachineChoice, LateAnswerCountsAgainstANodeUnlessMostAreLate) {
  for (const std::size_t late_count : {1, 6}) {
    ChoiceCluster cluster;
    for (std::size_t index = kNodeCount - late_count; index < kNodeCount; ++index)
      cluster.get_machine(index).extra_latency = 400ms;
    const std::string id = cluster.submit_demand(kHeavyEventRate, 7);
    EXPECT_EQ(cluster.wait_for_nodes(id).contains(7), late_count > 1);
    EXPECT_EQ(cluster.get_slow_reason(7),
              late_count > 1 ? "" : "it did not answer a probe in time");
  }
}

TEST(MachineChoice, IdleClusterAndLightRunsCauseNoProbe) {
  ChoiceCluster cluster;
  sleep_for(60s);
  EXPECT_EQ(wait_for_end(cluster, cluster.submit_demand(kLightEventRate, {}, 20)).state,
            RunState::kFinished);
  EXPECT_THAT(cluster.list_probed_durations(), Each(0ms));
}

TEST(MachineChoice, LightRunStartsDuringAProbe) {
  ChoiceCluster cluster;
  const std::string heavy_id = cluster.submit_demand(kHeavyEventRate, 4);
  const std::string light_id = cluster.submit_demand(kLightEventRate);
  sleep_for(200ms);
  EXPECT_GT(cluster.get_status(light_id).cores, 0);
  EXPECT_EQ(cluster.get_status(heavy_id).cores, 0);
  EXPECT_EQ(cluster.wait_for_nodes(heavy_id).size(), 4);
}

TEST(MachineChoice, StreamOfRunsDoesNotProlongTheWait) {
  ChoiceCluster cluster;
  const std::string id = cluster.submit_demand(kHeavyEventRate, 2);
  for (int count = 0; count < 4; ++count, sleep_for(900ms))
    cluster.submit_demand(kHeavyEventRate, 1);
  EXPECT_GT(cluster.get_status(id).cores, 0);
  EXPECT_THAT(cluster.list_probed_durations(), Each(testing::Le(kMaxCoreProbeDuration)));
}

TEST(MachineChoice, RunThatKeepsFailingDoesNotKeepTheNodesProbing) {
  ChoiceCluster cluster;
  for (std::size_t index = 0; index < kNodeCount; ++index)
    cluster.get_machine(index).process_failure = {MachineFailed::Kind::kDiskFull, "disk full"};
  const std::string id = cluster.submit_demand(kHeavyEventRate, 2);
  sleep_for(120s);
  EXPECT_GT(cluster.get_status(id).restarts, 3U);
  EXPECT_THAT(cluster.list_probed_durations(), Each(kMaxCoreProbeDuration));
}

TEST(MachineChoice, WorkingNodesAreMeasuredWithoutAProbe) {
  ChoiceCluster cluster;
  cluster.report_usage(0.5);
  cluster.set_stall_shares({3}, kNoisyStallShare);
  cluster.get_machine(4).cores.step_s *= 3;
  const std::string id = cluster.submit_demand(kLightEventRate, kNodeCount, 10);
  wait_for_end(cluster, id);
  EXPECT_EQ(cluster.get_slow_reason(3), "its cores stall 30% of the time");
  EXPECT_EQ(cluster.get_slow_reason(4), "it computes 3.0 times as long as the median node");
  EXPECT_THAT(cluster.wait_for_nodes(cluster.submit_demand(kLightEventRate, 6, 10)),
              UnorderedElementsAre(0, 1, 2, 5, 6, 7));
  EXPECT_THAT(cluster.list_probed_durations(), Each(0ms));
  sleep_for(400s);
  EXPECT_THAT(cluster.get_slow_reason(3), IsEmpty());
}

TEST(MachineChoice, RunSpreadsOnceToTheNodesThatAreQuietByThen) {
  ChoiceCluster cluster;
  cluster.report_usage(0);
  cluster.submit_demand(kLightEventRate, 1, 30);
  const std::string id = cluster.submit_demand(kHeavyEventRate);
  ASSERT_THAT(cluster.wait_for_nodes(id), UnorderedElementsAre(4));
  cluster.set_stall_shares({0, 6}, kNoisyStallShare);
  sleep_for(100s);
  EXPECT_EQ(cluster.get_status(id).suspensions, 1U);
  EXPECT_THAT(cluster.wait_for_nodes(id), UnorderedElementsAre(1, 2, 3, 4, 5, 7));
  EXPECT_EQ(cluster.get_machine(1).takeover_count, 1U);
}

TEST(MachineChoice, RunThatWaitsForItsMachinesTakesNoMore) {
  for (const auto& [network_share, expected_suspension_count] : {std::pair(0.1, 1U), {0.8, 0U}}) {
    ChoiceCluster cluster;
    cluster.report_usage(network_share);
    cluster.set_stall_shares({3, 4, 5, 6}, 0.6);
    const std::string id = cluster.submit_demand(kHeavyEventRate);
    ASSERT_EQ(cluster.wait_for_nodes(id).size(), 4);
    cluster.set_stall_shares({3, 4, 5, 6}, 0.02);
    sleep_for(330s);
    EXPECT_EQ(cluster.get_status(id).suspensions, expected_suspension_count) << network_share;
  }
}

/// One test per seed, so that they run in different shards.
using MovingNoiseTest = testing::TestWithParam<int>;

TEST_P(MovingNoiseTest, CausesNoThrashing) {
  ChoiceCluster cluster(GetParam());
  cluster.report_usage(0.4);
  const std::string id = cluster.submit_demand(kHeavyEventRate);
  constexpr Milliseconds kDuration = 330s;
  for (Milliseconds elapsed = 0s; elapsed < kDuration; elapsed += 5s, sleep_for(5s)) {
    for (std::size_t index = 0; index < kNodeCount; ++index)
      cluster.get_machine(index).cores.stall_share = draw_index(3) == 0 ? kNoisyStallShare : 0.02;
  }
  EXPECT_LE(cluster.get_status(id).suspensions, 1U);
  EXPECT_THAT(cluster.list_probed_durations(), Each(testing::Le(kDuration / 40)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, MovingNoiseTest, testing::Values(1, 2));

TEST(MachineChoice, RunFinishesAlthoughANodeOrTheLeaderCrashesDuringTheProbe) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    ChoiceCluster cluster(seed);
    cluster.set_stall_shares({6}, kNoisyStallShare);
    const std::size_t crashed_index = seed % 2 == 0 ? cluster.find_leader() : 3;
    const std::string id = cluster.submit_demand(kHeavyEventRate, 4, 20);
    sleep_for(draw_duration(2s));
    cluster.crash_node(crashed_index);
    EXPECT_THAT(cluster.wait_for_nodes(id), Each(testing::Not(testing::AnyOf(crashed_index, 6))))
        << seed;
    const RunStatus status = wait_for_end(cluster, id);
    EXPECT_EQ(status.state, RunState::kFinished) << seed;
    EXPECT_EQ(status.restarts, 0U) << seed;
  }
}

}  // namespace
}  // namespace orbitwarp
