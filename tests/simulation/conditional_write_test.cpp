// Requests whose condition can become false before their write. All times are virtual.
#include "base/storage/object_file.h"
#include "base/version.h"
#include "cluster/protocol/input_bundle_codec.h"
#include "simulation/simulation_checks.h"

namespace orbitwarp {
namespace {

SubmitRunRequest create_keyed_request(SimulatedCluster& cluster) {
  return {.idempotency_key = "key",
          .demand = {.process_count = 1, .machine_count = 1},
          .epoch_count = 2,
          .manifest = {.model_version = kModelVersion, .duration_ns = 2 * kSecond},
          .deleted_run_count = cluster.call_leader(CountDeletedRunsRequest{"key"})};
}

TEST(ConditionalWriteTest, OneOfConcurrentSubmissionsWithOtherInputsIsAccepted) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    SimulatedCluster cluster(seed, 2 + seed % 2);
    const SubmitRunRequest request = create_keyed_request(cluster);
    std::string id;
    std::vector<Bytes> accepted_bundles;
    run_concurrently(3, [&](std::size_t index) {
      const Bytes bundle = encode_input_bundle({{"scenario.toml", std::to_string(index)}});
      try {
        id = cluster.call_leader(request, bundle);
        accepted_bundles.push_back(bundle);
      } catch (const InputError& error) {
        EXPECT_THAT(error.what(), testing::HasSubstr("has other inputs"));
      }
    });
    ASSERT_EQ(accepted_bundles.size(), 1U);
    EXPECT_EQ(wait_for_end(cluster, id).state, RunState::kFinished);
    const ObjectInfo object = cluster.get_record(id).input_bundle;
    EXPECT_EQ(object.checksum, compute_checksum(accepted_bundles[0]));
    EXPECT_EQ(cluster.get_machine(0).disk.objects[id][object.name], accepted_bundles[0]);
  }
}

TEST(ConditionalWriteTest, DelayedSubmissionDoesNotRecreateADeletedRun) {
  SimulatedCluster cluster(1, 3);
  const Bytes bundle = encode_input_bundle({});
  const SubmitRunRequest request = create_keyed_request(cluster);
  const std::string id = cluster.call_leader(request, bundle);
  cluster.call_leader(CancelRunRequest{.run_id = id, .deletes_data = true});
  EXPECT_EQ(cluster.call_leader(request, bundle), id);
  EXPECT_THAT(cluster.call_leader(RunStatusRequest()), testing::IsEmpty());
  EXPECT_NE(cluster.call_leader(create_keyed_request(cluster), bundle), id);
}

TEST(ConditionalWriteTest, RunThatNoLongerMatchesTheFilterIsUnchanged) {
  SimulatedCluster cluster(1, 3);
  const std::string id = cluster.submit_run("key", 5);
  wait_until("a commit", [&] { return cluster.get_status(id).committed_ns > 0; });
  EXPECT_FALSE(cluster.call_leader(CancelRunRequest{id, false, {.states = {RunState::kQueued}}}));
  EXPECT_EQ(wait_for_end(cluster, id).state, RunState::kFinished);
  // The second request finds the run in the history.
  for (const Milliseconds delay : {0s, 30s}) {
    sleep_for(delay);
    ASSERT_FALSE(cluster.call_leader(CancelRunRequest{id, true, {.states = {RunState::kQueued}}}));
    EXPECT_EQ(count_output_copies(cluster, id), 2U);
  }
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_TRUE(cluster.call_leader(CancelRunRequest{id, true, {.states = {RunState::kFinished}}}));
  EXPECT_THROW(cluster.get_status(id), InputError);
}

TEST(ConditionalWriteTest, ConcurrentDrainsLeaveTwoActiveNodes) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SimulatedCluster cluster(seed, 3 + seed % 2);
    sleep_for(5s);
    std::size_t refusal_count = 0;
    run_concurrently(cluster.get_node_count(), [&](std::size_t index) {
      try {
        cluster.call_leader(
            SetMembershipRequest{cluster.get_machine(index).name, Membership::kDraining});
      } catch (const InputError&) {
        ++refusal_count;
      }
    });
    ASSERT_EQ(refusal_count, 2U) << seed;
  }
}

}  // namespace
}  // namespace orbitwarp
