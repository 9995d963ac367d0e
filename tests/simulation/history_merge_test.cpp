// Copies of the history that have other records under the same batch numbers. All times are
// virtual.
#include "cluster/metadata/member/member_state.h"
#include "simulation/simulation_checks.h"

namespace orbitwarp {
namespace {

/// The parameters are the numbers of batches that only node 0, and only the other two nodes have.
class HistoryMergeTest : public testing::TestWithParam<std::pair<int, int>> {
 protected:
  void wait_for_archival(const std::string& id) {
    wait_until("the history has the run",
               [&] { return !cluster_.get_etcd().entries.contains(kRunKeyPrefix + id); });
  }

  std::string archive_new_run() {
    const std::string key = std::to_string(run_count_++);
    std::string id = wait_for_end(cluster_, cluster_.submit_run(key, 2)).id;
    wait_for_archival(id);
    return id;
  }

  void crash_nodes() {
    for (const std::size_t index : {0, 1, 2}) cluster_.crash_node(index);
    sleep_for(1s);
  }

  /// Uses pages of one run.
  std::multiset<std::string> list_ids() {
    std::multiset<std::string> ids;
    for (RunStatusRequest request{.max_count = 1};;) {
      const std::vector<RunStatus> page = cluster_.call_leader(request);
      if (page.empty()) return ids;
      for (const RunStatus& status : page) ids.insert(status.id);
      request.end_run_id = page.front().id;
    }
  }

  std::set<std::string> list_stored_ids(std::size_t index) {
    std::set<std::string> ids;
    for (const nlohmann::json& record : cluster_.get_node(index).handle_request(
             wrap_request(QueryHistoryRequest{.page = RunPageQuery()})))
      ids.insert(record.at("id").get<std::string>());
    return ids;
  }

  SimulatedCluster cluster_{1, 3};

 private:
  int run_count_ = 0;
};

TEST_P(HistoryMergeTest, DeletedRunStaysDeletedAndEveryCopyGetsAllOtherRuns) {
  const std::string deleted_id = archive_new_run();
  const auto old_entries = cluster_.get_etcd().entries;
  const std::array old_disks = {cluster_.get_machine(1).disk, cluster_.get_machine(2).disk};
  std::vector<std::string> expected_ids(GetParam().first);
  for (std::string& id : expected_ids) id = archive_new_run();
  crash_nodes();
  cluster_.get_etcd().entries = old_entries;
  for (const std::size_t index : {1, 2}) {
    cluster_.get_machine(index).disk = old_disks.at(index - 1);
    cluster_.start_node(index);
  }
  cluster_.call_leader(CancelRunRequest{.run_id = deleted_id, .deletes_data = true});
  wait_for_archival(deleted_id);
  for (int count = 1; count < GetParam().second; ++count) expected_ids.push_back(archive_new_run());

  // A leader prefers its own copy.
  cluster_.start_node(0);
  for (std::size_t leader = 0; (leader = cluster_.find_leader()) != 0; sleep_for(8s)) {
    EXPECT_THROW(cluster_.get_status(deleted_id), InputError);
    // The answers must be right before the copies are merged.
    for (const std::size_t index : {0, 1, 2})
      cluster_.get_machine(index).failing_method = StoreHistoryRequest::kMethod;
    cluster_.get_machine(leader).threads.resume_time = SteadyClock::now() + 6s;
  }
  EXPECT_THROW(cluster_.get_status(deleted_id), InputError);
  EXPECT_THAT(list_ids(), testing::UnorderedElementsAreArray(expected_ids));

  for (const std::size_t index : {0, 1, 2}) cluster_.get_machine(index).failing_method.clear();
  sleep_for(60s);
  for (const std::size_t index : {0, 1, 2})
    EXPECT_THAT(list_stored_ids(index), testing::UnorderedElementsAreArray(expected_ids));
  wait_for_replication(cluster_);
  for (const std::string& id : expected_ids) EXPECT_GE(count_output_copies(cluster_, id), 2U);
}

TEST(KeyAfterRecoveryTest, DeletionOnAnExcludedNodeDoesNotReachTheNewRunOfItsKey) {
  SimulatedCluster cluster(1, 3);
  const std::string kept_id = wait_for_end(cluster, cluster.submit_run("kept", 2)).id;
  auto old_entries = cluster.get_etcd().entries;
  const std::array old_disks = {cluster.get_machine(1).disk, cluster.get_machine(2).disk};
  const std::string deleted_id = cluster.submit_run("key", 2);
  cluster.call_leader(CancelRunRequest{.run_id = deleted_id, .deletes_data = true});
  sleep_for(30s);
  for (const std::size_t index : {0, 1, 2}) cluster.crash_node(index);
  old_entries[kMemberSetKey] = {
      {kMemberSetKey,
       encode_member_set({.members = cluster.get_file().nodes, .recovery_lineage = {3, 1}}), 1}};
  cluster.get_etcd().entries = old_entries;
  for (const std::size_t index : {1, 2}) {
    cluster.get_machine(index).disk = old_disks.at(index - 1);
    cluster.start_node(index);
  }
  EXPECT_EQ(cluster.submit_run("kept", 2), kept_id);
  const std::string new_id = cluster.submit_run("key", 2);
  ASSERT_NE(new_id, deleted_id);
  cluster.start_node(0);
  sleep_for(60s);
  EXPECT_EQ(cluster.submit_run("key", 2), new_id);
  EXPECT_GE(count_output_copies(cluster, new_id), 2U);
}

INSTANTIATE_TEST_SUITE_P(BatchCounts, HistoryMergeTest,
                         testing::Values(std::pair(1, 1), std::pair(3, 1), std::pair(1, 3)));

}  // namespace
}  // namespace orbitwarp
