#include "cluster/leader/admission.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace orbitwarp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

NodeResources create_nodes(int node_count, std::int64_t slots) {
  NodeResources nodes;
  for (int index = 0; index < node_count; ++index) {
    nodes[std::to_string(index)] = {
        .slots = slots, .cores = 8, .memory_bytes = 1 << 30, .disk_bytes = 1 << 30};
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
  EXPECT_THAT(list_process_counts(demand, nodes), ElementsAre(5, 5));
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

TEST(AdmissionTest, DisplacedRunSharesCoresInsteadOfWaiting) {
  const NodeResources nodes = create_nodes(1, 1024);
  NodeResources free = nodes;
  free["0"].cores = 0;
  const RunDemand demand{.useful_process_count = 26};
  EXPECT_TRUE(choose_layout(demand, nodes, free).layout.empty());
  EXPECT_FALSE(choose_layout(shrink_demand(demand, nodes), nodes, free).layout.empty());
}

TEST(AdmissionTest, ReasonNamesTheMissingResource) {
  const NodeResources nodes = create_nodes(2, 2);
  EXPECT_THAT(choose_layout({5}, nodes, nodes).reason, HasSubstr("3 slots"));
  EXPECT_THAT(choose_layout({.machine_memory_bytes = 2U << 30}, nodes, nodes).reason,
              HasSubstr("2048 MiB of memory"));
  EXPECT_THAT(choose_layout({.disk_bytes = 2U << 30}, nodes, nodes).reason,
              HasSubstr("MiB of disk"));
}

TEST(AdmissionTest, RunsOfASweepDoNotShareCores) {
  const RunDemand demand{.useful_process_count = 26};
  const std::vector<QueueEntry> queue = {{"a", demand}, {"b", demand}, {"c", demand}};
  const auto admissions = admit_runs(queue, create_nodes(2, 1024));
  EXPECT_TRUE(admissions.at("a").layout.contains("0"));
  EXPECT_TRUE(admissions.at("b").layout.contains("1"));
  EXPECT_THAT(admissions.at("c").reason, HasSubstr("8 cores"));
}

TEST(AdmissionTest, BackfillUsesOnlySlotsThatTheBlockedRunDoesNotNeed) {
  const std::vector<QueueEntry> queue = {
      {"first", {4}}, {"large", {7}}, {"small", {1}}, {"last", {1}}};
  const auto admissions = admit_runs(queue, create_nodes(1, 8));
  EXPECT_TRUE(admissions.at("large").layout.empty());
  EXPECT_FALSE(admissions.at("small").layout.empty());
  EXPECT_THAT(admissions.at("last").reason, HasSubstr("delay the earlier run large"));
}

RC_GTEST_PROP(AdmissionTest, EveryRunStartsAndSlotsAreNeverExceeded, ()) {
  const NodeResources nodes = create_nodes(3, 4);
  std::vector<QueueEntry> queue;
  for (const auto count :
       *rc::gen::container<std::vector<std::uint32_t>>(rc::gen::inRange(1U, 13U))) {
    queue.push_back({std::to_string(queue.size()), {count}});
  }
  while (!queue.empty()) {
    const auto admissions = admit_runs(queue, nodes);
    std::map<std::string, std::int64_t> used_slots;
    std::vector<std::size_t> running_indices;
    for (QueueEntry& run : queue) {
      if (run.layout.empty()) run.layout = admissions.at(run.id).layout;
      if (!run.layout.empty()) running_indices.push_back(&run - queue.data());
      for (const auto& [name, resources] : run.layout) used_slots[name] += resources.slots;
    }
    for (const auto& node : used_slots) RC_ASSERT(node.second <= 4);
    RC_ASSERT(!running_indices.empty());
    queue.erase(queue.begin() + *rc::gen::elementOf(running_indices));
  }
}

}  // namespace
}  // namespace orbitwarp
