#include "cluster/protocol/input_bundle_codec.h"
#include "simulation/simulation_checks.h"

namespace orbitwarp {
namespace {

class GarbageCollectionTest : public testing::Test {
 protected:
  std::size_t count_objects(std::string_view suffix = "") {
    std::size_t count = 0;
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
      for (const auto& [id, objects] : cluster_.get_machine(index).disk.objects) {
        for (const auto& [name, content] : objects) count += name.ends_with(suffix) ? 1 : 0;
      }
    }
    return count;
  }

  void set_failing_method(const std::string& method, std::size_t first_index = 0) {
    for (std::size_t index = first_index; index < cluster_.get_node_count(); ++index)
      cluster_.get_machine(index).failing_method = method;
  }

  /// Only node 0 stores the inputs.
  void fail_submission(const std::string& key) {
    set_failing_method(StoreObjectRequest::kMethod, 1);
    EXPECT_THROW(cluster_.submit_run(key, 1), UnavailableError);
    set_failing_method("");
  }

  SimulatedCluster cluster_{1, 4};
};

TEST_F(GarbageCollectionTest, InputsOfAFailedSubmissionAreRemovedOnceAllNodesAnswer) {
  cluster_.find_leader();
  cluster_.crash_node(3);
  fail_submission("key");
  sleep_for(60s);
  EXPECT_EQ(count_objects(), 2);

  cluster_.start_node(3);
  wait_until("the inputs are removed", [&] { return count_objects() == 0; });
  EXPECT_EQ(wait_for_end(cluster_, cluster_.submit_run("key", 1)).state, RunState::kFinished);
}

TEST_F(GarbageCollectionTest, InputsOfAPendingSubmissionStay) {
  fail_submission("key");
  // Node 0 then holds the inputs for longer than the interval of the collections.
  for (const std::size_t index : {1, 2, 3}) cluster_.get_machine(index).write_duration = 8s;
  const Thread recovery([&](const std::stop_token&) {
    for (int step = 0; step < 70; ++step) {
      sleep_for(100ms);
      EXPECT_TRUE(step < 10 || count_objects() == 2) << step;
    }
    for (const std::size_t index : {1, 2, 3}) cluster_.get_machine(index).write_duration = 2ms;
  });
  EXPECT_EQ(wait_for_end(cluster_, cluster_.submit_run("key", 1)).state, RunState::kFinished);
}

TEST_F(GarbageCollectionTest, RefusedRemovalOfSupersededObjectsIsRepeatedDuringTheRun) {
  set_failing_method(RemoveObjectsRequest::kMethod);
  const std::string id = cluster_.submit_run("key", 1000);
  wait_until("checkpoints accumulate", [&] { return count_objects(".checkpoint") > 40; });
  set_failing_method("");
  sleep_for(5s);
  EXPECT_LE(count_objects(".checkpoint"), 6);
  EXPECT_EQ(cluster_.get_record(id).generation, 1);
}

TEST_F(GarbageCollectionTest, RefusedRemovalIsRepeatedAfterTheEndOfTheRun) {
  // The scrub, which also removes garbage, needs 20 s for these runs.
  set_failing_method(RemoveObjectsRequest::kMethod);
  for (int index = 0; index < 40; ++index)
    wait_for_end(cluster_, cluster_.submit_run(std::to_string(index), 3));
  sleep_for(2s);
  set_failing_method("");
  sleep_for(12s);
  // The fake machine process also writes a checkpoint at the end.
  EXPECT_EQ(count_objects(".checkpoint"), 40 * 2);
}

TEST_F(GarbageCollectionTest, SubmissionWithTooManySettingsIsRefusedBeforeItsUpload) {
  SubmitRunRequest request{.idempotency_key = "key", .epoch_count = 1};
  request.manifest.duration_ns = kSecond;
  const auto add_settings = [&](std::size_t count) {
    while (request.tags.settings.size() < count)
      request.tags.settings.emplace(std::to_string(request.tags.settings.size()), Bytes(200, 'x'));
  };
  add_settings(640);
  EXPECT_THAT([&] { cluster_.call_leader(request, encode_input_bundle({})); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("the limit is 131072")));
  EXPECT_EQ(count_objects(), 0);

  request.tags.settings.clear();
  add_settings(620);
  const std::string id = cluster_.call_leader(request, encode_input_bundle({}));
  EXPECT_EQ(cluster_.get_status(id).settings, request.tags.settings);
}

}  // namespace
}  // namespace orbitwarp
