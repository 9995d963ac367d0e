// The work for one run involves only the nodes of that run.
#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

class ManyNodesTest : public EightNodeFixture {
 protected:
  std::size_t count_objects(std::size_t node_index) {
    std::size_t count = 0;
    for (const auto& [id, objects] : cluster_.get_machine(node_index).disk.objects)
      count += objects.size();
    return count;
  }

  std::vector<std::size_t> list_empty_nodes() {
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
      if (count_objects(index) == 0) indices.push_back(index);
    }
    return indices;
  }
};

TEST_F(ManyNodesTest, CommitsAskNoNodeWithoutObjectsOfTheRun) {
  const std::string id = start_run(kLongRunEpochs);
  sleep_for(5s);
  const std::vector<std::size_t> empty_indices = list_empty_nodes();
  ASSERT_FALSE(empty_indices.empty());
  for (const std::size_t index : empty_indices) cluster_.get_machine(index).request_counts.clear();
  const Epoch first_epoch = cluster_.get_record(id).committed_epoch;
  sleep_for(20s);
  ASSERT_GT(cluster_.get_record(id).committed_epoch, first_epoch + 10);
  for (const std::size_t index : empty_indices) {
    for (const char* method :
         {ListObjectsRequest::kMethod, RemoveObjectsRequest::kMethod, ScrubObjectsRequest::kMethod})
      EXPECT_EQ(cluster_.get_machine(index).request_counts[method], 0) << method;
  }
}

TEST_F(ManyNodesTest, PollsAcknowledgeTheCommitsOfARunWithoutABacklog) {
  const std::string id = start_run(kLongRunEpochs);
  auto& request_counts = cluster_.get_machine(list_nodes_of(id).at(0)).request_counts;
  sleep_for(5s);
  request_counts.clear();
  const Epoch first_epoch = cluster_.get_record(id).committed_epoch;
  sleep_for(20s);
  EXPECT_GT(cluster_.get_record(id).committed_epoch, first_epoch + kMaxUncommittedSegments);
  EXPECT_EQ(request_counts[AcknowledgeCommitRequest::kMethod], 0);
}

TEST_F(ManyNodesTest, CopyThatTheLeaderDoesNotKnowIsFoundBeforeARecomputation) {
  const std::string id = start_run(4);
  wait_until("the end", [&] { return cluster_.get_record(id).end_state.has_value(); });
  sleep_for(5s);
  const std::size_t new_holder = list_empty_nodes().at(0);
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
    if (index == new_holder) continue;
    auto& objects = cluster_.get_machine(index).disk.objects[id];
    cluster_.get_machine(new_holder).disk.objects[id].merge(objects);
    objects.clear();
  }
  const RunRecord record = cluster_.get_record(id);
  sleep_for(60s);
  EXPECT_EQ(cluster_.get_record(id).sequence, record.sequence);
  std::size_t copy_count = 0;
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
    copy_count += cluster_.get_machine(index).disk.objects[id].count(record.manifest.name);
  EXPECT_EQ(copy_count, kCopyCount);
}

TEST_F(ManyNodesTest, LossOfANodeWithoutObjectsRepeatsNoCheck) {
  std::vector<std::string> ids(60);
  for (std::string& id : ids) {
    id = start_run(2);
    wait_until("the end", [&] { return cluster_.get_record(id).end_state.has_value(); });
  }
  sleep_for(5s);
  auto& request_counts = cluster_.get_machine(cluster_.find_leader()).request_counts;
  request_counts.clear();
  const std::size_t lost_index = list_empty_nodes().at(0);
  ASSERT_NE(lost_index, cluster_.find_leader());
  cluster_.crash_node(lost_index);
  sleep_for(5s);
  ASSERT_GT(request_counts[ListMarkersRequest::kMethod], 0);
  // The scrub lists two runs per second, and then has them checked.
  EXPECT_LE(request_counts[ListObjectsRequest::kMethod], 20);
}

TEST_F(ManyNodesTest, SlowNodeWithoutObjectsDelaysTheRepairOfAllRunsOnlyOnce) {
  constexpr Milliseconds kDelay = 2s;
  elect_node_2();
  std::vector<std::string> ids(20);
  for (std::string& id : ids) {
    id = start_run(2);
    wait_until("the end", [&] { return cluster_.get_record(id).end_state.has_value(); });
  }
  sleep_for(5s);
  const auto count_manifest_copies = [&](const std::string& id, std::size_t node_index) {
    return cluster_.get_machine(node_index)
        .disk.objects[id]
        .count(cluster_.get_record(id).manifest.name);
  };
  // The first three nodes run etcd.
  std::size_t lost_index = 3;
  while (count_manifest_copies(ids.front(), lost_index) == 0) ++lost_index;
  // The last choice for a copy.
  constexpr std::size_t kSlowIndex = 1;
  cluster_.get_machine(kSlowIndex).response_delay = kDelay;
  cluster_.crash_node(lost_index);
  // The adoption of the markers takes two requests to every node.
  sleep_for(2 * kDelay + 4s);
  ASSERT_EQ(count_objects(kSlowIndex), 0);
  for (const std::string& id : ids) {
    std::size_t copy_count = 0;
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      copy_count += index == lost_index ? 0 : count_manifest_copies(id, index);
    EXPECT_GE(copy_count, kCopyCount) << id;
  }
}

}  // namespace
}  // namespace orbitwarp
