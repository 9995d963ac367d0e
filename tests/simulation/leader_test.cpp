// Races between the leader, its clients and its predecessor. All times are virtual.
#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

using LeaderTest = EightNodeFixture;

TEST_F(LeaderTest, ConcurrentSubmissionsDoNotExceedTheLimitOfTheQueue) {
  cluster_.get_file().max_unfinished_runs = 4;
  cluster_.find_leader();
  sleep_for(2s);
  EXPECT_THROW(run_concurrently(12,
                                [&](std::size_t index) {
                                  cluster_.submit_run(std::to_string(index), kLongRunEpochs);
                                }),
               Error);
  EXPECT_EQ(cluster_.call_leader(RunStatusRequest()).size(), 4U);
}

TEST_F(LeaderTest, RunThatIsCancelledDuringASlowStartReleasesItsSlots) {
  const auto count_used_slots = [&] {
    return cluster_.call_leader(ClusterStatusRequest())
        .at("nodes")
        .at(7)
        .at("used_slots")
        .get<int>();
  };
  cluster_.get_machine(7).write_duration = 30s;
  const std::string id = cluster_.submit_run("slow", kLongRunEpochs, 8);
  wait_until("the run starts", [&] { return count_used_slots() > 0; });
  cluster_.call_leader(CancelRunRequest{id});
  archive_runs();
  cluster_.get_machine(7).write_duration = FakeMachine().write_duration;
  wait_until("the node is drained", [&] {
    return cluster_.call_leader(SetMembershipRequest{"node7", Membership::kDraining});
  });
  EXPECT_EQ(count_used_slots(), 0);
}

TEST_F(LeaderTest, OrphanOfAnEarlierGenerationDoesNotPreventAnAdoption) {
  const std::string id = start_run(kLongRunEpochs);
  cluster_.get_node(7).handle_request(wrap_request(
      PrepareMachineRequest{id, "g0-orphan", 0, cluster_.get_record(id).input_bundle}));
  cluster_.crash_node(cluster_.find_leader());
  EXPECT_LE(measure_stalls().at(id), 8s);
  EXPECT_EQ(cluster_.get_record(id).restarts, 0U);
}

TEST_F(LeaderTest, StateFilterDeletesNoRunThatIsBeingAdopted) {
  const std::size_t leader = cluster_.find_leader();
  // Without a commit, only the generation in its record shows that the run has started.
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
    cluster_.get_machine(index).blocks_segment_writes = true;
  const std::string id = cluster_.submit_run("key", kLongRunEpochs);
  wait_until("the start", [&] { return cluster_.get_status(id).state == RunState::kRunning; });
  // The new leader gets no report.
  cluster_.get_machine(list_nodes_of(id).at(0)).failing_method = PollMachineRequest::kMethod;
  cluster_.crash_node(leader);
  const RunFilter filter{.states = {RunState::kQueued, RunState::kRecovering, RunState::kHalted}};
  wait_until("the next leader", [&] {
    const auto& entries = cluster_.get_etcd().entries;
    return entries.contains(kLeaderReadyKey) &&
           entries.at(kLeaderReadyKey).value.find(cluster_.get_machine(leader).name) ==
               std::string::npos;
  });
  EXPECT_EQ(cluster_.get_status(id).state, RunState::kRecovering);
  ASSERT_FALSE(cluster_.call_leader(CancelRunRequest{id, true, filter}));
  // Its generation then fails, and the filter applies.
  wait_until("the deletion", [&] {
    return cluster_.call_leader(CancelRunRequest{id, true, filter});
  });
}

TEST_F(LeaderTest, LeaderThatNobodyCanConnectToResigns) {
  const std::size_t leader = cluster_.find_leader();
  cluster_.get_machine(leader).drops_connections = true;
  sleep_for(15s);
  const std::string elected = cluster_.get_etcd().entries.at(kLeaderKey).value;
  ASSERT_THAT(elected, testing::Not(testing::HasSubstr(cluster_.get_machine(leader).name)));
  EXPECT_EQ(wait_for_end(cluster_, start_run(60)).state, RunState::kFinished);
  EXPECT_EQ(cluster_.get_etcd().entries.at(kLeaderKey).value, elected);
}

TEST_F(LeaderTest, LeaderThatReachesNoNodeIsReplacedOnce) {
  for (const bool drops_connections : {false, true}) {
    FakeMachine& machine = cluster_.get_machine(cluster_.find_leader());
    machine.drops_outgoing_calls = true;
    machine.drops_connections = drops_connections;
    sleep_for(20s);
    const MetadataEntry elected = cluster_.get_etcd().entries.at(kLeaderKey);
    ASSERT_THAT(elected.value, testing::Not(testing::HasSubstr(machine.name)));
    sleep_for(60s);
    machine.drops_outgoing_calls = machine.drops_connections = false;
    EXPECT_EQ(wait_for_end(cluster_, start_run(5)).state, RunState::kFinished);
    EXPECT_EQ(cluster_.get_etcd().entries.at(kLeaderKey).revision, elected.revision);
  }
}

TEST_F(LeaderTest, LeaderWhoseRunWritesStayUnconfirmedIsReplacedOnce) {
  const std::size_t leader = cluster_.find_leader();
  const std::string id = start_run(20);
  FakeEtcd& etcd = cluster_.get_etcd();
  etcd.is_dropped = [&, name = cluster_.get_machine(leader).name](const Transaction& transaction) {
    return !transaction.puts.empty() && transaction.puts.front().key.starts_with(kRunKeyPrefix) &&
           etcd.entries.contains(kLeaderKey) &&
           etcd.entries.at(kLeaderKey).value.find(name) != std::string::npos;
  };
  sleep_for(20s);
  ASSERT_NE(cluster_.find_leader(), leader);
  const Revision revision = etcd.entries.at(kLeaderKey).revision;
  EXPECT_EQ(wait_for_end(cluster_, id).state, RunState::kFinished);
  EXPECT_EQ(etcd.entries.at(kLeaderKey).revision, revision);
}

TEST_F(LeaderTest, LeaderKeepsItsTermWhileNoNodeReachesAnother) {
  cluster_.find_leader();
  const Revision revision = cluster_.get_etcd().entries.at(kLeaderKey).revision;
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
    cluster_.get_machine(index).drops_outgoing_calls = true;
  sleep_for(120s);
  EXPECT_EQ(cluster_.get_etcd().entries.at(kLeaderKey).revision, revision);
}

TEST_F(LeaderTest, LeaderWhoseNodeReportsAFaultResigns) {
  const std::size_t leader = cluster_.find_leader();
  cluster_.get_machine(leader).failing_method = DescribeNodeRequest::kMethod;
  sleep_for(15s);
  EXPECT_NE(cluster_.find_leader(), leader);
}

TEST_F(LeaderTest, LeaderKeepsItsTermAcrossShortInterruptions) {
  FakeMachine& machine = cluster_.get_machine(cluster_.find_leader());
  const Revision revision = cluster_.get_etcd().entries.at(kLeaderKey).revision;
  for (int count = 0; count < 20; ++count, sleep_for(3s))
    machine.drops_connections = !machine.drops_connections;
  EXPECT_EQ(cluster_.get_etcd().entries.at(kLeaderKey).revision, revision);
}

TEST_F(LeaderTest, DeposedLeaderCannotChangeAMembership) {
  cluster_.find_leader();
  sleep_for(2s);
  FakeEtcd& etcd = cluster_.get_etcd();
  const std::string key = kNodeKeyPrefix + "node7";
  std::optional<Transaction> membership_write;
  etcd.observe_transaction = [&](const Transaction& transaction) {
    if (!transaction.puts.empty() && transaction.puts.front().key == key)
      membership_write = transaction;
  };
  cluster_.call_leader(SetMembershipRequest{"node7", Membership::kDraining});
  etcd.observe_transaction = FakeEtcd().observe_transaction;
  cluster_.crash_node(cluster_.find_leader());
  cluster_.call_leader(SetMembershipRequest{"node7", Membership::kActive});
  // A delayed repetition of the first request arrives.
  EXPECT_EQ(etcd.apply_transaction(membership_write.value()).outcome,
            TransactionOutcome::kConflict);
}

}  // namespace
}  // namespace orbitwarp
