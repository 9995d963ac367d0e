// `delete --state` must spare a healthy run that only passes through that state.
#include "simulation/choice_cluster.h"

namespace orbitwarp {
namespace {

const RunFilter kQueuedFilter{.states = {RunState::kQueued}};

class StateFilterTest : public testing::Test {
 protected:
  void start_run() {
    cluster_.report_usage(0.4);
    for (std::size_t index = 0; index < kNodeCount; ++index)
      cluster_.get_machine(index).startup_s = 2;
    run_id_ = cluster_.submit_demand(kHeavyEventRate, 4, kLongRunEpochs, memory_bytes_);
    last_node_ = *cluster_.wait_for_nodes(run_id_).rbegin();
    sleep_for(5s);
  }

  /// Like a client, it asks for a deletion whenever the status matches. Returns how often it did.
  int attempt_deletions(const RunFilter& filter, Milliseconds duration) {
    int attempt_count = 0;
    for (const auto start_time = SteadyClock::now(); !has_elapsed(start_time, duration);
         sleep_for(2ms)) {
      if (!filter.matches_status(cluster_.get_status(run_id_))) continue;
      ++attempt_count;
      if (cluster_.call_leader(CancelRunRequest{run_id_, true, filter})) {
        ADD_FAILURE() << "the filter has deleted the run";
        break;
      }
    }
    return attempt_count;
  }

  void check_switch() {
    start_run();
    cluster_.set_stall_shares({last_node_}, kSevereStallShare);
    EXPECT_GT(attempt_deletions(kQueuedFilter, 30s), 0);
    EXPECT_THAT(cluster_.wait_for_nodes(run_id_), testing::Not(testing::Contains(last_node_)));
    EXPECT_EQ(cluster_.get_status(run_id_).restarts, 0U);
  }

  ChoiceCluster cluster_;
  std::uint64_t memory_bytes_ = 0;
  std::string run_id_;
  std::size_t last_node_ = 0;
};

TEST_F(StateFilterTest, SparesARunThatSwitchesToAStandby) {
  check_switch();
  EXPECT_EQ(cluster_.get_machine(*cluster_.wait_for_nodes(run_id_).begin()).takeover_count, 1U);
}

TEST_F(StateFilterTest, SparesARunThatSwitchesWithoutAStandby) {
  memory_bytes_ = FakeMachine().memory_bytes / 3 * 2;
  check_switch();
}

TEST_F(StateFilterTest, SparesASwitchedRunThroughTwoChangesOfTheLeader) {
  check_switch();
  const RunFilter filter{.states = {RunState::kQueued, RunState::kRecovering, RunState::kHalted}};
  for (int change = 0; change < 2; ++change) {
    const std::size_t leader = cluster_.find_leader();
    ASSERT_FALSE(cluster_.wait_for_nodes(run_id_).contains(leader));
    cluster_.crash_node(leader);
    attempt_deletions(filter, 15s);
    cluster_.start_node(leader);
    sleep_for(15s);
  }
  EXPECT_EQ(cluster_.get_status(run_id_).state, RunState::kRunning);
  EXPECT_EQ(cluster_.get_status(run_id_).restarts, 0U);
}

TEST_F(StateFilterTest, SparesARunWhoseLeaderIsLostDuringItsSwitch) {
  start_run();
  cluster_.set_stall_shares({last_node_}, kSevereStallShare);
  const std::size_t leader = cluster_.find_leader();
  while (!cluster_.get_record(run_id_).is_suspended) sleep_for(1ms);
  cluster_.crash_node(leader);
  EXPECT_GT(attempt_deletions(kQueuedFilter, 15s), 0);
  EXPECT_EQ(cluster_.get_status(run_id_).state, RunState::kRunning);
}

TEST_F(StateFilterTest, DeletesAPreemptedRun) {
  start_run();
  const SubmitRunRequest urgent{
      .idempotency_key = "urgent",
      .demand = {.process_count = kNodeCount * FakeNode::kCoreCount, .machine_count = kNodeCount},
      .epoch_count = kLongRunEpochs,
      .manifest = {.model_version = kModelVersion, .duration_ns = kLongRunEpochs * kSecond},
      .tags = {.priority = 1}};
  cluster_.wait_for_nodes(cluster_.call_leader(urgent, encode_input_bundle({})));
  ASSERT_GT(cluster_.get_status(run_id_).committed_ns, 0);
  EXPECT_TRUE(cluster_.call_leader(CancelRunRequest{run_id_, true, kQueuedFilter}));
}

}  // namespace
}  // namespace orbitwarp
