#include "cluster/scheduler/admission.h"

#include <gmock/gmock.h>

namespace orbitwarp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

NodeResources create_nodes(std::size_t node_count, std::int64_t slots) {
  NodeResources nodes;
  for (std::size_t index = 0; index < node_count; ++index) {
    nodes[std::to_string(index)] = {.slots = slots,
                                    .cores = 8,
                                    .memory_bytes = 1 << 30,
                                    .disk_bytes = 1 << 30,
                                    .node_index = index};
  }
  return nodes;
}

std::vector<std::int64_t> list_process_counts(const RunDemand& demand, const NodeResources& nodes) {
  std::vector<std::int64_t> counts;
  for (const auto& [name, resources] : choose_layout(demand, nodes, nodes).layout)
    counts.push_back(resources.slots);
  return counts;
}

TEST(AdmissionTest, DefaultLayoutReservesCoresForCopiesAndTheNetwork) {
  const NodeResources nodes = create_nodes(8, 1024);
  RunDemand demand{.useful_process_count = 26};
  EXPECT_THAT(list_process_counts(demand, nodes), ElementsAre(7));
  EXPECT_EQ(choose_layout(demand, nodes, nodes).layout.begin()->second.cores, 8);
  demand.machine_count = 2;
  EXPECT_THAT(list_process_counts(demand, nodes), ElementsAre(7, 7));
}

TEST(AdmissionTest, NodeWithoutEtcdIsPreferred) {
  const NodeResources nodes = {{"a", {.slots = 8, .cores = 8, .runs_etcd = true}},
                               {"b", {.slots = 8, .cores = 8}}};
  EXPECT_TRUE(choose_layout(RunDemand(), nodes, nodes).layout.contains("b"));
}

TEST(AdmissionTest, ExplicitProcessCountIsSplitEvenlyOverTheFewestMachines) {
  EXPECT_THAT(list_process_counts({1000, 3}, create_nodes(8, 1024)), ElementsAre(334, 333, 333));
  EXPECT_THAT(list_process_counts({5}, create_nodes(4, 2)), ElementsAre(2, 2, 1));
}

TEST(AdmissionTest, StartedRunShrinksToTheRemainingNodes) {
  const NodeResources nodes = create_nodes(3, 2);
  EXPECT_THAT(list_process_counts(shrink_demand({8, 4}, nodes), nodes), ElementsAre(2, 2, 2));
}

TEST(AdmissionTest, ReasonNamesTheMissingResource) {
  const NodeResources nodes = create_nodes(2, 2);
  EXPECT_THAT(choose_layout({5}, nodes, nodes).reason, HasSubstr("3 slots"));
  EXPECT_THAT(choose_layout({.machine_memory_bytes = 2U << 30}, nodes, nodes).reason,
              HasSubstr("2048 MiB of memory"));
  EXPECT_THAT(choose_layout({.disk_bytes = 2U << 30}, nodes, nodes).reason,
              HasSubstr("MiB of disk"));
}

TEST(AdmissionTest, MachineOfPartitionedRunNeedsOnlyItsShareOfTheMemory) {
  const NodeResources nodes = create_nodes(16, 8);
  RunDemand demand{.machine_count = 16,
                   .useful_process_count = 100,
                   .machine_memory_bytes = 3500U << 20,
                   .is_replicated = false,
                   .divisible_memory_bytes = 3200U << 20};
  const NodeResources layout = choose_layout(demand, nodes, nodes).layout;
  ASSERT_EQ(layout.size(), 16);
  EXPECT_EQ(layout.begin()->second.memory_bytes, 600 << 20);
  // Without a machine count, the run takes the fewest machines that hold it.
  demand.machine_count.reset();
  EXPECT_EQ(choose_layout(demand, nodes, nodes).layout.size(), 7);
  for (const std::optional<bool> is_replicated : {std::optional<bool>(), std::optional(true)}) {
    demand.is_replicated = is_replicated;
    EXPECT_THAT(choose_layout(demand, nodes, nodes).reason, HasSubstr("3500 MiB of memory"));
  }
}

TEST(AdmissionTest, OtherNodesNeedRoomForTheSecondCopiesOfAllRunsOnANode) {
  NodeResources nodes = create_nodes(3, 8);
  nodes["1"].disk_bytes = nodes["2"].disk_bytes = 80 << 20;
  const RunDemand demand{.process_count = 1, .disk_bytes = 100 << 20};
  const NodeResources layout = choose_layout(demand, nodes, nodes).layout;
  ASSERT_TRUE(layout.contains("0"));

  NodeResources free = nodes;
  acquire_layout(free, layout);
  EXPECT_THAT(choose_layout(demand, nodes, free).reason,
              HasSubstr("40 MiB of disk short for the second copy"));
}

TEST(AdmissionTest, RunOnOneMachineNeedsOneCopyAndItsUncommittedCheckpointsThere) {
  const NodeResources nodes = create_nodes(2, 8);
  RunDemand demand{.process_count = 1, .disk_bytes = 1000 << 20};
  EXPECT_EQ(choose_layout(demand, nodes, nodes).reason, "");
  demand.checkpoint_bytes = 10 << 20;
  EXPECT_THAT(choose_layout(demand, nodes, nodes).reason, HasSubstr("needs 1040 MiB of disk"));
}

TEST(AdmissionTest, RunAndTheCopiesFromItsPartnerDoNotTakeTheSameSpace) {
  NodeResources nodes = create_nodes(3, 1);
  nodes["0"].disk_bytes = nodes["2"].disk_bytes = 100LL << 30;
  const RunDemand large{.process_count = 1, .disk_bytes = 900 << 20, .avoided_nodes = {"1", "2"}};
  const RunDemand small{.process_count = 1, .disk_bytes = 200 << 20, .avoided_nodes = {"0", "2"}};
  for (const auto& [first, second] : {std::pair(large, small), {small, large}}) {
    NodeResources free = nodes;
    acquire_layout(free, choose_layout(first, nodes, nodes).layout);
    EXPECT_THAT(choose_layout(second, nodes, free).reason, HasSubstr("76 MiB of disk short"));
  }
}

TEST(AdmissionTest, PreferredNodeWithoutRoomForItsPartnersCopiesIsSkipped) {
  NodeResources nodes = create_nodes(3, 8);
  nodes["0"].cores = 16;
  nodes["0"].disk_bytes = 150 << 20;
  const RunDemand demand{.process_count = 2, .machine_count = 2, .disk_bytes = 200 << 20};
  EXPECT_THAT(choose_layout(demand, nodes, nodes).layout,
              ElementsAre(testing::Key("1"), testing::Key("2")));
}

TEST(AdmissionTest, CopiesOfOnePairLeaveTheSpaceOfAnother) {
  const NodeResources nodes = create_nodes(4, 1);
  NodeResources free = nodes;
  for (std::size_t count = 0; count < nodes.size(); ++count) {
    const Admission admission =
        choose_layout({.process_count = 1, .disk_bytes = 512 << 20}, nodes, free);
    EXPECT_EQ(admission.reason, "");
    acquire_layout(free, admission.layout);
  }
}

TEST(AdmissionTest, NodeWithLessMemoryTakesTheMachineWithFewerProcesses) {
  NodeResources nodes = create_nodes(2, 8);
  nodes["1"].memory_bytes *= 2;
  const RunDemand demand{.process_count = 3, .machine_count = 2, .process_memory_bytes = 1 << 30};
  EXPECT_THAT(list_process_counts(demand, nodes), ElementsAre(1, 2));
}

TEST(AdmissionTest, PartitionedRunReservesNoCoresForReplicas) {
  const NodeResources nodes = create_nodes(2, 1024);
  RunDemand demand{.process_count = 2, .machine_count = 2, .useful_process_count = 26};
  EXPECT_EQ(count_cores(choose_layout(demand, nodes, nodes).layout), 16);
  demand.is_replicated = false;
  EXPECT_EQ(count_cores(choose_layout(demand, nodes, nodes).layout), 4);
}

TEST(AdmissionTest, TimeRangesNeedDiskSpaceForTheirOverlapAndCheckpoints) {
  const NodeResources nodes = create_nodes(8, 1024);
  const TimeRangePlan plan{.range_count = 8, .statistics_shape = {.epoch_count = 80}};
  RunDemand demand{.machine_count = 8, .disk_bytes = 4'000'000'000};
  EXPECT_EQ(choose_layout(demand, nodes, nodes).reason, "");
  demand.time_ranges = plan;
  EXPECT_THAT(choose_layout(demand, nodes, nodes).reason, HasSubstr("MiB of disk"));
  demand.disk_bytes = 0;
  demand.checkpoint_bytes = 100'000'000;
  EXPECT_THAT(choose_layout(demand, nodes, nodes).reason, HasSubstr("MiB of disk"));
  demand.checkpoint_bytes = 0;
  demand.time_ranges->statistics_shape.flow_count = 2'000'000;
  EXPECT_THAT(choose_layout(demand, nodes, nodes).reason, HasSubstr("MiB of disk"));
}

}  // namespace
}  // namespace orbitwarp
