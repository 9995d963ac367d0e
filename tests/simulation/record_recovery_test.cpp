// Reported times and end states after etcd has lost writes. All times are virtual.
#include "simulation/simulation_checks.h"

namespace orbitwarp {
namespace {

void restart_cluster(SimulatedCluster& cluster, const std::function<void()>& change) {
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) cluster.crash_node(index);
  sleep_for(1s);
  change();
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) cluster.start_node(index);
}

std::string start_run(SimulatedCluster& cluster, const std::string& key, Epoch epoch_count) {
  std::string id = cluster.submit_run(key, epoch_count);
  wait_until("a commit", [&] { return cluster.get_status(id).committed_ns > 0; });
  return id;
}

void set_markers_failing(SimulatedCluster& cluster, bool is_failing) {
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index)
    cluster.get_machine(index).failing_method = is_failing ? StoreMarkerRequest::kMethod : "";
}

TEST(RecordRecoveryTest, HistoryOverridesTheOldDiskOfTheOnlyEtcdMember) {
  SimulatedCluster cluster(1, 2);
  const std::string finished_id = start_run(cluster, "finished", 15);
  const std::string cancelled_id = start_run(cluster, "cancelled", 1000);
  const std::string deleted_id = start_run(cluster, "deleted", 1000);
  const auto old_entries = cluster.get_etcd().entries;
  const FakeDisk old_disk = cluster.get_machine(0).disk;
  wait_for_end(cluster, finished_id);
  cluster.call_leader(CancelRunRequest{cancelled_id});
  cluster.call_leader(CancelRunRequest{.run_id = deleted_id, .deletes_data = true});
  const TimeNs cancelled_ns = cluster.get_status(cancelled_id).committed_ns;
  wait_until("the history has the runs",
             [&] { return !cluster.get_etcd().entries.contains(kRunKeyPrefix + deleted_id); });
  restart_cluster(cluster, [&] {
    cluster.get_etcd().entries = old_entries;
    cluster.get_machine(0).disk = old_disk;
  });
  for (const Milliseconds delay : {0s, 40s}) {
    sleep_for(delay);
    ASSERT_EQ(cluster.get_status(finished_id).state, RunState::kFinished);
    EXPECT_EQ(cluster.get_status(cancelled_id).state, RunState::kCancelled);
    EXPECT_EQ(cluster.get_status(cancelled_id).committed_ns, cancelled_ns);
    EXPECT_THROW(cluster.get_status(deleted_id), InputError);
  }
  EXPECT_EQ(count_output_copies(cluster, finished_id), 2U);
}

TEST(RecordRecoveryTest, DeletionIsNeitherConfirmedNorShownWithoutItsMarkers) {
  SimulatedCluster cluster(1, 2);
  const std::string id = wait_for_end(cluster, cluster.submit_run("key", 2)).id;
  cluster.get_machine(1).failing_method = StoreMarkerRequest::kMethod;
  const CancelRunRequest request{.run_id = id, .deletes_data = true};
  cluster.get_machine(1).threads.resume_time = SteadyClock::now() + 1000s;
  EXPECT_THROW(cluster.call_leader(request), UnavailableError);
  EXPECT_FALSE(cluster.query_status(0, id));
  cluster.get_machine(1).failing_method.clear();
  restart_cluster(cluster, [&] { cluster.get_machine(1).threads.resume_time = {}; });
  EXPECT_TRUE(cluster.call_leader(request));
}

TEST(RecordRecoveryTest, FollowerOfTwoNodesPrefersItsHistoryToAnOldMarker) {
  SimulatedCluster cluster(1, 2);
  const std::string id = start_run(cluster, "key", 1000);
  const FakeDisk old_disk = cluster.get_machine(0).disk;
  sleep_for(3s);
  const auto old_entries = cluster.get_etcd().entries;
  sleep_for(3s);
  cluster.call_leader(CancelRunRequest{id});
  const TimeNs reported_ns = cluster.get_status(id).committed_ns;
  wait_until("the history has the run",
             [&] { return !cluster.get_etcd().entries.contains(kRunKeyPrefix + id); });
  cluster.crash_node(0);
  cluster.get_etcd().entries = old_entries;
  cluster.get_machine(0).disk = old_disk;
  cluster.start_node(0);
  for (int sample = 0; sample < 200; ++sample, sleep_for(50ms)) {
    if (const auto status = cluster.query_status(1, id)) {
      ASSERT_EQ(status->committed_ns, reported_ns);
    }
  }
}

TEST(RecordRecoveryTest, NewLeaderAdoptsOnlyTheNewestMarker) {
  SimulatedCluster cluster(1, 2);
  const std::string id = start_run(cluster, "key", 1000);
  const auto old_entries = cluster.get_etcd().entries;
  sleep_for(3s);
  const FakeDisk old_disk = cluster.get_machine(0).disk;
  sleep_for(3s);
  const TimeNs reported_ns = cluster.get_status(id).committed_ns;
  restart_cluster(cluster, [&] {
    cluster.get_etcd().entries = old_entries;
    cluster.get_machine(0).disk = old_disk;
  });
  EXPECT_GE(cluster.get_status(id).committed_ns, reported_ns);
}

TEST(RecordRecoveryTest, RunsSurviveTheLossOfEtcdWithTheLeaderAndItsPartner) {
  SimulatedCluster cluster(1, 6);
  const std::string running_id = start_run(cluster, "running", 1000);
  const std::string finished_id = start_run(cluster, "finished", 3);
  wait_for_end(cluster, finished_id);
  const std::size_t leader = cluster.find_leader();
  const TimeNs reported_ns = cluster.get_status(running_id).committed_ns;
  restart_cluster(cluster, [&] {
    cluster.get_etcd().entries.clear();
    for (const std::size_t index : {leader, leader ^ 1}) cluster.get_machine(index).disk = {};
  });
  EXPECT_GE(cluster.get_status(running_id).committed_ns, reported_ns);
  EXPECT_EQ(cluster.get_status(finished_id).committed_ns, 3 * kSecond);
}

TEST(RecordRecoveryTest, RunningNodeRegistersAgainAfterARestore) {
  SimulatedCluster cluster(1, 4);
  cluster.find_leader();
  for (const std::size_t index : {0, 1, 2}) cluster.crash_node(index);
  cluster.get_etcd().entries.clear();
  for (const std::size_t index : {0, 1, 2}) cluster.start_node(index);
  sleep_for(15s);
  EXPECT_TRUE(cluster.get_etcd().entries.contains(kNodeKeyPrefix + "node3"));
}

TEST(RecordRecoveryTest, LostInitialManifestOfAFinishedRunDoesNotBlockADrain) {
  SimulatedCluster cluster(1, 3);
  const std::string id = wait_for_end(cluster, cluster.submit_run("key", 2)).id;
  restart_cluster(cluster, [&] {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index)
      cluster.get_machine(index).disk.objects[id].erase("initial.manifest");
  });
  wait_until("the node is drained", [&] {
    return cluster.call_leader(SetMembershipRequest{"node2", Membership::kDraining});
  });
  EXPECT_EQ(cluster.get_status(id).state, RunState::kFinished);
}

TEST(RecordRecoveryTest, LeaderDoesNotUndercutTheTimeThatAFollowerReported) {
  SimulatedCluster cluster(1, 3);
  const std::string id = start_run(cluster, "key", 1000);
  const std::size_t leader = cluster.find_leader();
  set_markers_failing(cluster, true);
  sleep_for(2s);
  // The next polls of the leader then find all nodes down, while it still reaches etcd.
  cluster.get_machine(leader).threads.resume_time = SteadyClock::now() + 1400ms;
  set_markers_failing(cluster, false);
  const TimeNs reported_ns = cluster.query_status((leader + 1) % 3, id).value().committed_ns;
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.get_machine(index).failing_method = DescribeNodeRequest::kMethod;
    cluster.get_machine(index).write_duration = 5s;
  }
  sleep_for(1s);
  const std::optional<RunStatus> status = cluster.query_status(leader, id);
  EXPECT_TRUE(!status || status->committed_ns >= reported_ns);
}

TEST(RecordRecoveryTest, NewLeaderReportsNoTimeWithoutItsMarkers) {
  SimulatedCluster cluster(1, 3);
  const std::string id = start_run(cluster, "key", 1000);
  set_markers_failing(cluster, true);
  sleep_for(2s);
  restart_cluster(cluster, [] {});
  EXPECT_FALSE(cluster.query_status(cluster.find_leader(), id).has_value());
  const TimeNs committed_ns = cluster.get_record(id).committed_ns;
  set_markers_failing(cluster, false);
  EXPECT_GE(cluster.get_status(id).committed_ns, committed_ns);
}

TEST(RecordRecoveryTest, RunIsHaltedWhileItsCommitLacksAMarker) {
  SimulatedCluster cluster(1, 2);
  const std::string id = start_run(cluster, "key", 1000);
  cluster.get_machine(1).failing_method = StoreMarkerRequest::kMethod;
  sleep_for(2s);
  cluster.get_machine(1).disk_error = "read-only file system";
  cluster.get_machine(1).failing_method.clear();
  sleep_for(2s);
  const RunStatus status = cluster.get_status(id);
  EXPECT_EQ(status.state, RunState::kHalted);
  EXPECT_THAT(status.reason, testing::HasSubstr("node1: read-only file system"));
  cluster.get_machine(1).disk_error.clear();
  sleep_for(2s);
  EXPECT_EQ(cluster.get_status(id).state, RunState::kRunning);
}

TEST(RecordRecoveryTest, FirstOfTwoNodesReportsAndCancelsButDoesNotDelete) {
  SimulatedCluster cluster(1, 2);
  const std::string id = start_run(cluster, "key", 1000);
  set_markers_failing(cluster, true);
  sleep_for(2s);
  cluster.crash_node(1);
  sleep_for(5s);
  EXPECT_EQ(cluster.get_status(id).state, RunState::kHalted);
  EXPECT_LT(cluster.get_status(id).committed_ns, cluster.get_record(id).committed_ns);
  EXPECT_TRUE(cluster.call_leader(CancelRunRequest{id}));
  EXPECT_THROW(cluster.call_leader(CancelRunRequest{id, true}), UnavailableError);
  EXPECT_EQ(cluster.get_status(id).state, RunState::kCancelled);
}

}  // namespace
}  // namespace orbitwarp
