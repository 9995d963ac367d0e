// The segment lists of a long run's manifest. All times are virtual.
#include "cluster/leader/replication/manifest_object.h"
#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

constexpr std::uint32_t kMachineCount = 6;
constexpr Epoch kListEpochCount = kMinSegmentListTraceCount / kMachineCount + 1;

class SegmentListTest : public EightNodeFixture {
 protected:
  /// The number of copies of each list.
  std::map<std::string, std::size_t> count_list_copies(const std::string& id) {
    std::map<std::string, std::size_t> counts;
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
      for (const auto& [name, content] : cluster_.get_machine(index).disk.objects[id]) {
        if (name.ends_with(".segments")) ++counts[name];
      }
    }
    return counts;
  }

  void wait_for_epoch(const std::string& id, Epoch epoch) {
    wait_until("the epoch", [&] { return cluster_.get_record(id).committed_epoch >= epoch; });
  }

  /// Removes up to `max_count` copies of the object, and has the leader notice it.
  void erase_copies(const std::string& id, const std::string& name, std::size_t max_count) {
    for (std::size_t index = 0; index < cluster_.get_node_count() && max_count > 0; ++index)
      max_count -= cluster_.get_machine(index).disk.objects[id].erase(name);
    cluster_.crash_node(7);
    cluster_.start_node(7);
  }
};

TEST_F(SegmentListTest, ManifestDoesNotGrowWithTheSegmentsAndSurvivesARestart) {
  const std::string id = start_run(3 * kListEpochCount + 4, kMachineCount);
  wait_for_epoch(id, kListEpochCount - 4);
  const std::uint64_t unlisted_bytes = cluster_.get_record(id).manifest.size_bytes;
  wait_for_epoch(id, kListEpochCount + 4);
  const std::size_t node_index = list_nodes_of(id).back();
  cluster_.crash_node(node_index);
  cluster_.start_node(node_index);
  ASSERT_EQ(wait_for_end(cluster_, id).state, RunState::kFinished);
  wait_for_replication(cluster_);
  EXPECT_LT(cluster_.get_record(id).manifest.size_bytes, unlisted_bytes);
  EXPECT_THAT(count_list_copies(id), testing::SizeIs(3));
  const SavedOutput output = cluster_.call_leader(LocateOutputRequest{id});
  EXPECT_EQ(output.manifest.segments.size(), 3 * kListEpochCount + 4);
  EXPECT_EQ(output.objects.size(), output.manifest.list_objects().size());
}

TEST_F(SegmentListTest, LostListIsCopiedOrRecomputed) {
  const std::string id = start_run(kListEpochCount + 4, kMachineCount);
  ASSERT_EQ(wait_for_end(cluster_, id).state, RunState::kFinished);
  wait_for_replication(cluster_);
  const RunRecord record = cluster_.get_record(id);
  ASSERT_THAT(count_list_copies(id), testing::SizeIs(1));
  const std::string name = count_list_copies(id).begin()->first;

  erase_copies(id, name, 1);
  wait_until("the second copy", [&] { return count_list_copies(id).at(name) == kCopyCount; });
  EXPECT_EQ(cluster_.get_record(id).manifest, record.manifest);

  erase_copies(id, name, cluster_.get_node_count());
  wait_until("a new manifest", [&] { return cluster_.get_record(id).manifest != record.manifest; });
  wait_for_replication(cluster_);
  EXPECT_EQ(cluster_.get_record(id).committed_digest, record.committed_digest);
  EXPECT_EQ(count_output_copies(cluster_, id), kCopyCount);
}

}  // namespace
}  // namespace orbitwarp
