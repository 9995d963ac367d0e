// Runs that wait or replay, and their disk space. All times are virtual.
#include "base/storage/disk_reserve.h"
#include "base/version.h"
#include "cluster/protocol/input_bundle_codec.h"
#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

class ReadmissionTest : public EightNodeFixture {
 protected:
  std::string submit_run(const RunDemand& demand, Epoch epoch_count, std::int32_t priority) {
    const SubmitRunRequest request{
        .idempotency_key = "priority " + std::to_string(priority),
        .demand = demand,
        .epoch_count = epoch_count,
        .manifest = {.model_version = kModelVersion, .duration_ns = epoch_count * kSecond},
        .tags = {.priority = priority}};
    return cluster_.call_leader(request, encode_input_bundle({}));
  }

  /// `free_bytes` is per node, without the reserve.
  void restart_with_free_space(std::uint64_t free_bytes) {
    const std::uint64_t total_bytes =
        cluster_.call_leader(ClusterStatusRequest()).at("nodes").at(0).at("disk_total_bytes");
    restart_nodes([&] {
      for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
        cluster_.get_machine(index).used_disk_bytes = total_bytes - kDiskReserveBytes - free_bytes;
    });
  }

  /// Returns the record of a cancelled run whose traces no node has.
  RunRecord lose_traces(std::uint64_t estimated_bytes) {
    const std::string id =
        submit_run({.process_count = 1, .disk_bytes = estimated_bytes}, 100'000, 0);
    wait_until("a commit", [&] { return cluster_.get_status(id).committed_ns > 0; });
    cluster_.call_leader(CancelRunRequest{id});
    wait_for_replication(cluster_);
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
      std::erase_if(cluster_.get_machine(index).disk.objects[id],
                    [](const auto& object) { return object.first.ends_with(".trace"); });
    }
    return cluster_.get_record(id);
  }

  std::size_t count_uncommitted_traces(const std::string& id) {
    std::size_t count = 0;
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
      for (const auto& [name, content] : cluster_.get_machine(index).disk.objects[id])
        count +=
            name.ends_with(".trace") && std::stoul(name) >= cluster_.get_record(id).committed_epoch;
    }
    return count;
  }
};

TEST_F(ReadmissionTest, EarlyOutputReducesTheDemand) {
  constexpr std::uint64_t kOutputBytes = 1000;
  const std::string id = submit_run({.process_count = 1, .disk_bytes = kOutputBytes}, 100'000, 0);
  wait_until("some output", [&] { return cluster_.get_status(id).size_bytes > kOutputBytes / 10; });
  restart_with_free_space(kOutputBytes - *cluster_.get_record(id).size_bytes / 2);
  const TimeNs committed_ns = cluster_.get_status(id).committed_ns;
  wait_until("a commit", [&] { return cluster_.get_status(id).committed_ns > committed_ns; });
}

TEST_F(ReadmissionTest, RecomputationNeedsSpaceOnlyForTheSavedOutput) {
  const RunRecord record = lose_traces(1'000'000);
  restart_with_free_space(*record.size_bytes);
  wait_until("the recomputation",
             [&] { return cluster_.get_record(record.id).manifest != record.manifest; });
}

TEST_F(ReadmissionTest, RecomputationWaitsForTheSpaceOfOutputThatExceedsItsEstimate) {
  const RunRecord record = lose_traces(1);
  restart_with_free_space(*record.size_bytes / 2);
  wait_until("the run waits", [&] {
    return cluster_.get_status(record.id).reason.find("MiB of disk") != std::string::npos;
  });
}

TEST_F(ReadmissionTest, ReplayHoldsSpaceForAllItsRemainingOutput) {
  RunDemand demand{.process_count = 8, .machine_count = 8, .disk_bytes = 4'000'000};
  const std::string id = submit_run(demand, 100, 1);
  const auto wait_for_commit = [&](TimeNs time_ns) {
    wait_until("a commit", [&] { return cluster_.get_status(id).committed_ns >= time_ns; });
  };
  wait_for_commit(50 * kSecond);
  // The replay needs 500,000 bytes per node, and the second run 250,000.
  restart_with_free_space(600'000);
  wait_for_commit(52 * kSecond);
  demand.disk_bytes = 1'000'000;
  const std::string second_id = submit_run(demand, 100, 0);
  sleep_for(3s);
  EXPECT_THAT(cluster_.get_status(second_id).reason, testing::HasSubstr("MiB of disk"));
}

TEST_F(ReadmissionTest, FullCopyTargetsAreNoFaultOfTheExecutingNode) {
  const std::string id = start_run(kLongRunEpochs);
  const std::size_t executing_index = list_nodes_of(id).at(0);
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
    cluster_.get_machine(index).is_disk_full = index != executing_index;
  wait_until("the run waits", [&] { return cluster_.get_status(id).cores == 0; });
  EXPECT_EQ(
      cluster_.call_leader(ClusterStatusRequest()).at("nodes").at(executing_index).at("fault"), "");
}

TEST_F(ReadmissionTest, WaitingRunReleasesItsUncommittedOutput) {
  const std::string id = cluster_.submit_run("ranges", 90, 3, /*has_time_ranges=*/true);
  wait_until("provisional output", [&] { return count_uncommitted_traces(id) > 10; });
  const std::string preemptor_id = submit_run(
      {.process_count = 8 * FakeNode::kCoreCount, .machine_count = 8}, kLongRunEpochs, 1);
  wait_until("the suspension", [&] { return cluster_.get_status(id).suspensions == 1; });
  sleep_for(10s);
  EXPECT_EQ(count_uncommitted_traces(id), 0U);
  const std::uint32_t generation = cluster_.get_record(id).generation;
  sleep_for(10s);
  EXPECT_EQ(cluster_.get_record(id).generation, generation);

  cluster_.call_leader(CancelRunRequest{preemptor_id});
  const RunStatus status = wait_for_end(cluster_, id);
  EXPECT_EQ(status.state, RunState::kFinished);
  EXPECT_EQ(status.restarts, 0U);
}

TEST_F(ReadmissionTest, DelayedAttemptOfARejectedRequestLeavesARequeuedRun) {
  const std::string id = start_run(kLongRunEpochs);
  const RunFilter filter{.states = {RunState::kQueued}};
  const std::vector<CancelRunRequest> requests = {{id, /*deletes_data=*/false, filter},
                                                  {id, /*deletes_data=*/true, filter}};
  for (const CancelRunRequest& request : requests) ASSERT_FALSE(cluster_.call_leader(request));
  submit_run({.process_count = 8 * FakeNode::kCoreCount, .machine_count = 8}, kLongRunEpochs, 1);
  wait_until("the suspension", [&] { return cluster_.get_status(id).state == RunState::kQueued; });
  EXPECT_EQ(cluster_.get_status(id).restarts, 0U);
  for (const CancelRunRequest& request : requests) ASSERT_FALSE(cluster_.call_leader(request));
  EXPECT_EQ(cluster_.get_status(id).state, RunState::kQueued);
  EXPECT_TRUE(cluster_.call_leader(CancelRunRequest{id, /*deletes_data=*/true, filter}));
}

TEST_F(ReadmissionTest, ResumedRunIsNotQueuedDuringAChangeOfTheLeader) {
  const std::string id = start_run(kLongRunEpochs, /*machine_count=*/8);
  const std::string preemptor_id = submit_run(
      {.process_count = 8 * FakeNode::kCoreCount, .machine_count = 8}, kLongRunEpochs, 1);
  wait_until("the suspension", [&] { return cluster_.get_status(id).suspensions == 1; });
  cluster_.call_leader(CancelRunRequest{preemptor_id});
  wait_until("it runs", [&] { return cluster_.get_status(id).state == RunState::kRunning; });
  ASSERT_EQ(cluster_.get_status(id).restarts, 0U);
  const std::size_t leader = cluster_.find_leader();
  cluster_.crash_node(leader);
  std::size_t answer_count = 0;
  // Requests overlap, since the state lasts only until the generation is adopted or replaced.
  run_concurrently(200, [&](std::size_t index) {
    for (sleep_for(index * 5ms); answer_count < 200; sleep_for(1ms)) {
      const std::optional<RunStatus> status =
          cluster_.query_status((leader + 1 + index % 2) % 3, id);
      if (!status) continue;
      EXPECT_NE(status->state, RunState::kQueued);
      if (status->state == RunState::kRunning) ++answer_count;
    }
  });
}

}  // namespace
}  // namespace orbitwarp
