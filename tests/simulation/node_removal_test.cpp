// The removal of nodes that are lost for good. All times are virtual.
#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

class NodeRemovalTest : public EightNodeFixture, public testing::WithParamInterface<bool> {};

TEST_P(NodeRemovalTest, EndsAndReportsTheRunThatOnlyTheLostNodesHeld) {
  const std::string id = start_run(2);
  wait_for_end(cluster_, id);
  if (GetParam()) archive_runs();
  restart_nodes([&] {
    for (std::size_t index = 0; index < 6; ++index)
      cluster_.get_machine(index).disk.objects.erase(id);
  });
  for (const std::size_t index : {6, 7}) cluster_.crash_node(index);
  for (const char* name : {"node6", "node7"}) {
    EXPECT_FALSE(cluster_.get_status(id).is_output_lost);
    wait_until("the removal ends", [&] {
      return cluster_.call_leader(SetMembershipRequest{name, Membership::kRemoved});
    });
  }
  EXPECT_TRUE(cluster_.get_status(id).is_output_lost);
}

TEST(HistoryLossTest, RemovalEndsIfOnlyTheLostNodesHadTheLastBatch) {
  SimulatedCluster cluster(1, 5);
  cluster.get_machine(0).failing_method = cluster.get_machine(1).failing_method =
      StoreHistoryRequest::kMethod;
  const std::string id = wait_for_end(cluster, cluster.submit_run("first", 2)).id;
  wait_until("the history has the run",
             [&] { return !cluster.get_etcd().entries.contains(kRunKeyPrefix + id); });
  for (const std::size_t index : {2, 3, 4}) cluster.crash_node(index);
  cluster.get_machine(0).failing_method = cluster.get_machine(1).failing_method = "";
  for (const char* name : {"node3", "node4", "node2"}) {
    wait_until("the removal ends", [&] {
      return cluster.call_leader(SetMembershipRequest{name, Membership::kRemoved});
    });
  }
  EXPECT_EQ(wait_for_end(cluster, cluster.submit_run("second", 2)).state, RunState::kFinished);
  EXPECT_EQ(cluster.get_status(id).committed_ns, 2 * kSecond);
}

INSTANTIATE_TEST_SUITE_P(IsArchived, NodeRemovalTest, testing::Bool());

}  // namespace
}  // namespace orbitwarp
