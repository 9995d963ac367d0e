// Runs whose machines have two copies each.
#include "cluster/protocol/input_bundle_codec.h"
#include "simulation/fault_injector.h"
#include "simulation/simulation_checks.h"

namespace orbitwarp {
namespace {

using testing::HasSubstr;

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t kDefaultScheduleCount = 2;
#else
constexpr std::uint64_t kDefaultScheduleCount = 30;
#endif

/// A run on three machines and their mirrors, in a cluster of eight nodes.
class MirrorTest : public testing::Test {
 protected:
  using CopyNodes = std::array<std::size_t, 2>;

  void start_run(Epoch epoch_count = 60, std::uint32_t machine_count = 3) {
    run_id =
        cluster.submit_run("mirrored", epoch_count, machine_count, false, /*uses_mirrors=*/true);
    wait_until("a commit", [&] { return get_status().committed_ns > 0; });
    ASSERT_EQ(get_status().mirrors.size(), machine_count);
  }

  RunStatus get_status() { return cluster.get_status(run_id); }
  TimeNs get_committed_ns() const { return cluster.get_record(run_id).committed_ns; }

  std::vector<CopyNodes> list_copy_nodes() {
    std::vector<CopyNodes> machines;
    for (const MirrorStatus& mirror : get_status().mirrors) {
      machines.push_back({SimulatedCluster::get_node_index(mirror.node),
                          SimulatedCluster::get_node_index(mirror.mirror_node)});
    }
    return machines;
  }

  /// Those of a machine that can lose both copies without a change of the leader.
  CopyNodes find_copies_without_leader() {
    const std::size_t leader = cluster.find_leader();
    return *std::ranges::find_if(machines = list_copy_nodes(), [&](const CopyNodes& nodes) {
      return std::ranges::count(nodes, leader) == 0 && std::ranges::max(nodes) >= 3;
    });
  }

  bool uses_node(std::size_t index) {
    return std::ranges::count(get_status().workers, cluster.get_machine(index).name,
                              &ProcessLocation::node) > 0;
  }

  void expect_finished(std::uint32_t restart_count) {
    const RunStatus status = wait_for_end(cluster, run_id);
    EXPECT_EQ(status.state, RunState::kFinished) << status.reason;
    EXPECT_EQ(status.restarts, restart_count);
    wait_for_replication(cluster);
    EXPECT_GE(count_output_copies(cluster, run_id), 2U);
  }

  /// On all disks, with names that end in `suffix`.
  std::size_t count_object_names(std::string_view suffix) {
    std::set<std::string> names;
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      for (const auto& [name, content] : cluster.get_machine(index).disk.objects[run_id]) {
        if (name.ends_with(suffix)) names.insert(name);
      }
    }
    return names.size();
  }

  SimulatedCluster cluster{1, 8};
  std::string run_id;
  std::vector<CopyNodes> machines;
};

TEST_F(MirrorTest, KeepsOneShareOfEachSegment) {
  start_run(40);
  EXPECT_EQ(cluster.count_processes(), 6U);
  wait_until("30 commits", [&] { return get_committed_ns() >= 30 * kSecond; });
  EXPECT_LE(count_object_names(".trace"), 3U * (30 + 6));
  EXPECT_LE(count_object_names(".checkpoint"), 3U * 9);
  expect_finished(0);
  wait_until("the unused shares are removed", [&] { return count_object_names(".trace") == 120; });
}

class MirrorLossTest : public MirrorTest,
                       public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(MirrorLossTest, PowerLossOfOneCopyCostsAtMostTwoSeconds) {
  const auto [copy_index, delay_ms] = GetParam();
  start_run();
  const std::size_t victim = find_copies_without_leader()[copy_index];
  // Long enough for the power loss to interrupt the copy of a share.
  cluster.get_machine(victim).object_sizes["trace"] = 400;
  cluster.get_machine(victim).send_bytes_per_s = 1000;
  sleep_for(3s + Milliseconds(delay_ms));
  const TimeNs start_ns = get_status().simulated_ns;
  cluster.crash_node(victim);
  sleep_for(15s);
  EXPECT_GE(get_status().simulated_ns, start_ns + 13 * kSecond);
  EXPECT_GE(get_committed_ns(), start_ns + 12 * kSecond);
  EXPECT_FALSE(uses_node(victim));
  expect_finished(0);
}

INSTANTIATE_TEST_SUITE_P(Copies, MirrorLossTest,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Values(0, 250, 500, 750)));

TEST_F(MirrorTest, PausedCopyIsFencedWhenItReturns) {
  start_run();
  const std::size_t victim = find_copies_without_leader()[0];
  cluster.get_machine(victim).threads.resume_time = SteadyClock::now() + 6s;
  const TimeNs start_ns = get_committed_ns();
  sleep_for(5900ms);
  EXPECT_GE(get_committed_ns(), start_ns + 3 * kSecond);
  EXPECT_FALSE(uses_node(victim));
  expect_finished(0);
  wait_until("all processes have ended", [&] { return cluster.count_processes() == 0; });
  wait_until("its objects are removed", [&] { return count_object_names(".trace") == 180; });
}

TEST_F(MirrorTest, HaltsWhileBothCopiesArePaused) {
  start_run();
  for (const std::size_t index : find_copies_without_leader())
    cluster.get_machine(index).threads.resume_time = SteadyClock::now() + 2800ms;
  sleep_for(2s);
  const RunStatus status = get_status();
  EXPECT_EQ(status.state, RunState::kHalted);
  EXPECT_THAT(status.reason, HasSubstr("silent"));
  sleep_for(700ms);
  EXPECT_EQ(get_committed_ns(), status.committed_ns);
  EXPECT_EQ(wait_for_end(cluster, run_id).state, RunState::kFinished);
}

TEST_F(MirrorTest, ReplaysAfterBothCopiesHaveFailedInTurn) {
  start_run(60, 4);
  const CopyNodes nodes = find_copies_without_leader();
  cluster.crash_node(nodes[0]);
  sleep_for(8s);
  EXPECT_EQ(get_status().restarts, 0U);
  cluster.crash_node(nodes[1]);
  sleep_for(5s);
  for (const std::size_t index : nodes) cluster.start_node(index);
  expect_finished(1);
}

TEST_F(MirrorTest, OneWayCutBetweenTwoCopiesDropsNeither) {
  start_run();
  machines = list_copy_nodes();
  cluster.get_machine(machines[0][1]).unheard_names = {cluster.get_machine(machines[1][0]).name};
  sleep_for(20s);
  EXPECT_EQ(get_status().mirrors.size(), 3U);
  EXPECT_GE(get_committed_ns(), 19 * kSecond);
  expect_finished(0);
}

TEST_F(MirrorTest, CopyThatHearsNoCopyOfAPeerIsDropped) {
  start_run();
  machines = list_copy_nodes();
  for (const std::size_t index : machines[1])
    cluster.get_machine(machines[0][0]).unheard_names.insert(cluster.get_machine(index).name);
  for (int step = 0; step < 24; ++step, sleep_for(500ms))
    EXPECT_EQ(get_status().state, RunState::kRunning);
  EXPECT_FALSE(uses_node(machines[0][0]));
  EXPECT_GE(get_committed_ns(), 11 * kSecond);
  expect_finished(0);
}

TEST_F(MirrorTest, CommitsDoNotWaitForALaggingCopy) {
  start_run();
  const std::size_t victim = find_copies_without_leader()[0];
  cluster.get_machine(victim).blocks_segment_writes = true;
  const TimeNs start_ns = get_committed_ns();
  sleep_for(26s);
  EXPECT_GE(get_committed_ns(), start_ns + 25 * kSecond);
  EXPECT_TRUE(uses_node(victim));
  sleep_for(6s);
  EXPECT_FALSE(uses_node(victim));
  expect_finished(0);
}

TEST_F(MirrorTest, LaggingCopyTakesOver) {
  start_run();
  const CopyNodes nodes = find_copies_without_leader();
  cluster.get_machine(nodes[1]).blocks_segment_writes = true;
  sleep_for(2s * kMaxUncommittedSegments);
  cluster.get_machine(nodes[1]).blocks_segment_writes = false;
  cluster.crash_node(nodes[0]);
  expect_finished(0);
}

/// With four segments in each epoch and second, a lag reaches 32 segments long before 30 s.
class MirrorLagTest : public MirrorTest {
 protected:
  static constexpr TimeNs kSegmentsPerEpoch = 4;

  void SetUp() override {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      cluster.get_machine(index).segments_per_epoch = kSegmentsPerEpoch;
      cluster.get_machine(index).segments_per_second = kSegmentsPerEpoch;
    }
    start_run();
    nodes = find_copies_without_leader();
    // Both copies have written the last commit, and neither is about to write.
    wait_for_lag(kSegmentsPerEpoch, get_committed_ns());
    lag_start_ns = get_committed_ns();
    cluster.get_machine(nodes[1]).blocks_segment_writes = true;
  }

  /// Returns when that many segments after `start_ns` are committed.
  void wait_for_lag(TimeNs segment_count, TimeNs start_ns) {
    const TimeNs end_ns = start_ns + segment_count * kSecond / kSegmentsPerEpoch;
    const SteadyClock::time_point start_time = SteadyClock::now();
    while (get_committed_ns() < end_ns && !has_elapsed(start_time, 10s)) sleep_for(10ms);
    ASSERT_EQ(get_committed_ns(), end_ns);
  }

  CopyNodes nodes{};
  TimeNs lag_start_ns = 0;
};

TEST_F(MirrorLagTest, CopyIsDroppedBeyond32CommittedSegments) {
  wait_for_lag(32, lag_start_ns);
  sleep_for(700ms);
  EXPECT_TRUE(uses_node(nodes[1]));
  wait_for_lag(36, lag_start_ns);
  sleep_for(700ms);
  EXPECT_FALSE(uses_node(nodes[1]));
  expect_finished(0);
}

TEST_F(MirrorLagTest, CopyThatLagsBy32SegmentsTakesOver) {
  wait_for_lag(32, lag_start_ns);
  cluster.get_machine(nodes[1]).blocks_segment_writes = false;
  cluster.crash_node(nodes[0]);
  expect_finished(0);
}

class MirrorPaceTest : public MirrorTest {
 protected:
  void execute_run(double pace_error) {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      cluster.get_machine(index).segments_per_epoch = 4;
      cluster.get_machine(index).pace_error = pace_error;
    }
    start_run(/*epoch_count=*/5);
    sleep_for(10s);
    pace_factor = cluster.get_machine(list_copy_nodes().at(0)[1]).pace_factor;
    expect_finished(0);
  }

  double pace_factor = 0;
};

TEST_F(MirrorPaceTest, RunWhoseStagesExceed24SecondsContinuesWithTheMeasuredPace) {
  execute_run(/*pace_error=*/2.5);
  EXPECT_EQ(get_status().suspensions, 1U);
  EXPECT_NEAR(pace_factor, 2.5, 1e-3);
}

TEST_F(MirrorPaceTest, RunWithShorterStagesKeepsItsGeneration) {
  execute_run(/*pace_error=*/2.3);
  EXPECT_EQ(get_status().suspensions, 0U);
}

class MirrorDifferenceTest : public MirrorTest {
 protected:
  /// Returns the end of a committed segment that the node will write with a wrong digest.
  TimeNs delay_wrong_segment(FakeMachine& machine) {
    machine.blocks_segment_writes = true;
    sleep_for(4s);
    machine.wrong_segment_end_ns = get_committed_ns();
    return get_committed_ns();
  }

  void expect_failed_at(TimeNs end_ns) {
    const RunStatus status = wait_for_end(cluster, run_id);
    EXPECT_EQ(status.state, RunState::kFailed);
    EXPECT_THAT(status.reason, HasSubstr("the copies of a machine differ"));
    EXPECT_THAT(status.reason, HasSubstr(fmt::format("to {} ns", end_ns)));
    EXPECT_EQ(status.restarts, 0U);
  }
};

TEST_F(MirrorDifferenceTest, FailsTheRunBeforeTheCommit) {
  start_run();
  cluster.get_machine(list_copy_nodes()[1][1]).wrong_segment_end_ns = 10 * kSecond;
  expect_failed_at(10 * kSecond);
  EXPECT_LT(get_committed_ns(), 10 * kSecond);
}

TEST_F(MirrorDifferenceTest, FailsTheRunInItsLastSegment) {
  start_run(10);
  FakeMachine& machine = cluster.get_machine(list_copy_nodes()[1][1]);
  machine.wrong_segment_end_ns = 10 * kSecond;
  machine.blocks_segment_writes = true;
  sleep_for(1s);
  machine.blocks_segment_writes = false;
  expect_failed_at(10 * kSecond);
}

TEST_F(MirrorDifferenceTest, FailsTheRunAfterTheCommit) {
  start_run();
  FakeMachine& machine = cluster.get_machine(list_copy_nodes()[0][1]);
  const TimeNs end_ns = delay_wrong_segment(machine);
  machine.blocks_segment_writes = false;
  expect_failed_at(end_ns);
}

TEST_F(MirrorDifferenceTest, FailsTheRunUnderTheNextLeader) {
  start_run();
  FakeMachine& machine = cluster.get_machine(find_copies_without_leader()[1]);
  const TimeNs end_ns = delay_wrong_segment(machine);
  cluster.crash_node(cluster.find_leader());
  sleep_for(2s);
  machine.blocks_segment_writes = false;
  expect_failed_at(end_ns);
}

TEST_F(MirrorTest, NextLeaderAdoptsTheGenerationWithoutTheLostCopies) {
  start_run(60, 4);
  const std::size_t leader = cluster.find_leader();
  ASSERT_TRUE(uses_node(leader));
  const std::size_t victim = std::ranges::max(find_copies_without_leader());
  cluster.crash_node(victim);
  sleep_for(5s);
  cluster.start_node(victim);
  cluster.crash_node(leader);
  expect_finished(0);
}

TEST_F(MirrorTest, CopyThatReturnsWithAnOldDiskLosesNothing) {
  start_run();
  const std::size_t victim = find_copies_without_leader()[1];
  FakeDisk old_disk = cluster.get_machine(victim).disk;
  sleep_for(10s);
  cluster.crash_node(victim);
  cluster.get_machine(victim).disk = std::move(old_disk);
  cluster.start_node(victim);
  expect_finished(0);
}

TEST_F(MirrorTest, MirrorsYieldToOtherRunsAfterTheIdleNodesAreFull) {
  start_run();
  const auto start_other_run = [&](const std::string& key, std::uint32_t machine_count) {
    SubmitRunRequest request{
        .idempotency_key = key,
        .demand = {.process_count = machine_count * FakeNode::kCoreCount,
                   .machine_count = machine_count},
        .epoch_count = 100,
        .manifest = {.model_version = kModelVersion, .duration_ns = 100 * kSecond}};
    const std::string id = cluster.call_leader(request, encode_input_bundle({}));
    sleep_for(3s);
    EXPECT_EQ(cluster.get_status(id).state, RunState::kRunning);
  };
  start_other_run("first", 2);
  EXPECT_EQ(get_status().mirrors.size(), 3U);
  start_other_run("second", 2);
  EXPECT_EQ(get_status().mirrors.size(), 1U);
  EXPECT_EQ(cluster.count_processes(), 8U);
  EXPECT_EQ(get_status().suspensions, 0U);
  expect_finished(0);
}

class MirrorRejoinTest : public MirrorTest {
 protected:
  /// Returns the node that has lost its power.
  std::size_t lose_one_copy(std::uint32_t machine_count) {
    start_run(kEpochCount, machine_count);
    const std::size_t victim = std::ranges::max(find_copies_without_leader());
    cluster.crash_node(victim);
    wait_until("the copy is dropped", [&] { return !uses_node(victim); });
    return victim;
  }

  void wait_for_mirrors(std::size_t count) {
    wait_until("all machines have mirrors", [&] { return get_status().mirrors.size() == count; });
  }

  /// Returns the node on which the run prepares a copy, and has none yet.
  std::size_t wait_for_standby() {
    for (const SteadyClock::time_point start_time = SteadyClock::now();
         !has_elapsed(start_time, 120s); sleep_for(100ms)) {
      for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
        if (cluster.get_node(index).has_standby() && !uses_node(index)) return index;
      }
    }
    throw Error("timeout: no node has a standby");
  }

  void expect_progress_with_mirrors() {
    wait_for_mirrors(3);
    const TimeNs start_ns = get_committed_ns();
    sleep_for(10s);
    EXPECT_GE(get_committed_ns(), start_ns + 5 * kSecond);
    EXPECT_EQ(get_status().restarts, 0U);
    wait_for_replication(cluster);
    EXPECT_GE(count_output_copies(cluster, run_id), 2U);
  }

  /// A switch must be negligible against the remaining time.
  static constexpr Epoch kEpochCount = 2000;

  void SetUp() override {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index)
      cluster.get_machine(index).network_share = 0.1;
  }
};

TEST_F(MirrorRejoinTest, IdleNodeReplacesALostCopy) {
  lose_one_copy(3);
  const std::size_t spare = wait_for_standby();
  wait_for_mirrors(3);
  EXPECT_EQ(cluster.get_machine(spare).takeover_count, 1U);
  EXPECT_EQ(get_status().suspensions, 1U);
  expect_progress_with_mirrors();
}

TEST_F(MirrorRejoinTest, NodeThatReturnsWithAnEmptyDiskGetsACopyAgain) {
  const std::size_t victim = lose_one_copy(4);
  cluster.get_machine(victim).disk = {};
  cluster.start_node(victim);
  wait_for_mirrors(4);
  EXPECT_TRUE(uses_node(victim));
  EXPECT_EQ(get_status().restarts, 0U);
}

TEST_F(MirrorRejoinTest, LossOfTheJoiningNodeCostsNoReplay) {
  lose_one_copy(3);
  cluster.crash_node(wait_for_standby());
  expect_progress_with_mirrors();
}

TEST_F(MirrorRejoinTest, LossOfAnotherCopyDuringTheRejoinCostsNoReplay) {
  const std::size_t first_victim = lose_one_copy(3);
  wait_for_standby();
  const std::size_t victim = std::ranges::max(find_copies_without_leader());
  cluster.crash_node(victim);
  sleep_for(8s);
  // The two may have held both copies of some output.
  for (const std::size_t index : {first_victim, victim}) cluster.start_node(index);
  expect_progress_with_mirrors();
}

TEST_F(MirrorRejoinTest, LeaderChangeDuringTheRejoinCostsNoReplay) {
  cluster.start_node(lose_one_copy(3));
  wait_for_standby();
  const std::size_t leader = cluster.find_leader();
  cluster.crash_node(leader);
  sleep_for(10s);
  cluster.start_node(leader);
  expect_progress_with_mirrors();
}

TEST_F(MirrorRejoinTest, GreaterPriorityDoesNotWaitForTheCheckpointOfARejoin) {
  lose_one_copy(3);
  wait_for_standby();
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index)
    cluster.get_machine(index).withholds_segments = true;
  sleep_for(20s);
  ASSERT_EQ(get_status().suspensions, 0U);
  const SubmitRunRequest request{
      .idempotency_key = "urgent",
      .demand = {.process_count = 7 * FakeNode::kCoreCount, .machine_count = 7},
      .epoch_count = 100,
      .manifest = {.model_version = kModelVersion, .duration_ns = 100 * kSecond},
      .tags = {.priority = 1}};
  const std::string urgent_id = cluster.call_leader(request, encode_input_bundle({}));
  sleep_for(15s);
  EXPECT_EQ(cluster.get_status(urgent_id).state, RunState::kRunning);
  EXPECT_EQ(get_status().state, RunState::kQueued);
  EXPECT_EQ(get_status().restarts, 0U);
}

TEST_F(MirrorRejoinTest, NodeThatAlwaysFailsIsTriedEverMoreRarely) {
  start_run(kEpochCount, 4);
  cluster.get_machine(find_copies_without_leader()[1]).process_failure = {
      MachineFailed::Kind::kCrash, "EIO"};
  sleep_for(240s);
  const RunStatus status = get_status();
  EXPECT_THAT(status.suspensions, testing::AllOf(testing::Ge(1U), testing::Le(3U)));
  EXPECT_EQ(status.restarts, 0U);
  EXPECT_GE(status.committed_ns, 225 * kSecond);
}

/// Returns how many copies have joined a run during overlapping random faults.
std::size_t execute_rejoin_schedule(std::uint64_t seed) {
  SimulatedCluster cluster(seed, 5 + seed % 3);
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index)
    cluster.get_machine(index).network_share = 0.1;
  const std::string id = cluster.submit_run("key", 10'000, 2, false, /*uses_mirrors=*/true);
  FaultInjector injector(cluster);
  run_concurrently(2, [&](std::size_t) {
    for (int count = 0; count < 3; ++count) {
      sleep_for(draw_duration(40s));
      injector.inject_random_fault();
    }
  });
  const TimeNs committed_ns = cluster.get_status(id).committed_ns;
  wait_until("the run commits with two mirrors", [&] {
    const RunStatus status = cluster.get_status(id);
    return status.committed_ns > committed_ns && status.mirrors.size() == 2;
  });
  cluster.call_leader(CancelRunRequest{id});
  wait_for_replication(cluster);
  EXPECT_EQ(wait_for_end(cluster, id).state, RunState::kCancelled);
  EXPECT_GE(count_output_copies(cluster, id), 2U);
  wait_until("all machine processes have ended", [&] { return cluster.count_processes() == 0; });
  std::size_t takeover_count = 0;
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index)
    takeover_count += cluster.get_machine(index).takeover_count;
  return takeover_count;
}

TEST(MirrorScheduleTest, PromisesHoldWhileCopiesAreDroppedAndJoin) {
  const std::uint64_t first_seed = read_setting("SIMULATION_FIRST_SEED", 0);
  const std::uint64_t count = read_setting("SIMULATION_SCHEDULES", kDefaultScheduleCount);
  std::uint64_t joining_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("SIMULATION_FIRST_SEED={}", seed));
    EXPECT_NO_THROW(joining_count += execute_rejoin_schedule(seed) > 0);
  }
  EXPECT_GE(joining_count, count / 2);
}

TEST_F(MirrorTest, SomeMachinesHaveNoMirrorIfNodesAreShort) {
  run_id = cluster.submit_run("mirrored", 10, 5, false, /*uses_mirrors=*/true);
  wait_until("a commit", [&] { return get_status().committed_ns > 0; });
  EXPECT_EQ(get_status().mirrors.size(), 3U);
  EXPECT_EQ(get_status().workers.size(), 8U);
  expect_finished(0);
}

}  // namespace
}  // namespace orbitwarp
