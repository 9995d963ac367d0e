// Random clients under random, overlapping faults. StorageChecker checks every write meanwhile.
#include "simulation/fault_injector.h"

namespace orbitwarp {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t kDefaultScheduleCount = 30;
#else
constexpr std::uint64_t kDefaultScheduleCount = 1000;
#endif

struct ClientRun {
  std::string id;
  RunState expected_state = RunState::kFinished;
  TimeNs committed_ns = 0;
  bool is_deleted = false;

  /// Throws InputError if the run has vanished.
  RunStatus check_status(SimulatedCluster& cluster) {
    RunStatus status = cluster.get_status(id);
    EXPECT_GE(status.committed_ns, committed_ns);
    committed_ns = status.committed_ns;
    if (status.state == RunState::kHalted) {
      EXPECT_THAT(status.reason, testing::Not(testing::AnyOf("", "starting")));
    }
    return status;
  }
};

ClientRun execute_client(SimulatedCluster& cluster, const std::string& key, bool has_time_ranges,
                         bool uses_mirrors) {
  sleep_for(draw_duration(4s));
  const Epoch epoch_count =
      has_time_ranges || uses_mirrors ? 8 + draw_index(24) : 2 + draw_index(8);
  const std::uint32_t machine_count =
      has_time_ranges || uses_mirrors ? 2 + draw_index(2) : 1 + draw_index(3);
  ClientRun run{cluster.submit_run(key, epoch_count, machine_count, has_time_ranges, uses_mirrors)};
  const Milliseconds cancel_delay = draw_index(3) == 0 ? draw_duration(12s) : 1h;
  const SteadyClock::time_point start_time = SteadyClock::now();
  wait_until("the run has ended", [&] {
    return run.check_status(cluster).has_ended() || has_elapsed(start_time, cancel_delay);
  });
  EXPECT_EQ(cluster.submit_run(key, epoch_count, machine_count, has_time_ranges, uses_mirrors),
            run.id);
  if (cancel_delay == 1h) return run;
  run.is_deleted = draw_index(2) == 0;
  cluster.call_leader(CancelRunRequest{run.id, run.is_deleted});
  run.expected_state = cluster.get_record(run.id).end_state.value();
  EXPECT_NE(run.expected_state, RunState::kFailed) << cluster.get_record(run.id).failure_reason;
  return run;
}

void check_final_state(SimulatedCluster& cluster, std::vector<ClientRun>& runs) {
  sleep_for(2 * kHeartbeatTimeout + 1s);
  wait_for_replication(cluster);
  std::set<std::string> expected_ids;
  for (ClientRun& run : runs) {
    if (run.is_deleted) {
      EXPECT_THROW(cluster.get_status(run.id), InputError);
      continue;
    }
    expected_ids.insert(run.id);
    wait_for_end(cluster, run.id);
    const RunStatus status = run.check_status(cluster);
    EXPECT_EQ(status.state, run.expected_state) << status.reason;
    EXPECT_GE(count_output_copies(cluster, run.id), 2U);
  }
  for (const RunStatus& status : cluster.call_leader(RunStatusRequest()))
    EXPECT_EQ(expected_ids.erase(status.id), 1U);
  EXPECT_THAT(expected_ids, testing::IsEmpty());
  wait_until("all machine processes have ended", [&] { return cluster.count_processes() == 0; });
}

struct ScheduleResult {
  SteadyClock::time_point end_time;
  bool has_joined_ranges = false;
  /// A run had mirrors, and saved some output of one.
  bool has_saved_mirror_output = false;
};

ScheduleResult execute_schedule(std::uint64_t seed, bool has_time_ranges = false,
                                TimeNs segments_per_epoch = 1, bool uses_mirrors = false) {
  SimulatedCluster cluster(seed, (uses_mirrors ? 4 : 3) + seed % 4);
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index)
    cluster.get_machine(index).segments_per_epoch = segments_per_epoch;
  FaultInjector injector(cluster);
  std::vector<ClientRun> runs;
  // The runs of a first round move to the history during the second.
  for (int round = seed % 5 == 0 ? 2 : 1; round > 0; --round) {
    const std::size_t client_count = 1 + draw_index(3);
    run_concurrently(client_count + 1 + draw_index(3), [&](std::size_t index) {
      if (index < client_count) {
        runs.push_back(execute_client(cluster, fmt::format("{}-{}", round, index), has_time_ranges,
                                      uses_mirrors));
      } else {
        sleep_for(draw_duration(8s));
        injector.inject_random_fault();
      }
    });
    if (round > 1) sleep_for(draw_duration(20s));
  }
  check_final_state(cluster, runs);
  ScheduleResult result{SteadyClock::now()};
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index)
    result.has_joined_ranges |= cluster.get_machine(index).equal_comparison_count > 0;
  for (const ClientRun& run : runs) {
    if (!uses_mirrors || run.is_deleted) continue;
    for (const LocatedObject& located : cluster.call_leader(LocateOutputRequest{run.id}).objects)
      result.has_saved_mirror_output |= located.object.name.find("m-") != std::string::npos;
  }
  return result;
}

TEST(FaultScheduleTest, PromisesHold) {
  const std::uint64_t first_seed = read_setting("SIMULATION_FIRST_SEED", 0);
  const std::uint64_t count = read_setting("SIMULATION_SCHEDULES", kDefaultScheduleCount);
  for (std::uint64_t seed = first_seed; seed < first_seed + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("SIMULATION_FIRST_SEED={}", seed));
    EXPECT_NO_THROW(execute_schedule(seed));
  }
}

TEST(FaultScheduleTest, PromisesHoldWithCommitsWithinEpochs) {
  const std::uint64_t first_seed = read_setting("SIMULATION_FIRST_SEED", 0);
  const std::uint64_t count = read_setting("SIMULATION_SCHEDULES", kDefaultScheduleCount / 4);
  for (std::uint64_t seed = first_seed; seed < first_seed + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("SIMULATION_FIRST_SEED={}", seed));
    EXPECT_NO_THROW(execute_schedule(seed, false, /*segments_per_epoch=*/4));
  }
}

void execute_range_schedules(std::uint64_t default_count, TimeNs segments_per_epoch) {
  const std::uint64_t first_seed = read_setting("SIMULATION_FIRST_SEED", 0);
  const std::uint64_t count = read_setting("SIMULATION_SCHEDULES", default_count);
  std::uint64_t joining_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + count && !testing::Test::HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("SIMULATION_FIRST_SEED={}", seed));
    EXPECT_NO_THROW(joining_count +=
                    execute_schedule(seed, true, segments_per_epoch).has_joined_ranges);
  }
  EXPECT_GE(joining_count, count / 2);
}

TEST(FaultScheduleTest, PromisesHoldWithTimeRanges) {
  execute_range_schedules(kDefaultScheduleCount / 4, /*segments_per_epoch=*/1);
}

TEST(FaultScheduleTest, PromisesHoldWithTimeRangesAndCommitsWithinEpochs) {
  execute_range_schedules(kDefaultScheduleCount / 8, /*segments_per_epoch=*/2);
}

TEST(FaultScheduleTest, PromisesHoldWithMirrors) {
  const std::uint64_t first_seed = read_setting("SIMULATION_FIRST_SEED", 0);
  const std::uint64_t count = read_setting("SIMULATION_SCHEDULES", kDefaultScheduleCount / 4);
  std::uint64_t mirrored_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("SIMULATION_FIRST_SEED={}", seed));
    EXPECT_NO_THROW(mirrored_count +=
                    execute_schedule(seed, false, 1 + seed / 4 % 2, /*uses_mirrors=*/true)
                        .has_saved_mirror_output);
  }
  EXPECT_GE(mirrored_count, count / 2);
}

/// Two clients submit with one key, and one more per node polls only that node.
void execute_shared_run_schedule(std::uint64_t seed) {
  SimulatedCluster cluster(seed, 2 + seed % 3);
  FaultInjector injector(cluster);
  std::vector<ClientRun> runs(1);
  ClientRun& run = runs.front();
  const auto poll_node = [&](std::size_t index) {
    wait_until("the node reports the end", [&] {
      const TimeNs min_committed_ns = run.committed_ns;
      const std::optional<RunStatus> status = cluster.query_status(index, run.id);
      if (!status) return false;
      EXPECT_GE(status->committed_ns, min_committed_ns) << "node" << index;
      run.committed_ns = std::max(run.committed_ns, status->committed_ns);
      return status->has_ended();
    });
  };
  run_concurrently(3, [&](std::size_t index) {
    if (index > 0) {
      sleep_for(draw_duration(8s));
      return injector.inject_random_fault();
    }
    std::array<std::string, 2> ids;
    run_concurrently(ids.size(),
                     [&](std::size_t client) { ids[client] = cluster.submit_run("key", 8); });
    EXPECT_EQ(ids[0], ids[1]);
    run.id = ids[0];
    run_concurrently(cluster.get_node_count(), poll_node);
  });
  check_final_state(cluster, runs);
}

TEST(FaultScheduleTest, PromisesHoldOnEveryNodeOfSmallClusters) {
  const std::uint64_t first_seed = read_setting("SIMULATION_FIRST_SEED", 0);
  const std::uint64_t count = read_setting("SIMULATION_SCHEDULES", kDefaultScheduleCount / 2);
  for (std::uint64_t seed = first_seed; seed < first_seed + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("SIMULATION_FIRST_SEED={}", seed));
    EXPECT_NO_THROW(execute_shared_run_schedule(seed));
  }
}

TEST(FaultScheduleTest, SeedDeterminesTheSchedule) {
  EXPECT_EQ(execute_schedule(5).end_time, execute_schedule(5).end_time);
}

}  // namespace
}  // namespace orbitwarp
