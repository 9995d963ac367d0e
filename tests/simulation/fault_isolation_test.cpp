// One fault at a time on eight nodes. All times are virtual.
#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

using testing::HasSubstr;
using FaultIsolationTest = EightNodeFixture;

TEST_F(FaultIsolationTest, NewLeaderAdoptsTheRunsOfOtherNodes) {
  const std::size_t leader = cluster_.find_leader();
  const std::map<std::size_t, std::string> ids = fill_nodes();
  cluster_.crash_node(leader);
  const auto stalls = measure_stalls();
  for (const auto& [index, id] : ids) {
    EXPECT_LE(stalls.at(id), 8s);
    EXPECT_EQ(cluster_.get_record(id).restarts, index == leader ? 1U : 0U);
  }
}

TEST_F(FaultIsolationTest, LeaderKeepsItsTermIfOnlyOneMemberCannotReachIt) {
  const std::size_t leader = cluster_.find_leader();
  const Revision revision = cluster_.get_etcd().entries.at(kLeaderKey).revision;
  cluster_.set_links_cut({leader}, {(leader + 1) % 3}, true);
  sleep_for(30s);
  EXPECT_EQ(cluster_.get_etcd().entries.at(kLeaderKey).revision, revision);
}

TEST_F(FaultIsolationTest, SlowDiskOfTheLeadersPartnerDelaysNoOtherRun) {
  const std::size_t partner = cluster_.find_leader() ^ 1;
  std::map<std::size_t, std::string> ids = fill_nodes();
  ids.erase(partner);
  cluster_.get_machine(partner).write_duration = 5s;
  const auto stalls = measure_stalls();
  for (const auto& [index, id] : ids) EXPECT_LE(stalls.at(id), 2s);
}

TEST_F(FaultIsolationTest, SlowDiskWithoutMarkersDoesNotDelayItsPartnersRun) {
  const std::string id = fill_nodes().at(6);
  cluster_.get_machine(7).write_duration = 5s;
  EXPECT_LE(measure_stalls().at(id), 2s);
}

TEST_F(FaultIsolationTest, MajorityContinuesWithoutTheLeaderAndItsPartner) {
  elect_node_2();
  const std::map<std::size_t, std::string> ids = fill_nodes();
  cluster_.set_partitioned({2, 3}, true);
  const auto stalls = measure_stalls();
  for (const std::size_t index : {0, 1, 4, 5, 6, 7}) {
    EXPECT_LE(stalls.at(ids.at(index)), 10s);
    EXPECT_EQ(cluster_.get_record(ids.at(index)).restarts, 0U);
  }
}

TEST_F(FaultIsolationTest, RunWithUnreachableOutputIsRecoveringOnlyWhileItIsRecomputed) {
  const std::string id = start_run(kLongRunEpochs, 4);
  const std::size_t index = list_nodes_of(id).back();
  for (int count = 0; count < 4; ++count) start_run(kLongRunEpochs);
  sleep_for(30s);
  cluster_.crash_node(index);
  cluster_.crash_node(index ^ 1);
  sleep_for(kUnreachableTimeout + 2s);
  wait_until("the halt ends", [&] { return cluster_.get_status(id).state != RunState::kHalted; });
  EXPECT_TRUE(cluster_.get_record(id).needs_recomputation);
  sleep_for(2s);
  const RunStatus status = cluster_.get_status(id);
  EXPECT_EQ(status.state, RunState::kRecovering);
  EXPECT_FALSE(status.workers.empty());

  cluster_.crash_node(cluster_.find_leader());
  EXPECT_EQ(cluster_.get_status(id).state, RunState::kHalted);
}

TEST_F(FaultIsolationTest, RunLeavesACutLinkAndOthersUseItOnceItHeals) {
  const std::string id = start_run(kLongRunEpochs, 2);
  const std::vector<std::size_t> indices = list_nodes_of(id);
  cluster_.set_links_cut({indices[0]}, {indices[1]}, true);
  EXPECT_LE(measure_stalls().at(id), 15s);
  EXPECT_EQ(cluster_.get_record(id).restarts, 1U);
  EXPECT_EQ(list_nodes_of(id).size(), 2U);

  const std::string wide_id = cluster_.submit_run("wide", 2, 8);
  sleep_for(5s);
  EXPECT_THAT(cluster_.get_status(wide_id).reason, HasSubstr("cannot reach"));
  cluster_.set_links_cut({indices[0]}, {indices[1]}, false);
  EXPECT_EQ(wait_for_end(cluster_, wide_id).state, RunState::kFinished);
}

TEST_F(FaultIsolationTest, CopiesAvoidACutLinkToThePartner) {
  // Its partner is no etcd member, and so not the leader.
  const std::size_t index = 6;
  const std::string id = fill_nodes().at(index);
  // A copy then fails before it is hedged, as a large one does.
  cluster_.get_machine(index ^ 1).source_timeout = 500ms;
  cluster_.set_links_cut({index}, {index ^ 1}, true);
  sleep_for(3s);
  cluster_.set_links_cut({index}, {index ^ 1}, false);
  const auto count_traces = [&] {
    return std::ranges::count_if(
        cluster_.get_machine(index ^ 1).disk.objects[id],
        [](const auto& object) { return object.first.ends_with(".trace"); });
  };
  const std::ptrdiff_t trace_count = count_traces();
  sleep_for(3s);
  EXPECT_EQ(count_traces(), trace_count);
}

TEST_F(FaultIsolationTest, RunOnAllNodesShrinksAroundACutLink) {
  const std::string id = start_run(kLongRunEpochs, 8);
  cluster_.set_links_cut({4}, {5}, true);
  EXPECT_LE(measure_stalls().at(id), 15s);
  EXPECT_EQ(cluster_.get_record(id).restarts, 1U);
}

TEST_F(FaultIsolationTest, LostMachineDelaysOnlyItsOwnRun) {
  const std::map<std::size_t, std::string> ids = fill_nodes();
  cluster_.crash_node(5);
  const auto stalls = measure_stalls();
  for (const auto& [index, id] : ids)
    EXPECT_LE(stalls.at(id), index == 5 ? 8s : 2 * kCommitInterval);
}

TEST_F(FaultIsolationTest, CopyFromALostMachineDoesNotDelayTheReplay) {
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
    cluster_.get_machine(index).source_timeout = 5s;
  const std::string id = start_run(kLongRunEpochs);
  const std::size_t index = list_nodes_of(id).at(0);
  const auto& objects = cluster_.get_machine(index).disk.objects[id];
  const auto is_new_trace = [](const auto& object) {
    return object.first.starts_with("00000004-") && object.first.ends_with(".trace");
  };
  while (std::ranges::none_of(objects, is_new_trace)) sleep_for(1ms);
  // The leader still learns of this segment, but no other node can read it.
  const std::size_t leader = SimulatedCluster::get_node_index(
      nlohmann::json::parse(cluster_.get_etcd().entries.at(kLeaderKey).value).at("name"));
  cluster_.set_partitioned({index}, true);
  cluster_.set_links_cut({index}, {leader}, false);
  sleep_for(20ms);
  cluster_.crash_node(index);
  EXPECT_LE(measure_stalls().at(id), kUnreachableTimeout + 2 * kCommitInterval);
}

TEST_F(FaultIsolationTest, RequestsDoNotWaitForALeaderThatHasBeenReplaced) {
  const std::size_t leader = cluster_.find_leader();
  sleep_for(2s);
  cluster_.crash_node(leader);
  const SteadyClock::time_point start_time = SteadyClock::now();
  cluster_.call_leader(RunStatusRequest());
  EXPECT_LE(get_elapsed_s(start_time), 5);
}

TEST_F(FaultIsolationTest, NewLeaderDoesNotWaitForTheRestOfAMinority) {
  elect_node_2();
  const std::map<std::size_t, std::string> ids = fill_nodes();
  cluster_.set_partitioned({2, 3}, true);
  EXPECT_LE(measure_stalls().at(ids.at(4)), 4s);
}

TEST_F(FaultIsolationTest, CancelDoesNotWaitForACommitThatLacksItsMarkers) {
  const std::string id = start_run(kLongRunEpochs);
  for (std::size_t index = 1; index < cluster_.get_node_count(); ++index)
    cluster_.get_machine(index).failing_method = StoreMarkerRequest::kMethod;
  sleep_for(2 * kCommitInterval);
  const SteadyClock::time_point start_time = SteadyClock::now();
  EXPECT_TRUE(cluster_.call_leader(CancelRunRequest{id}));
  EXPECT_FALSE(has_elapsed(start_time, 2s));
  EXPECT_EQ(cluster_.get_record(id).end_state, RunState::kCancelled);
  // No node reports the time of that commit.
  EXPECT_THROW(cluster_.get_status(id), UnavailableError);
  for (std::size_t index = 1; index < cluster_.get_node_count(); ++index)
    cluster_.get_machine(index).failing_method.clear();
  const RunStatus status = cluster_.get_status(id);
  EXPECT_EQ(status.state, RunState::kCancelled);
  EXPECT_EQ(status.committed_ns, cluster_.get_record(id).committed_ns);
  EXPECT_GE(count_output_copies(cluster_, id), 2U);
}

TEST_F(FaultIsolationTest, RunThatLosesBothCopiesRestartsOnce) {
  const std::string id = start_run(10);
  sleep_for(2s);
  const std::size_t index = list_nodes_of(id).at(0);
  cluster_.crash_node(index);
  cluster_.crash_node(index ^ 1);
  const RunStatus status = wait_for_end(cluster_, id);
  EXPECT_EQ(status.state, RunState::kFinished);
  EXPECT_EQ(status.restarts, 1U);
}

TEST_F(FaultIsolationTest, RunWithLostOutputIsNotReportedAsFinished) {
  const std::string id = start_run(8);
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
    std::erase_if(cluster_.get_machine(index).disk.objects[id],
                  [](const auto& object) { return object.first.ends_with(".trace"); });
  }
  EXPECT_EQ(wait_for_end(cluster_, id).state, RunState::kFinished);
  EXPECT_EQ(count_output_copies(cluster_, id), 2U);
}

TEST_F(FaultIsolationTest, RecomputationEndsWhenACopyReturns) {
  const std::string id = start_run(30);
  const std::size_t index = list_nodes_of(id).at(0);
  wait_for_end(cluster_, id);
  const ObjectInfo manifest = cluster_.get_record(id).manifest;
  cluster_.set_partitioned({index, index ^ 1}, true);
  wait_until("a recomputation", [&] { return cluster_.get_record(id).needs_recomputation; });
  cluster_.set_partitioned({index, index ^ 1}, false);
  EXPECT_EQ(wait_for_end(cluster_, id).state, RunState::kFinished);
  EXPECT_EQ(cluster_.get_record(id).manifest, manifest);
}

TEST_F(FaultIsolationTest, DeterministicErrorFailsTheRun) {
  for (const char* method : {PrepareMachineRequest::kMethod, StartMachineRequest::kMethod}) {
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.get_machine(index).failing_method = method;
    const RunStatus status = wait_for_end(cluster_, cluster_.submit_run(method, 2));
    EXPECT_EQ(status.state, RunState::kFailed);
    EXPECT_THAT(status.reason, HasSubstr("has a defect"));
  }
}

TEST_F(FaultIsolationTest, LostMachineCountsAsNoCrashAtAnyPhaseOfTheNodePolls) {
  const auto set_failing_method = [&](const char* method) {
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.get_machine(index).failing_method = method;
  };
  for (Milliseconds delay = 0ms; delay < 400ms; delay += 25ms) {
    set_failing_method(PrepareMachineRequest::kMethod);
    const std::string id = cluster_.submit_run(std::to_string(delay.count()), 2);
    // A fifth crash would fail the run.
    while (cluster_.get_record(id).generation < 4) sleep_for(10ms);
    sleep_for(200ms);
    set_failing_method("");
    while (list_nodes_of(id).empty()) sleep_for(10ms);
    const std::size_t index = list_nodes_of(id).at(0);
    sleep_for(delay);
    cluster_.crash_node(index);
    ASSERT_EQ(cluster_.get_record(id).generation, 5U);
    ASSERT_EQ(cluster_.get_record(id).committed_epoch, 0U);
    const RunStatus status = wait_for_end(cluster_, id);
    EXPECT_EQ(status.state, RunState::kFinished) << status.reason;
    cluster_.start_node(index);
    wait_for_replication(cluster_);
  }
}

TEST_F(FaultIsolationTest, HistorySurvivesTheLossOfEtcd) {
  const std::string id = start_run(2);
  archive_runs();
  restart_nodes([&] { cluster_.get_etcd().entries.clear(); });
  const std::string later_id = start_run(2);
  EXPECT_THAT(cluster_.call_leader(RunStatusRequest()),
              testing::ElementsAre(testing::Field(&RunStatus::id, id),
                                   testing::Field(&RunStatus::id, later_id)));
}

TEST_F(FaultIsolationTest, OldDisksDoNotRestoreARunThatWasDeletedFromTheHistory) {
  const std::string id = start_run(2);
  archive_runs();
  std::vector<FakeDisk> old_disks;
  for (const std::size_t index : {0, 1, 2}) old_disks.push_back(cluster_.get_machine(index).disk);
  cluster_.call_leader(CancelRunRequest{.run_id = id, .deletes_data = true});
  archive_runs();
  restart_nodes([&] {
    for (const std::size_t index : {0, 1, 2}) cluster_.get_machine(index).disk = old_disks[index];
  });
  EXPECT_THROW(cluster_.get_status(id), InputError);
  EXPECT_THAT(cluster_.call_leader(RunStatusRequest()), testing::IsEmpty());
  wait_until("its files are removed",
             [&] { return cluster_.get_machine(2).disk.objects[id].empty(); });
}

TEST_F(FaultIsolationTest, StatusPagesMergeTheHistoryWithResidentRuns) {
  std::vector<std::string> ids = {start_run(kLongRunEpochs)};
  for (int count = 0; count < 5; ++count) ids.push_back(start_run(1));
  wait_until("the history has the ended runs",
             [&] { return !cluster_.get_etcd().entries.contains(kRunKeyPrefix + ids.back()); });
  cluster_.call_leader(CancelRunRequest{.run_id = ids[4], .deletes_data = true});
  const auto list_ids = [&](const RunStatusRequest& request) {
    std::vector<std::string> listed_ids;
    for (const RunStatus& status : cluster_.call_leader(request)) listed_ids.push_back(status.id);
    return listed_ids;
  };
  EXPECT_THAT(list_ids({.max_count = 2}), testing::ElementsAre(ids[0], ids[3], ids[5]));
  EXPECT_THAT(list_ids({.max_count = 2, .end_run_id = ids[3], .includes_unfinished = false}),
              testing::ElementsAre(ids[1], ids[2]));
  EXPECT_THAT(list_ids({.run_ids = {ids[4], ids[1], ids[0]}}),
              testing::ElementsAre(ids[0], ids[1]));
}

TEST_F(FaultIsolationTest, CopiesOfARunInTheHistoryAreRebuilt) {
  const std::string id = start_run(3);
  const std::size_t index = list_nodes_of(id).at(0);
  archive_runs();
  restart_nodes([&] { cluster_.get_machine(index).disk = {}; });
  wait_for_replication(cluster_);
  EXPECT_EQ(count_output_copies(cluster_, id), 2U);
}

}  // namespace
}  // namespace orbitwarp
