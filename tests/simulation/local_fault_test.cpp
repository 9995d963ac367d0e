// Faults of one node or link, while every node answers the leader.
#include <random>

#include "base/version.h"
#include "cluster/protocol/input_bundle_codec.h"
#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

using testing::HasSubstr;

const std::map<std::string, std::function<void(FakeMachine&)>> kLocalFaults = {
    {"ReadOnlyDisk", [](FakeMachine& machine) { machine.disk_error = "Read-only file system"; }},
    {"FailingStart",
     [](FakeMachine& machine) { machine.failing_method = PrepareMachineRequest::kMethod; }},
    {"CrashingProcesses",
     [](FakeMachine& machine) {
       machine.process_failure = {MachineFailed::Kind::kCrash, "EIO"};
     }},
    {"MissingLibrary", [](FakeMachine& machine) { machine.lacks_library = true; }},
    {"ExhaustedQuota",
     [](FakeMachine& machine) {
       machine.process_failure = {MachineFailed::Kind::kDiskFull, "EDQUOT"};
     }},
    {"NoOutgoingConnections", [](FakeMachine& machine) {
       for (int index = 0; index < 8; ++index)
         machine.unreachable_names.insert(fmt::format("node{}", index));
     }}};

class LocalFaultTest : public EightNodeFixture {
 protected:
  std::string get_fault(std::size_t index) {
    return cluster_.call_leader(ClusterStatusRequest()).at("nodes").at(index).value("fault", "");
  }

  /// The node that an idle cluster prefers.
  std::size_t find_first_choice() {
    const std::string id = start_run(kLongRunEpochs);
    const std::size_t index = list_nodes_of(id).at(0);
    cluster_.call_leader(CancelRunRequest{id});
    sleep_for(2s);
    return index;
  }
};

class EachLocalFaultTest : public LocalFaultTest,
                           public testing::WithParamInterface<std::string> {};

TEST_P(EachLocalFaultTest, QueueFinishesElsewhereAndTheNodeReturnsOnceItIsRepaired) {
  const std::size_t index = find_first_choice();
  FakeMachine& machine = cluster_.get_machine(index);
  kLocalFaults.at(GetParam())(machine);
  std::vector<std::string> ids(24);
  for (std::string& id : ids) id = cluster_.submit_run(fmt::format("run {}", &id - ids.data()), 20);
  std::uint32_t restart_count = 0;
  for (const std::string& id : ids) {
    const RunStatus status = wait_for_end(cluster_, id);
    EXPECT_EQ(status.state, RunState::kFinished) << status.reason;
    restart_count += status.restarts;
  }
  EXPECT_LE(restart_count, 8U);
  EXPECT_NE(get_fault(index), "");

  machine.disk_error = machine.failing_method = "";
  machine.process_failure.reset();
  machine.lacks_library = false;
  machine.unreachable_names.clear();
  sleep_for(120s);
  EXPECT_TRUE(fill_nodes().contains(index));
  wait_until("the node is healthy", [&] { return get_fault(index).empty(); });
}

INSTANTIATE_TEST_SUITE_P(Faults, EachLocalFaultTest,
                         testing::Values("ReadOnlyDisk", "FailingStart", "CrashingProcesses",
                                         "MissingLibrary", "ExhaustedQuota",
                                         "NoOutgoingConnections"),
                         [](const auto& info) { return info.param; });

TEST_F(LocalFaultTest, RunThatCrashesEverywhereFailsAndBlamesNoNode) {
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
    kLocalFaults.at("CrashingProcesses")(cluster_.get_machine(index));
  EXPECT_THAT(wait_for_end(cluster_, cluster_.submit_run("key", 5)).reason,
              HasSubstr("crashed 5 times"));
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
    EXPECT_EQ(get_fault(index), "");
}

TEST(RestartTest, CopyEndsIfItsOnlyTargetRestartsBetweenTwoPolls) {
  SimulatedCluster cluster(1, 2);
  const std::string id = cluster.submit_run("key", kLongRunEpochs);
  const std::size_t& copy_count =
      cluster.get_machine(1).request_counts[CopyObjectsRequest::kMethod];
  // The run moves to the leader, so node 1 takes its copies.
  cluster.get_machine(1).slots_per_core = 0;
  for (int attempt = 0; attempt < 5; ++attempt) {
    sleep_for(20s);
    const std::size_t previous_count = copy_count;
    for (int step = 0; step < 5000 && copy_count == previous_count; ++step) sleep_for(1ms);
    cluster.crash_node(1);
    cluster.start_node(1);
    const Epoch epoch = cluster.get_record(id).committed_epoch;
    wait_until("two commits", [&] { return cluster.get_record(id).committed_epoch > epoch + 1; });
  }
}

TEST_F(LocalFaultTest, RunOnAllNodesShrinksAroundAFullDisk) {
  const std::string id = start_run(30, 8);
  cluster_.get_machine(5).is_disk_full = true;
  EXPECT_EQ(wait_for_end(cluster_, id).state, RunState::kFinished);
}

TEST_F(LocalFaultTest, RunLeavesANodeThatIsDownAlthoughItsProcessesAnswer) {
  const std::string id = start_run(kLongRunEpochs);
  const std::size_t index = list_nodes_of(id).at(0);
  cluster_.get_machine(index).failing_method = DescribeNodeRequest::kMethod;
  // As on a disk that hangs. Otherwise a failed commit would end the generation.
  cluster_.get_machine(index).blocks_segment_writes = true;
  sleep_for(20s);
  EXPECT_NE(list_nodes_of(id).at(0), index);
  EXPECT_EQ(cluster_.get_status(id).restarts, 1U);
}

TEST_F(LocalFaultTest, RunLeavesALinkThatIsCutInEitherDirection) {
  for (const std::size_t source : {0, 1}) {
    const std::string id = start_run(40, 2);
    const std::vector<std::size_t> indices = list_nodes_of(id);
    std::set<std::string>& names = cluster_.get_machine(indices[source]).unreachable_names;
    names = {cluster_.get_machine(indices[1 - source]).name};
    wait_until("the reason names the link", [&] {
      return cluster_.get_status(id).reason.find("cannot reach each other") != std::string::npos;
    });
    EXPECT_EQ(wait_for_end(cluster_, id).state, RunState::kFinished);
    names.clear();
    sleep_for(5s);
  }
}

TEST_F(LocalFaultTest, RunShrinksToOneMachineIfNoMachinesCanConnect) {
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
    cluster_.get_machine(index).blocks_run_ports = true;
  EXPECT_EQ(wait_for_end(cluster_, cluster_.submit_run("key", 5, 8)).state, RunState::kFinished);
}

TEST_F(LocalFaultTest, RunThatNeedsTwoMachinesHaltsUntilTheyCanConnect) {
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
    cluster_.get_machine(index).blocks_run_ports = true;
  // A node has the memory for only one of its two processes.
  const std::string id = cluster_.call_leader(
      SubmitRunRequest{
          .idempotency_key = "key",
          .demand = {.process_count = 2, .machine_count = 2, .process_memory_bytes = 3ULL << 38},
          .epoch_count = 5,
          .manifest = {.model_version = kModelVersion, .duration_ns = 5 * kSecond}},
      encode_input_bundle({}));
  sleep_for(600s);
  const RunStatus status = cluster_.get_status(id);
  ASSERT_FALSE(status.has_ended()) << status.reason;
  EXPECT_LE(status.restarts, 25U);
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
    cluster_.get_machine(index).blocks_run_ports = false;
  EXPECT_EQ(wait_for_end(cluster_, id).state, RunState::kFinished);
}

TEST_F(LocalFaultTest, RecomputationOfAFinishedRunWaitsForCores) {
  const std::string id = wait_for_end(cluster_, start_run(20)).id;
  const std::string urgent_id = cluster_.call_leader(
      SubmitRunRequest{
          .idempotency_key = "urgent",
          .demand = {.process_count = 8 * FakeNode::kCoreCount, .machine_count = 8},
          .epoch_count = kLongRunEpochs,
          .manifest = {.model_version = kModelVersion, .duration_ns = kLongRunEpochs * kSecond},
          .tags = {.priority = 1}},
      encode_input_bundle({}));
  restart_nodes([&] {
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
      cluster_.get_machine(index).slots_per_core = 2;
      std::erase_if(cluster_.get_machine(index).disk.objects[id],
                    [](const auto& object) { return object.first.starts_with("00000000-"); });
    }
  });
  wait_until("the loss is noticed", [&] { return cluster_.get_record(id).needs_recomputation; });
  sleep_for(5s);
  EXPECT_THAT(list_nodes_of(id), testing::IsEmpty());
  cluster_.call_leader(CancelRunRequest{urgent_id});
  EXPECT_EQ(wait_for_end(cluster_, id).state, RunState::kFinished);
}

TEST_F(LocalFaultTest, OwnCheckpointsDoNotKeepARunFromReplaying) {
  // Both copies then need 15/16 of a disk.
  constexpr std::uint64_t kCheckpointBytes = 80ULL << 30;
  const std::string id = cluster_.call_leader(
      SubmitRunRequest{.idempotency_key = "key",
                       .demand = {.machine_count = 1,
                                  .disk_bytes = 6 * kCheckpointBytes,
                                  .checkpoint_bytes = kCheckpointBytes},
                       .epoch_count = 30,
                       .manifest = {.model_version = kModelVersion, .duration_ns = 30 * kSecond}},
      encode_input_bundle({}));
  wait_until("a commit", [&] { return cluster_.get_status(id).committed_ns > 0; });
  restart_nodes([&] {
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.get_machine(index).used_disk_bytes = 2 * kCheckpointBytes;
  });
  EXPECT_EQ(wait_for_end(cluster_, id).state, RunState::kFinished);
}

TEST(SlowNetworkTest, LargeSubmissionIsUploadedOnceThroughAnyNode) {
  SimulatedCluster cluster(1, 2);
  cluster.get_machine(1).upload_duration = 25s;
  std::minstd_rand generator(cluster.get_node_count());
  Bytes content(5 << 20, '\0');
  std::ranges::generate(content, [&] { return static_cast<char>(generator()); });
  const Bytes bundle = encode_input_bundle({{"large.csv", content}});
  for (std::size_t count = 1; count <= 6; ++count) {
    cluster.call_leader(
        SubmitRunRequest{.idempotency_key = std::to_string(count),
                         .epoch_count = 1,
                         .manifest = {.model_version = kModelVersion, .duration_ns = kSecond}},
        bundle);
    EXPECT_EQ(cluster.get_machine(1).upload_count, count);
  }
}

TEST_F(LocalFaultTest, CancelledRecomputationYieldsItsCoresAndEndsLater) {
  const std::string id = start_run(kLongRunEpochs, 8);
  sleep_for(60s);
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
    std::erase_if(cluster_.get_machine(index).disk.objects[id],
                  [](const auto& object) { return object.first.starts_with("00000000-"); });
  }
  wait_until("the recomputation executes", [&] {
    return cluster_.get_record(id).needs_recomputation && !list_nodes_of(id).empty();
  });
  cluster_.call_leader(CancelRunRequest{id});
  sleep_for(5s);
  EXPECT_EQ(wait_for_end(cluster_, cluster_.submit_run("next", 2, 8)).state, RunState::kFinished);
  EXPECT_TRUE(cluster_.get_record(id).needs_recomputation);
  EXPECT_EQ(wait_for_end(cluster_, id).state, RunState::kCancelled);
  EXPECT_GE(count_output_copies(cluster_, id), 2U);
}

}  // namespace
}  // namespace orbitwarp
