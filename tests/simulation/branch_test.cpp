// A branch starts while its parent is deleted or lacks objects, and while nodes fail.
#include "cluster/protocol/input_bundle_codec.h"
#include "simulation/fault_injector.h"

namespace orbitwarp {
namespace {

constexpr std::uint64_t kDefaultScheduleCount = 30;
constexpr Epoch kParentEpochs = 8;

SubmitRunRequest create_request(const std::string& key, Epoch epoch_count, bool has_time_ranges) {
  const std::uint32_t machine_count = has_time_ranges ? 2 : 1 + draw_index(2);
  SubmitRunRequest request{
      .idempotency_key = key,
      .demand = {.process_count = machine_count, .machine_count = machine_count},
      .epoch_count = epoch_count,
      .manifest = {.model_version = kModelVersion, .duration_ns = epoch_count * kSecond}};
  request.manifest.keep_epochs = 2;
  if (has_time_ranges)
    request.demand.time_ranges = {.range_count = machine_count, .statistics_shape = {epoch_count}};
  return request;
}

bool has_objects(SimulatedCluster& cluster, const std::string& run_id) {
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    if (!cluster.get_machine(index).disk.objects[run_id].empty()) return true;
  }
  return false;
}

/// StorageChecker checks every write and removal. Returns whether the branch inherited output.
bool execute_branch_with_faults(std::uint64_t seed) {
  SimulatedCluster cluster(seed, 2 + seed % 5);
  const Bytes bundle = encode_input_bundle({});
  const std::string parent_id =
      cluster.call_leader(create_request("parent", kParentEpochs, draw_index(4) == 0), bundle);
  const TimeNs branch_ns = (4 + draw_index(kParentEpochs - 3)) * kSecond;
  wait_until("the parent has reached the branch",
             [&] { return cluster.get_status(parent_id).committed_ns >= branch_ns; });
  SubmitRunRequest request = create_request("branch", 2 * kParentEpochs, draw_index(4) == 0);
  request.parent = {parent_id, {.last_epoch = static_cast<Epoch>(branch_ns / kSecond)}, kSecond};

  FaultInjector injector(cluster);
  std::string branch_id;
  bool has_inherited = false;
  run_concurrently(2 + draw_index(3), [&](std::size_t index) {
    if (index == 0) {
      branch_id = cluster.call_leader(request, bundle);
      has_inherited = cluster.get_status(branch_id).committed_ns > 0;
      return;
    }
    sleep_for(draw_duration(draw_index(2) == 0 ? 300ms : 3s));
    if (index > 1) return injector.inject_random_fault();
    cluster.call_leader(CancelRunRequest{parent_id, true});
  });
  sleep_for(2 * kHeartbeatTimeout + 1s);
  wait_until("the parent's objects are removed", [&] { return !has_objects(cluster, parent_id); });
  wait_for_replication(cluster);
  const RunStatus status = wait_for_end(cluster, branch_id);
  EXPECT_EQ(status.state, RunState::kFinished) << status.reason;
  EXPECT_GE(count_output_copies(cluster, branch_id), 2U);
  return has_inherited;
}

TEST(Branch, OutlivesAParentThatIsDeletedWhileItStarts) {
  const std::uint64_t first_seed = read_setting("SIMULATION_FIRST_SEED", 0);
  const std::uint64_t count = read_setting("SIMULATION_SCHEDULES", kDefaultScheduleCount);
  std::uint64_t inherited_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("SIMULATION_FIRST_SEED={}", seed));
    EXPECT_NO_THROW(inherited_count += execute_branch_with_faults(seed));
  }
  EXPECT_GE(inherited_count, count / 4);
}

/// A finished parent, of whose kept checkpoint at kBranchEpoch one object has no copy.
class MissingCheckpointTest : public testing::Test {
 protected:
  static constexpr Epoch kBranchEpoch = 6;

  void SetUp() override {
    parent_id_ = cluster_.call_leader(create_request("parent", kParentEpochs, false), bundle_);
    wait_for_end(cluster_, parent_id_);
    wait_for_replication(cluster_);
    const std::vector<KeptCheckpoint> kept = locate_parent().manifest.kept_checkpoints;
    const auto start = std::ranges::find(kept, kBranchEpoch, &KeptCheckpoint::epoch);
    ASSERT_TRUE(start != kept.end());
    missing_name_ = start->checkpoints.at(0).name;
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.get_machine(index).disk.objects[parent_id_].erase(missing_name_);
  }

  SavedOutput locate_parent() {
    return cluster_.call_leader(
        LocateOutputRequest{parent_id_, /*includes_kept_checkpoints=*/true});
  }

  std::string submit_branch(Epoch last_epoch = kBranchEpoch) {
    SubmitRunRequest request = create_request("branch", 2 * kParentEpochs, false);
    request.parent = {parent_id_, {.last_epoch = last_epoch}, kSecond};
    return cluster_.call_leader(request, bundle_);
  }

  void set_library_missing(bool is_missing) {
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.get_machine(index).lacks_library = is_missing;
  }

  SimulatedCluster cluster_{/*seed=*/0, /*node_count=*/3};
  const Bytes bundle_ = encode_input_bundle({});
  std::string parent_id_;
  std::string missing_name_;
};

TEST_F(MissingCheckpointTest, BranchInheritsFromTheRecomputedParent) {
  const std::string branch_id = submit_branch();
  EXPECT_EQ(wait_for_end(cluster_, branch_id).state, RunState::kFinished);
  EXPECT_EQ(cluster_.call_leader(LocateOutputRequest{branch_id}).manifest.origin.first_epoch,
            kBranchEpoch);
  EXPECT_GE(count_output_copies(cluster_, branch_id), 2U);
}

TEST_F(MissingCheckpointTest, ErrorNamesTheCheckpointIfTheRecomputationFails) {
  set_library_missing(true);
  const auto names_cause = testing::ThrowsMessage<Error>(testing::AllOf(
      testing::HasSubstr(missing_name_), testing::HasSubstr("belongs to a kept checkpoint")));
  // `submit --from` sends these two requests.
  EXPECT_THAT([&] { locate_parent(); }, names_cause);
  EXPECT_THAT([&] { submit_branch(); }, names_cause);
  EXPECT_FALSE(cluster_.get_status(parent_id_).is_output_lost);
}

class UnneededCheckpointTest : public MissingCheckpointTest,
                               public testing::WithParamInterface<Epoch> {};

TEST_P(UnneededCheckpointTest, BranchStartsAlthoughTheRecomputationFails) {
  set_library_missing(true);
  const SavedOutput parent = cluster_.call_leader(LocateOutputRequest{
      .run_id = parent_id_, .includes_kept_checkpoints = true, .allows_missing_checkpoints = true});
  for (const LocatedObject& located : parent.objects)
    EXPECT_EQ(located.sources.empty(), located.object.name == missing_name_);
  wait_until("the recomputation has failed",
             [&] { return !cluster_.get_status(parent_id_).reason.empty(); });
  const std::string branch_id = submit_branch(GetParam());
  set_library_missing(false);
  EXPECT_EQ(wait_for_end(cluster_, branch_id).state, RunState::kFinished);
  const Manifest branch = cluster_.call_leader(LocateOutputRequest{branch_id, true}).manifest;
  EXPECT_EQ(branch.origin.first_epoch, GetParam());
  EXPECT_GE(count_output_copies(cluster_, branch_id), 2U);
}

INSTANTIATE_TEST_SUITE_P(Epochs, UnneededCheckpointTest, testing::Values(4, kParentEpochs));

}  // namespace
}  // namespace orbitwarp
