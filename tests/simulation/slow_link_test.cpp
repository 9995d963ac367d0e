// A run whose output exceeds the bandwidth of a node's link. All times are virtual.
#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kTraceBytes = 2'000'000;
/// Copying the trace of one epoch takes 2 s.
constexpr double kSlowBytesPerSecond = kTraceBytes / 2.0;

class SlowLinkTest : public EightNodeFixture {
 protected:
  /// On the nodes other than `source_`.
  std::size_t count_large_copies() {
    std::size_t copy_count = 0;
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
      for (const auto& [name, content] : cluster_.get_machine(index).disk.objects[run_id_])
        copy_count += index != source_index_ && content.size() == kTraceBytes;
    }
    return copy_count;
  }

  static constexpr Epoch kEpochCount = 24;
  /// The first epoch is committed, and its objects are small.
  const std::string run_id_ = start_run(kEpochCount);
  const std::size_t source_index_ = list_nodes_of(run_id_).at(0);
  FakeMachine& source_ = cluster_.get_machine(source_index_);
};

TEST_F(SlowLinkTest, SaturatedSourceSendsEachObjectOnce) {
  source_.object_sizes["trace"] = kTraceBytes;
  source_.send_bytes_per_s = kSlowBytesPerSecond;
  EXPECT_EQ(wait_for_end(cluster_, run_id_).restarts, 0U);
  EXPECT_EQ(source_.sent_bytes / kTraceBytes, kEpochCount - 1);
}

TEST_F(SlowLinkTest, RepairFromASaturatedSourceSendsEachObjectOnce) {
  source_.object_sizes["trace"] = kTraceBytes;
  wait_for_end(cluster_, run_id_);
  source_.send_bytes_per_s = kSlowBytesPerSecond;
  source_.sent_bytes = 0;
  cluster_.crash_node(source_index_ ^ 1);
  cluster_.get_machine(source_index_ ^ 1).disk = {};
  cluster_.start_node(source_index_ ^ 1);
  wait_until("the copies are rebuilt", [&] { return count_large_copies() >= kEpochCount - 1; });
  wait_for_replication(cluster_);
  EXPECT_EQ(source_.sent_bytes / kTraceBytes, kEpochCount - 1);
}

TEST_F(SlowLinkTest, BacklogIsCommittedInParts) {
  source_.object_sizes["trace"] = kTraceBytes;
  source_.send_bytes_per_s = kSlowBytesPerSecond;
  sleep_for(2s);
  EXPECT_LE(measure_stalls().at(run_id_), 2500ms);
}

TEST_F(SlowLinkTest, LargeCheckpointIsNotCopiedWithEachSegment) {
  source_.object_sizes = {{"trace", kTraceBytes / 2}, {"checkpoint", 4 * kTraceBytes}};
  source_.send_bytes_per_s = kSlowBytesPerSecond;
  wait_for_end(cluster_, run_id_);
  // All traces, and two checkpoints per kMaxUncommittedSegments epochs.
  EXPECT_LE(source_.sent_bytes, (kEpochCount / 2 + 6 * 4) * kTraceBytes);
}

TEST_F(SlowLinkTest, CopiesAvoidTargetsWithSlowLinks) {
  source_.object_sizes["trace"] = kTraceBytes;
  // The partner, and the target that follows it.
  for (const std::size_t index : {source_index_ ^ 1, ((source_index_ | 1) + 1) % 8})
    cluster_.get_machine(index).receive_bytes_per_s = kSlowBytesPerSecond / 10;
  sleep_for(8s);
  EXPECT_GE(cluster_.get_record(run_id_).committed_epoch, 8U);
}

}  // namespace
}  // namespace orbitwarp
