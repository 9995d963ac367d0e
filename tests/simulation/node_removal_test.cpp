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

INSTANTIATE_TEST_SUITE_P(IsArchived, NodeRemovalTest, testing::Bool());

}  // namespace
}  // namespace orbitwarp
