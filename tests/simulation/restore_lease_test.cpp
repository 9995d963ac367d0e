// What clients learn while the nodes that are no etcd members hold a restore lease. All times are
// virtual.
#include "cluster/metadata/member/member_state.h"
#include "simulation/simulation_checks.h"

namespace orbitwarp {
namespace {

class RestoreLeaseTest : public testing::Test {
 protected:
  static constexpr std::array<std::size_t, 3> kHolders = {3, 4, 5};

  RestoreLeaseTest() {
    wait_until("all holders have a lease", [&] { return has_lease(); });
  }

  /// Whether etcd would be restored if two members lost their disks now.
  bool has_lease() {
    return std::ranges::all_of(kHolders, [&](std::size_t index) {
      const auto& renewal_time = cluster_.get_machine(index).lease_renewal_time;
      return renewal_time && !has_elapsed(*renewal_time, kRestoreLeaseDuration);
    });
  }

  /// The newest marker on the holders, or an empty record.
  RunRecord get_external_marker(const std::string& id) {
    RunRecord newest;
    for (const std::size_t index : kHolders) {
      const auto& markers = cluster_.get_machine(index).disk.markers;
      if (markers.contains(id) && markers.at(id).is_newer_than(newest)) newest = markers.at(id);
    }
    return newest;
  }

  SimulatedCluster cluster_{1, 6};
};

TEST_F(RestoreLeaseTest, EachAnswerWaitsForAnExternalMarker) {
  for (const std::size_t index : kHolders) cluster_.get_machine(index).write_duration = 3s;
  const std::string id = cluster_.submit_run("key", 1000);
  EXPECT_EQ(get_external_marker(id).id, id);
  wait_until("a commit", [&] {
    const TimeNs reported_ns = cluster_.get_status(id).committed_ns;
    EXPECT_GE(get_external_marker(id).committed_ns, reported_ns);
    return reported_ns > 0;
  });
  cluster_.call_leader(CancelRunRequest{id});
  EXPECT_EQ(get_external_marker(id).end_state, RunState::kCancelled);
  cluster_.call_leader(CancelRunRequest{.run_id = id, .deletes_data = true});
  EXPECT_TRUE(get_external_marker(id).is_deleted);
}

TEST_F(RestoreLeaseTest, TwoIsolatedMembersReportNewCommitsOnlyAfterItsExpiry) {
  const std::string id = cluster_.submit_run("key", 1000);
  const std::size_t leader = cluster_.find_leader();
  cluster_.set_partitioned({leader, (leader + 1) % 3}, true);
  wait_until("a commit without an external marker is reported", [&] {
    const std::optional<RunStatus> status = cluster_.query_status(leader, id);
    return status && status->committed_ns > get_external_marker(id).committed_ns;
  });
  EXPECT_FALSE(has_lease());
}

TEST_F(RestoreLeaseTest, FailedExternalMarkerRevokesIt) {
  for (const std::size_t index : kHolders)
    cluster_.get_machine(index).failing_method = StoreMarkerRequest::kMethod;
  const SteadyClock::time_point start_time = SteadyClock::now();
  cluster_.submit_run("key", 1000);
  EXPECT_FALSE(has_elapsed(start_time, 2s));
  for (int sample = 0; sample < 10; ++sample, sleep_for(500ms)) EXPECT_FALSE(has_lease());
}

TEST_F(RestoreLeaseTest, ChangeOfAMembershipRevokesItUntilTheNextRenewal) {
  cluster_.call_leader(SetMembershipRequest{"node5", Membership::kDraining});
  wait_until("all holders have a lease", [&] { return has_lease(); });
  EXPECT_EQ(cluster_.get_machine(3).lease_values.at(kNodeKeyPrefix + "node5"),
            cluster_.get_etcd().entries.at(kNodeKeyPrefix + "node5").value);
}

TEST_F(RestoreLeaseTest, FollowerReportsNoTimeWithoutAnExternalMarker) {
  const std::string id = cluster_.submit_run("key", 1000);
  const std::size_t leader = cluster_.find_leader();
  sleep_for(3s);
  for (const std::size_t index : kHolders)
    cluster_.get_machine(index).failing_method = StoreMarkerRequest::kMethod;
  sleep_for(2s);
  cluster_.get_machine(leader).threads.resume_time = SteadyClock::now() + 1400ms;
  EXPECT_FALSE(cluster_.query_status((leader + 1) % 3, id));
}

TEST(ExternalMarkerTest, IsStoredAgainIfItsNodeIsRemovedOrEmptied) {
  for (const bool is_removed : {false, true}) {
    SimulatedCluster cluster(1, 7);
    FakeMachine& other_holder = cluster.get_machine(3);
    for (const std::size_t index : {3, 4, 5})
      cluster.get_machine(index).failing_method = StoreMarkerRequest::kMethod;
    const std::string id = wait_for_end(cluster, cluster.submit_run("key", 1)).id;
    wait_until("a lease", [&] { return other_holder.lease_renewal_time.has_value(); });
    cluster.get_machine(6).failing_method = StoreMarkerRequest::kMethod;
    if (is_removed) {
      wait_until("the removal ends", [&] {
        return cluster.call_leader(SetMembershipRequest{"node6", Membership::kRemoved});
      });
    } else {
      cluster.crash_node(6);
      cluster.get_machine(6).disk.markers.clear();
      cluster.start_node(6);
    }
    sleep_for(5s);
    cluster.get_status(id);
    EXPECT_FALSE(other_holder.lease_renewal_time) << is_removed;
    other_holder.failing_method.clear();
    wait_until("a lease", [&] { return other_holder.lease_renewal_time.has_value(); });
    EXPECT_TRUE(other_holder.disk.markers.contains(id)) << is_removed;
  }
}

TEST(SurveyedNodesTest, LeaderReadsTheMarkersOfANodeThatHasNotRegisteredAgain) {
  SimulatedCluster cluster(1, 4);
  const std::string id = wait_for_end(cluster, cluster.submit_run("key", 2)).id;
  sleep_for(1s);
  for (const std::size_t index : {0, 1, 2}) cluster.crash_node(index);
  sleep_for(1s);
  FakeEtcd& etcd = cluster.get_etcd();
  etcd.entries = {
      {kSurveyedNodesKey, {{kSurveyedNodesKey, encode_addresses(cluster.get_file().nodes), 1}}}};
  cluster.get_file().nodes.pop_back();
  etcd.observe_transaction = [&](const Transaction&) {
    etcd.entries.erase(kNodeKeyPrefix + "node3");
  };
  for (const std::size_t index : {0, 1, 2}) {
    cluster.get_machine(index).disk.markers.clear();
    cluster.start_node(index);
  }
  EXPECT_EQ(cluster.get_status(id).state, RunState::kFinished);
}

}  // namespace
}  // namespace orbitwarp
