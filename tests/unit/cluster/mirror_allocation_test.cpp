#include "cluster/scheduler/mirror_allocation.h"

#include <gmock/gmock.h>

#include "cluster/scheduler/layout_choice.h"

namespace orbitwarp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class MirrorAllocationTest : public testing::Test {
 protected:
  MirrorAllocationTest() {
    for (const double stall_share : {0.01, 0.1, 0.3, 0.7}) {
      const std::size_t index = capacities.size();
      capacities[fmt::format("node{}", index)] = {.slots = 4,
                                                  .cores = 4,
                                                  .memory_bytes = 1 << 30,
                                                  .disk_bytes = 1 << 30,
                                                  .node_index = index,
                                                  .condition = {.stall_share = stall_share}};
    }
  }

  /// Starts the waiting runs, and returns what happens to the mirrors of the first run.
  MirrorDecision schedule() {
    std::vector<QueueDecision> decisions = schedule_runs(queue, capacities);
    const std::vector<MirrorDecision> mirrors = allocate_mirrors(queue, decisions, capacities);
    for (std::size_t index = 0; index < queue.size(); ++index) {
      EXPECT_FALSE(decisions[index].suspends);
      if (queue[index].layout.empty()) queue[index].layout = decisions[index].layout;
    }
    return mirrors.front();
  }

  static std::map<std::string, std::string> list_pairs(const NodeResources& layout) {
    std::map<std::string, std::string> pairs;
    for (const auto& [name, resources] : layout) pairs[name] = resources.mirror_node;
    return pairs;
  }

  NodeResources capacities;
  std::vector<QueueEntry> queue = {
      {.id = "mirrored",
       .demand = {.process_count = 8, .machine_count = 2, .uses_mirrors = true},
       .may_add_mirrors = true}};
};

TEST_F(MirrorAllocationTest, NoisiestNodeMirrorsTheQuietest) {
  schedule();
  EXPECT_THAT(list_pairs(queue[0].layout),
              ElementsAre(Pair("node0", "node3"), Pair("node1", "node2")));
}

TEST_F(MirrorAllocationTest, NoisierMachineGetsTheOnlyMirror) {
  capacities["node2"].cores = 2;
  capacities["node2"].slots = 2;
  schedule();
  EXPECT_THAT(list_pairs(queue[0].layout), ElementsAre(Pair("node0", ""), Pair("node1", "node3")));
}

TEST_F(MirrorAllocationTest, RunThatAsksForNoneGetsNone) {
  queue[0].demand.uses_mirrors = false;
  schedule();
  EXPECT_THAT(list_mirrors(queue[0].layout), IsEmpty());
}

TEST_F(MirrorAllocationTest, MirrorYieldsEvenToALesserPriority) {
  schedule();
  queue.push_back({.id = "other", .demand = {.process_count = 4}, .priority = -1});
  EXPECT_THAT(schedule().released_nodes, ElementsAre("node2"));
  EXPECT_TRUE(queue[1].layout.contains("node2"));
}

TEST_F(MirrorAllocationTest, SurvivingMirrorGetsAMirrorUnlessTheNodeIsAvoided) {
  schedule();
  EXPECT_THAT(schedule().extended_layout, IsEmpty());
  queue[0].layout =
      remove_unused_nodes(queue[0].layout, [](const auto& name) { return name != "node0"; });
  EXPECT_THAT(list_pairs(schedule().extended_layout),
              ElementsAre(Pair("node1", "node2"), Pair("node3", "node0")));
  queue[0].avoided_mirror_nodes = {"node0"};
  EXPECT_THAT(schedule().extended_layout, IsEmpty());
}

TEST_F(MirrorAllocationTest, OpenMachineCountLeavesRoomForTheMirrors) {
  for (const double event_rate : {1e3, 1e10}) {
    const RunDemand demand{
        .useful_process_count = 100, .event_rate = event_rate, .uses_mirrors = true};
    EXPECT_EQ(choose_machine_count(demand, capacities, 1e-4, 1).machine_count, 2U);
  }
}

}  // namespace
}  // namespace orbitwarp
