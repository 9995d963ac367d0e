// Failures during a preemption. All times are virtual.
#include "base/version.h"
#include "cluster/protocol/input_bundle_codec.h"
#include "simulation/simulation_checks.h"

namespace orbitwarp {
namespace {

/// Two nodes with the slots for two runs, each of which needs all cores.
class PreemptionTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kNodeCount = 2;

  PreemptionTest() {
    for (std::size_t index = 0; index < kNodeCount; ++index)
      cluster.get_machine(index).slots_per_core = 2;
  }

  std::string submit_run(std::int32_t priority, Epoch epoch_count) {
    const SubmitRunRequest request{
        .idempotency_key = std::to_string(priority),
        .demand = {.process_count = kNodeCount * FakeNode::kCoreCount, .machine_count = kNodeCount},
        .epoch_count = epoch_count,
        .manifest = {.model_version = kModelVersion, .duration_ns = epoch_count * kSecond},
        .tags = {.priority = priority}};
    return cluster.call_leader(request, encode_input_bundle({}));
  }

  SimulatedCluster cluster{1, kNodeCount};
};

TEST_F(PreemptionTest, VictimThatCrashesBeforeItsCheckpointWaitsForThePreemptor) {
  const std::string victim_id = submit_run(0, 1000);
  // The preemption and the crash precede the next checkpoint.
  while (cluster.get_status(victim_id).committed_ns == 0) sleep_for(10ms);
  cluster.get_machine(0).process_failure = {MachineFailed::Kind::kCrash, "killed"};
  const std::string preemptor_id = submit_run(1, 30);
  wait_until("the preemptor starts", [&] { return cluster.get_status(preemptor_id).cores > 0; });
  cluster.get_machine(0).process_failure.reset();

  sleep_for(10s);
  EXPECT_EQ(cluster.get_status(victim_id).suspensions, 0U);
  EXPECT_EQ(cluster.get_status(victim_id).cores, 0);
  for (std::size_t index = 0; index < kNodeCount; ++index) cluster.crash_node(index);
  for (std::size_t index = 0; index < kNodeCount; ++index) cluster.start_node(index);
  wait_until("the preemptor replays", [&] { return cluster.get_status(preemptor_id).cores > 0; });
  sleep_for(5s);
  EXPECT_EQ(cluster.get_status(victim_id).cores, 0);
  EXPECT_EQ(wait_for_end(cluster, preemptor_id).state, RunState::kFinished);
  wait_until("the victim replays", [&] { return cluster.get_status(victim_id).cores > 0; });
  sleep_for(5s);
  EXPECT_EQ(cluster.get_status(victim_id).restarts, 1U);
}

TEST_F(PreemptionTest, VictimThatCannotCheckpointYieldsWithinFifteenSeconds) {
  const std::string victim_id = submit_run(0, 1000);
  wait_until("the victim commits", [&] { return cluster.get_status(victim_id).committed_ns > 0; });
  cluster.get_machine(0).blocks_segment_writes = true;
  sleep_for(2s);
  const std::string preemptor_id = submit_run(1, 30);
  sleep_for(15s);
  EXPECT_EQ(cluster.get_machine(0).checkpoint_request_count, 1U);
  EXPECT_EQ(cluster.get_status(victim_id).suspensions, 1U);
  EXPECT_EQ(cluster.get_status(preemptor_id).state, RunState::kRunning);
}

TEST_F(PreemptionTest, RunThatCrashesBeforeAGreaterPriorityArrivesWaitsForIt) {
  const std::string victim_id = submit_run(0, 1000);
  wait_until("the victim commits", [&] { return cluster.get_status(victim_id).committed_ns > 0; });
  cluster.get_machine(0).process_failure = {MachineFailed::Kind::kCrash, "killed"};
  // The submission precedes the restart, so it finds the cores free.
  while (cluster.get_status(victim_id).cores > 0) sleep_for(10ms);
  cluster.get_machine(0).process_failure.reset();
  const std::string preemptor_id = submit_run(1, 30);

  sleep_for(10s);
  EXPECT_GT(cluster.get_status(preemptor_id).cores, 0);
  EXPECT_EQ(cluster.get_status(victim_id).suspensions, 0U);
  EXPECT_EQ(cluster.get_status(victim_id).cores, 0);
  EXPECT_EQ(cluster.get_status(victim_id).state, RunState::kQueued);
  EXPECT_EQ(wait_for_end(cluster, preemptor_id).state, RunState::kFinished);
  wait_until("the victim replays", [&] { return cluster.get_status(victim_id).cores > 0; });
  sleep_for(5s);
  EXPECT_EQ(cluster.get_status(victim_id).restarts, 1U);
}

}  // namespace
}  // namespace orbitwarp
