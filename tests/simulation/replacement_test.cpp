// The replacement of slow machines, and faults during a switch. All times are virtual.
#include <random>

#include "simulation/choice_cluster.h"
#include "simulation/fault_injector.h"

namespace orbitwarp {
namespace {

using testing::Contains;
using testing::Each;
using testing::Not;

constexpr double kQuietStallShare = 0.02;

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t kDefaultScheduleCount = 3;
#else
constexpr std::uint64_t kDefaultScheduleCount = 40;
#endif

/// Has one run, which has executed for a few seconds.
class ReplacementCluster : public ChoiceCluster {
 public:
  explicit ReplacementCluster(std::uint32_t machine_count, std::uint64_t seed = 1,
                              Epoch epoch_count = kLongRunEpochs, std::uint64_t memory_bytes = 0)
      : ChoiceCluster(seed) {
    report_usage(0.4);
    for (std::size_t index = 0; index < kNodeCount; ++index) get_machine(index).startup_s = 2;
    id = submit_demand(kHeavyEventRate, machine_count, epoch_count, memory_bytes);
    first_nodes = wait_for_nodes(id);
    sleep_for(5s);
  }

  std::size_t get_last_node() const { return *first_nodes.rbegin(); }
  std::uint32_t count_switches() { return get_status(id).suspensions; }

  void set_all_stall_shares(double stall_share) {
    for (std::size_t index = 0; index < kNodeCount; ++index) set_stall_shares({index}, stall_share);
  }

  /// Slows the run's last node, and returns a spare on which a standby has started.
  std::size_t start_switch() {
    set_stall_shares({get_last_node()}, kSevereStallShare);
    std::optional<std::size_t> spare_index;
    wait_until("a spare has a standby", [&] {
      for (std::size_t index = 0; index < kNodeCount; ++index) {
        if (!first_nodes.contains(index) && get_node(index).has_standby()) spare_index = index;
      }
      return spare_index.has_value();
    });
    return spare_index.value();
  }

  std::string id;
  std::set<std::size_t> first_nodes;
};

TEST(Replacement, SlowMachineIsReplacedByTheBestSpareWithoutARestart) {
  ReplacementCluster cluster(5);
  ASSERT_THAT(cluster.first_nodes, testing::ElementsAre(3, 4, 5, 6, 7));
  cluster.set_stall_shares({0, 2}, kNoisyStallShare);
  cluster.set_stall_shares({5}, kSevereStallShare);
  const TimeNs start_ns = cluster.get_status(cluster.id).committed_ns;
  sleep_for(18s);
  EXPECT_THAT(cluster.wait_for_nodes(cluster.id), testing::ElementsAre(1, 3, 4, 6, 7));
  const RunStatus status = cluster.get_status(cluster.id);
  EXPECT_EQ(status.suspensions, 1U);
  EXPECT_EQ(status.restarts, 0U);
  EXPECT_GE(status.committed_ns - start_ns, 15 * kSecond);
  for (const std::size_t index : {1, 3, 4, 6, 7})
    EXPECT_EQ(cluster.get_machine(index).takeover_count, 1U);
  EXPECT_EQ(cluster.count_processes(), 5U);
  EXPECT_EQ(cluster.get_slow_reason(5), "its cores stall 80% of the time");
}

TEST(Replacement, VerySlowMachineIsReplacedSoonAfterSwitchesThatDidNotPay) {
  ReplacementCluster cluster(4, 1, 10 * kLongRunEpochs);
  // A fake machine takes a second per epoch however it stalls, so these switches gain nothing.
  for (std::uint32_t count = 1; count <= 3; ++count) {
    cluster.set_stall_shares({*cluster.wait_for_nodes(cluster.id).rbegin()}, 0.1);
    wait_until("the run switches", [&] { return cluster.count_switches() == count; });
    cluster.set_all_stall_shares(kQuietStallShare);
    sleep_for(30s);
  }
  const std::size_t slow_index = *cluster.wait_for_nodes(cluster.id).begin();
  cluster.set_stall_shares({slow_index}, kSevereStallShare);
  sleep_for(18s);
  EXPECT_THAT(cluster.wait_for_nodes(cluster.id), Not(Contains(slow_index)));
}

TEST(Replacement, VerySlowMachineEndsTheTrialOfAnEarlierSwitch) {
  ReplacementCluster cluster(4);
  const std::size_t spare_index = cluster.start_switch();
  wait_until("the run switches", [&] { return cluster.count_switches() == 1; });
  cluster.set_stall_shares({spare_index}, kSevereStallShare);
  sleep_for(18s);
  EXPECT_THAT(cluster.wait_for_nodes(cluster.id), Not(Contains(spare_index)));
}

TEST(Replacement, MachineThatComputesSlowlyIsReplaced) {
  ReplacementCluster cluster(5);
  cluster.get_machine(5).cores.step_s *= 5;
  sleep_for(45s);
  EXPECT_THAT(cluster.wait_for_nodes(cluster.id), Not(Contains(5)));
  EXPECT_EQ(cluster.count_switches(), 1U);
}

TEST(Replacement, MachineWhoseRoundTripsHaveALongTailIsReplaced) {
  ReplacementCluster cluster(5);
  std::string reason;
  for (int round = 0; round < 60; ++round, sleep_for(1s)) {
    cluster.get_machine(5).extra_latency = round % 2 == 0 ? 40ms : 0ms;
    if (reason.empty()) reason = cluster.get_slow_reason(5);
  }
  EXPECT_THAT(reason, testing::HasSubstr("a tenth of its round trips"));
  EXPECT_THAT(cluster.wait_for_nodes(cluster.id), Not(Contains(5)));
  EXPECT_EQ(cluster.count_switches(), 1U);
}

TEST(Replacement, RunOnOneMachineLeavesIt) {
  ReplacementCluster cluster(1);
  const std::size_t spare_index = cluster.start_switch();
  sleep_for(10s);
  EXPECT_THAT(cluster.wait_for_nodes(cluster.id), testing::ElementsAre(spare_index));
  EXPECT_EQ(cluster.get_machine(spare_index).takeover_count, 1U);
}

TEST(Replacement, WithoutASpareTheMachineIsDroppedAndReturnsWhenItHasRecovered) {
  ReplacementCluster cluster(kNodeCount);
  cluster.set_stall_shares({4, 5, 6, 7}, kSevereStallShare);
  sleep_for(45s);
  EXPECT_THAT(cluster.wait_for_nodes(cluster.id), testing::ElementsAre(0, 1, 2, 3));
  sleep_for(100s);
  EXPECT_EQ(cluster.count_switches(), 1U);
  cluster.set_all_stall_shares(kQuietStallShare);
  sleep_for(150s);
  EXPECT_EQ(cluster.wait_for_nodes(cluster.id).size(), kNodeCount);
  EXPECT_EQ(cluster.count_switches(), 2U);
}

TEST(Replacement, RunKeepsItsMachinesIfAllNodesAreSlow) {
  ReplacementCluster cluster(4);
  cluster.set_all_stall_shares(kNoisyStallShare);
  constexpr Milliseconds kDuration = 400s;
  sleep_for(kDuration);
  EXPECT_EQ(cluster.count_switches(), 0U);
  EXPECT_THAT(cluster.list_probed_durations(), Each(testing::Le(kDuration / 25)));
}

TEST(Replacement, LightRunDropsNoMachineIfAllAreEquallySlow) {
  ChoiceCluster cluster;
  cluster.report_usage(0.4);
  cluster.set_stall_shares({0, 1, 2, 3, 4, 5, 6, 7}, kNoisyStallShare);
  const std::string id = cluster.submit_demand(kLightEventRate, 3);
  sleep_for(60s);
  EXPECT_EQ(cluster.get_status(id).suspensions, 0U);
}

TEST(Replacement, DropThatSlowsTheRunIsUndone) {
  ReplacementCluster cluster(kNodeCount);
  // The model expects far more from this than the fake machines give, and four do half the work.
  cluster.set_stall_shares({4, 5, 6, 7}, kNoisyStallShare);
  wait_until("machines are dropped",
             [&] { return cluster.wait_for_nodes(cluster.id).size() == 4; });
  sleep_for(60s);
  EXPECT_EQ(cluster.wait_for_nodes(cluster.id).size(), kNodeCount);
  sleep_for(60s);
  EXPECT_EQ(cluster.count_switches(), 2U);
}

TEST(Replacement, RunNearItsEndKeepsASlowMachine) {
  ReplacementCluster cluster(4, 1, 18);
  cluster.set_stall_shares({cluster.get_last_node()}, kSevereStallShare);
  EXPECT_EQ(wait_for_end(cluster, cluster.id).suspensions, 0U);
}

/// The parameter is the number of seconds after which the noise moves.
using FollowingNoiseTest = testing::TestWithParam<int>;

TEST_P(FollowingNoiseTest, CausesFewSwitches) {
  ReplacementCluster cluster(4);
  const std::chrono::seconds period(GetParam());
  const TimeNs start_ns = cluster.get_status(cluster.id).committed_ns;
  const SteadyClock::time_point start_time = SteadyClock::now();
  for (std::size_t round = 0; !has_elapsed(start_time, 400s); ++round, sleep_for(period)) {
    const std::set<std::size_t> nodes = cluster.wait_for_nodes(cluster.id);
    cluster.set_all_stall_shares(kQuietStallShare);
    cluster.set_stall_shares({*std::next(nodes.begin(), round % nodes.size())}, kNoisyStallShare);
  }
  // A fake machine takes a second per epoch however it stalls, so all of the loss is the switches'.
  const TimeNs executed_ns = cluster.get_status(cluster.id).committed_ns - start_ns;
  EXPECT_GE(static_cast<double>(executed_ns) / kSecond, 0.97 * get_elapsed_s(start_time));
  // At 6 s each, more would cost over 3% of the time.
  EXPECT_LE(cluster.count_switches(), 2U);
}

INSTANTIATE_TEST_SUITE_P(Periods, FollowingNoiseTest, testing::Values(4, 10, 16, 22));

/// Every 100 s, a machine of the run begins to stall in bursts of 4 to 10 s, for the next 300 s.
TEST(Replacement, LongRunKeepsLeavingMachinesThatStallInBursts) {
  constexpr int kDurationS = 700;
  constexpr int kEpisodeIntervalS = 100;
  constexpr int kEpisodeS = 300;
  ReplacementCluster cluster(4, 1, 3600);
  std::mt19937 generator(1);
  struct Noise {
    int end_s = 0;
    int toggle_s = 0;
    bool is_stalling = false;
  };
  std::array<Noise, kNodeCount> noise;
  int exposed_s = 0;
  for (int time_s = 0; time_s < kDurationS; time_s += 2, sleep_for(2s)) {
    const std::set<std::size_t> nodes = cluster.wait_for_nodes(cluster.id);
    if (time_s % kEpisodeIntervalS == 0)
      noise[*std::next(nodes.begin(), generator() % nodes.size())].end_s = time_s + kEpisodeS;
    for (std::size_t index = 0; index < kNodeCount; ++index) {
      auto& [end_s, toggle_s, is_stalling] = noise[index];
      if (time_s >= toggle_s) {
        is_stalling = !is_stalling && time_s < end_s;
        toggle_s = time_s + 4 + 2 * static_cast<int>(generator() % 4);
      }
      cluster.set_stall_shares({index}, is_stalling ? 0.2 : kQuietStallShare);
    }
    if (std::ranges::any_of(nodes, [&](std::size_t index) { return time_s < noise[index].end_s; }))
      exposed_s += 2;
  }
  // Without switches, the run would always have such a machine.
  EXPECT_LE(exposed_s, 0.6 * kDurationS);
  EXPECT_LE(cluster.count_switches(), 1.5 * kDurationS / kEpisodeIntervalS);
}

TEST(Replacement, SpareThatCannotStartCostsNoRestart) {
  ReplacementCluster cluster(6);
  ASSERT_THAT(cluster.first_nodes, Not(Contains(testing::AnyOf(1, 2))));
  cluster.get_machine(1).lacks_library = true;
  cluster.set_stall_shares({7}, kSevereStallShare);
  sleep_for(60s);
  EXPECT_GT(cluster.get_machine(1).request_counts[StartMachineRequest::kMethod], 0U);
  EXPECT_THAT(cluster.wait_for_nodes(cluster.id), testing::ElementsAre(0, 2, 3, 4, 5, 6));
  EXPECT_EQ(cluster.get_status(cluster.id).restarts, 0U);
}

TEST(Replacement, StandbyTakesOverIfTheSlowMachineDies) {
  ReplacementCluster cluster(4);
  const std::size_t spare_index = cluster.start_switch();
  cluster.crash_node(cluster.get_last_node());
  sleep_for(8s);
  EXPECT_EQ(cluster.get_machine(spare_index).takeover_count, 1U);
  EXPECT_EQ(cluster.get_status(cluster.id).state, RunState::kRunning);
}

TEST(Replacement, StandbyIsPreparedWhileALostMachineIsSilent) {
  ReplacementCluster cluster(4);
  cluster.crash_node(cluster.get_last_node());
  sleep_for(7s);
  const RunStatus status = cluster.get_status(cluster.id);
  EXPECT_EQ(status.state, RunState::kRunning);
  EXPECT_EQ(status.restarts, 1U);
  EXPECT_EQ(status.suspensions, 0U);
  EXPECT_EQ(cluster.get_machine(*cluster.first_nodes.begin()).takeover_count, 1U);
}

TEST(Replacement, LostMachineIsNotReplacedByANodeThatStalledMinutesAgo) {
  ChoiceCluster cluster;
  cluster.report_usage(0.4);
  for (std::size_t index = 0; index < kNodeCount; ++index) cluster.get_machine(index).startup_s = 2;
  cluster.set_stall_shares({0, 1}, kNoisyStallShare);
  const std::string id = cluster.submit_demand(kHeavyEventRate, 5);
  ASSERT_THAT(cluster.wait_for_nodes(id), testing::ElementsAre(3, 4, 5, 6, 7));
  // The results of the probe expire meanwhile.
  sleep_for(320s);
  cluster.crash_node(7);
  sleep_for(7s);
  EXPECT_THAT(cluster.wait_for_nodes(id), testing::ElementsAre(2, 3, 4, 5, 6));
}

TEST(Replacement, LostMachineIsNotReplacedByANodeThatHasBecomeNoisy) {
  ReplacementCluster cluster(5);
  sleep_for(20s);
  cluster.set_stall_shares({0, 1}, kNoisyStallShare);
  cluster.crash_node(7);
  sleep_for(7s);
  EXPECT_THAT(cluster.wait_for_nodes(cluster.id), testing::ElementsAre(2, 3, 4, 5, 6));
  EXPECT_EQ(cluster.get_machine(2).takeover_count, 1U);
}

TEST(Replacement, MachineThatAnswersAgainIsKept) {
  ReplacementCluster cluster(4);
  const std::size_t first_index = *cluster.first_nodes.begin();
  cluster.get_machine(cluster.get_last_node()).threads.resume_time = SteadyClock::now() + 2500ms;
  wait_until("a standby has started", [&] { return cluster.get_node(first_index).has_standby(); });
  sleep_for(5s);
  EXPECT_EQ(cluster.wait_for_nodes(cluster.id), cluster.first_nodes);
  EXPECT_EQ(cluster.count_processes(), 4U);
  EXPECT_EQ(cluster.get_status(cluster.id).restarts + cluster.count_switches(), 0U);
}

TEST(Replacement, WaitingRunGetsTheSpare) {
  ReplacementCluster cluster(7);
  const std::size_t spare_index = cluster.start_switch();
  const std::string other_id = cluster.submit_demand(kHeavyEventRate, 1);
  EXPECT_THAT(cluster.wait_for_nodes(other_id), testing::ElementsAre(spare_index));
  sleep_for(5s);
  EXPECT_FALSE(cluster.get_node(spare_index).has_standby());
  EXPECT_EQ(cluster.count_processes(), 8U);
  EXPECT_EQ(cluster.count_switches(), 0U);
}

TEST(Replacement, CancellationStopsTheStandby) {
  ReplacementCluster cluster(4);
  cluster.start_switch();
  cluster.call_leader(CancelRunRequest{cluster.id});
  sleep_for(2s);
  EXPECT_EQ(cluster.count_processes(), 0U);
}

TEST(Replacement, NodesWithoutMemoryForAStandbySwitchWithoutOne) {
  ReplacementCluster cluster(4, 1, kLongRunEpochs, FakeMachine().memory_bytes / 3 * 2);
  cluster.set_stall_shares({cluster.get_last_node()}, kSevereStallShare);
  sleep_for(30s);
  for (const std::size_t index : cluster.wait_for_nodes(cluster.id)) {
    EXPECT_NE(index, cluster.get_last_node());
    EXPECT_EQ(cluster.get_machine(index).takeover_count, 0U);
  }
  EXPECT_EQ(cluster.get_status(cluster.id).restarts, 0U);
}

TEST(Replacement, NewLeaderStopsTheStandbyAndAdoptsTheRun) {
  ReplacementCluster cluster(4);
  const std::size_t leader_index = cluster.find_leader();
  // A node without etcd is the best spare, and no etcd member has a process of the run.
  ASSERT_NE(cluster.start_switch(), leader_index);
  cluster.crash_node(leader_index);
  const SteadyClock::time_point crash_time = SteadyClock::now();
  wait_until("the standby has stopped", [&] { return cluster.count_processes() == 4; });
  EXPECT_FALSE(has_elapsed(crash_time, 12s));
  EXPECT_EQ(cluster.wait_for_nodes(cluster.id), cluster.first_nodes);
  sleep_for(30s);
  EXPECT_THAT(cluster.wait_for_nodes(cluster.id), Not(Contains(cluster.get_last_node())));
  EXPECT_EQ(cluster.get_status(cluster.id).restarts, 0U);
}

TEST(Replacement, AdoptedProcessesOutlastTheStandby) {
  ReplacementCluster cluster(4);
  const std::size_t leader_index = cluster.find_leader();
  ASSERT_NE(cluster.start_switch(), leader_index);
  cluster.crash_node(leader_index);
  // The next leader then has no reason for another standby.
  cluster.set_all_stall_shares(kQuietStallShare);
  sleep_for(12s);
  const TimeNs start_ns = cluster.get_status(cluster.id).committed_ns;
  for (int step = 0; step < 300; ++step, sleep_for(100ms)) ASSERT_EQ(cluster.count_processes(), 4U);
  EXPECT_EQ(cluster.wait_for_nodes(cluster.id), cluster.first_nodes);
  const RunStatus status = cluster.get_status(cluster.id);
  EXPECT_GE(status.committed_ns, start_ns + 29 * kSecond);
  EXPECT_EQ(status.restarts, 0U);
  EXPECT_EQ(status.suspensions, 0U);
}

/// StorageChecker checks every write meanwhile. Returns whether a standby took over.
bool execute_switch_with_faults(std::uint64_t seed) {
  ReplacementCluster cluster(2 + seed % 6, seed, 60);
  const std::size_t spare_index = cluster.start_switch();
  FaultInjector injector(cluster);
  TimeNs committed_ns = 0;
  run_concurrently(2 + draw_index(2), [&](std::size_t index) {
    if (index > 0) {
      // The preparation and the takeover last about 4 s.
      sleep_for(draw_duration(5s));
      return injector.inject_random_fault();
    }
    wait_until("the run has ended", [&] {
      const RunStatus status = cluster.get_status(cluster.id);
      EXPECT_GE(status.committed_ns, committed_ns);
      committed_ns = status.committed_ns;
      return status.has_ended();
    });
  });
  sleep_for(2 * kHeartbeatTimeout + 1s);
  wait_for_replication(cluster);
  const RunStatus status = wait_for_end(cluster, cluster.id);
  EXPECT_EQ(status.state, RunState::kFinished) << status.reason;
  EXPECT_GE(count_output_copies(cluster, cluster.id), 2U);
  wait_until("all machine processes have ended", [&] { return cluster.count_processes() == 0; });
  return cluster.get_machine(spare_index).takeover_count > 0;
}

TEST(Replacement, PromisesHoldThroughFaultsDuringASwitch) {
  const std::uint64_t first_seed = read_setting("SIMULATION_FIRST_SEED", 0);
  const std::uint64_t count = read_setting("SIMULATION_SCHEDULES", kDefaultScheduleCount);
  std::uint64_t takeover_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("SIMULATION_FIRST_SEED={}", seed));
    EXPECT_NO_THROW(takeover_count += execute_switch_with_faults(seed));
  }
  EXPECT_GE(takeover_count, count / 4);
}

}  // namespace
}  // namespace orbitwarp
