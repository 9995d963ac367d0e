// No restore starts a second store, an outdated one or a corrupt one.
#include "cluster/metadata/client/value_checksum.h"
#include "cluster/metadata/member/restore_conditions.h"
#include "cluster/metadata/member/term_fence.h"
#include "unit/cluster/metadata/test_cluster.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

class RestoreSafetyTest : public TestCluster {
 protected:
  /// Waits until the node votes, or names the command that it waits for.
  std::string wait_for_decision(int index) {
    std::string description;
    wait_until("the node decides on a restore", [&] {
      description = get_service(index).get_status().description;
      return description == "voter" || (description.find("cluster recover") != std::string::npos &&
                                        !description.starts_with("no quorum; waiting for members"));
    });
    return description;
  }

  /// Changes one bit of each occurrence of `text` in the database of the first incarnation.
  void flip_bit(int index, const std::string& text) {
    const fs::path path = get_data_directory(index) / "etcd/1/member/snap/db";
    wait_until("etcd writes the value", [&] { return read_file(path).find(text) != Bytes::npos; });
    const Bytes content = read_file(path);
    std::fstream file(path);
    for (auto offset = content.find(text); offset != Bytes::npos;
         offset = content.find(text, offset + 1))
      file.seekp(offset).put(text.front() ^ 1);
  }
};

TEST_F(RestoreSafetyTest, EmptyFirstNodeOfAGrownClusterJoinsTheExistingStore) {
  initial_members_ = {0};
  listed_nodes_ = {0, 1, 2};
  start_nodes({0, 1, 2});
  write_value(0, "key", "value");
  change_members({0, 1, 2});
  stop_nodes({0});
  fs::remove_all(get_data_directory(0));
  isolated_index_ = 0;
  start_nodes({0});
  ASSERT_THAT(wait_for_decision(0), testing::HasSubstr("waiting for node1, node2"));
  isolated_index_ = -1;
  wait_for_description({0}, "voter");
  EXPECT_EQ(read_value(0, "key"), "value");
}

TEST_F(RestoreSafetyTest, NodeFindsTheMembersThroughTheClusterFile) {
  initial_members_ = {0};
  start_nodes({0, 1});
  write_value(0, "key", "value");
  change_members({1});
  stop_nodes({0});
  listed_nodes_ = {0, 1, 2};
  start_nodes({2});
  write_value(2, "other", "value");
  EXPECT_EQ(read_value(2, "key"), "value");
}

TEST_F(RestoreSafetyTest, QuorumStopsForTheLineageOfAForcedRecovery) {
  start_voters({0, 1, 2});
  stop_nodes({0});
  signal_etcd({1, 2}, SIGSTOP);
  isolated_index_ = 0;
  start_nodes({0});
  get_service(0).force_recovery();
  wait_for_description({0}, "voter");
  write_value(0, "key", "recovered");
  signal_etcd({1, 2}, SIGCONT);
  wait_for_description({1, 2}, "voter");
  const std::array old_pids = {get_service(1).get_status().etcd_pid,
                               get_service(2).get_status().etcd_pid};
  isolated_index_ = -1;
  for (const int index : {1, 2}) {
    wait_until("the member joins again", [&] {
      const MetadataStatus status = get_service(index).get_status();
      return status.description == "voter" && status.etcd_pid != old_pids[index - 1];
    });
  }
  EXPECT_EQ(read_value(1, "key"), "recovered");
}

TEST_F(RestoreSafetyTest, TwoEmptyDisksNeedAForcedRecovery) {
  start_voters({0, 1, 2});
  write_value(2, "key", "value");
  stop_nodes({0, 1, 2});
  for (const int index : {0, 1}) fs::remove_all(get_data_directory(index));
  start_nodes({0, 1, 2, 3});
  for (const int index : {0, 2, 3})
    ASSERT_THAT(wait_for_decision(index), testing::HasSubstr("data of node0, node1 is empty"));
  get_service(2).force_recovery();
  wait_for_description({0, 1, 2}, "voter");
  EXPECT_EQ(read_value(0, "key"), "value");
}

TEST_F(RestoreSafetyTest, RestoreUnderALeaseWritesItsValues) {
  listed_nodes_ = {0, 1, 2, 3};
  start_voters({0, 1, 2});
  write_value(2, "key", "old");
  stop_nodes({0, 1, 2});
  for (const int index : {0, 1}) fs::remove_all(get_data_directory(index));
  start_nodes({0, 1, 2, 3});
  RestoreLeaseHolder& holder = get_service(3).get_lease_holder();
  holder.finish_renewal(holder.begin_renewal().token, RestoreLeaseContent{1, {{"key", "new"}}});
  wait_for_description({0, 1, 2}, "voter");
  EXPECT_EQ(read_value(0, "key"), "new");
}

TEST_F(RestoreSafetyTest, OldDisksNeedAForcedRecoveryIfANodeKnowsALaterElection) {
  start_voters({0, 1, 2});
  const Lineage lineage = nlohmann::json::parse(read_value(0, kLineageKey));
  signal_etcd({0, 1, 2}, SIGSTOP);
  for (const int index : {0, 1}) {
    fs::copy(get_data_directory(index) / "etcd", get_path(std::to_string(index)),
             fs::copy_options::recursive);
  }
  signal_etcd({0, 1}, SIGCONT);
  write_value(0, "leader", "node0");
  get_service(2).admit_leader({lineage, get_store(0).get_entry("leader")->revision});
  get_service(2).store_leader_term();
  stop_nodes({0, 1, 2});
  for (const int index : {0, 1}) {
    fs::remove_all(get_data_directory(index) / "etcd");
    fs::rename(get_path(std::to_string(index)), get_data_directory(index) / "etcd");
  }
  start_nodes({0, 1, 2});
  ASSERT_THAT(wait_for_decision(0), testing::HasSubstr("is empty, outdated or unreadable"));
  get_service(0).force_recovery();
  EXPECT_EQ(read_value(0, "leader"), "absent");
}

TEST_F(RestoreSafetyTest, ForcedRecoveryRecordsTheNodesOfTheOperatorsFileThatAreUp) {
  start_nodes({0});
  // It does not call node 0, which has no other source of its address.
  initial_members_ = {2};
  start_nodes({3});
  get_service(0).force_recovery(get_addresses({0, 1, 2, 3}));
  EXPECT_EQ(decode_addresses(read_value(0, kSurveyedNodesKey)), get_addresses({0, 3}));
}

TEST_F(RestoreSafetyTest, RestoreSkipsAMemberWithAFlippedBit) {
  start_voters({0, 1, 2});
  write_value(2, "key", "intact value");
  flip_bit(2, "intact value");
  stop_nodes({0, 1, 2});
  start_voters({0, 1, 2});
  EXPECT_EQ(read_value(2, "key"), "intact value");
}

TEST_F(RestoreSafetyTest, RunningMemberWithAFlippedBitIsReplaced) {
  start_voters({0, 1, 2});
  write_value(2, "key", "intact value");
  const int old_pid = get_service(2).get_status().etcd_pid;
  flip_bit(2, "intact value");
  // etcd answers from a buffer of its latest writes until the next one.
  write_value(0, "other", "value");
  ASSERT_EQ(read_value(2, "key"), "intact value");
  wait_until("etcd stops", [&] { return get_service(2).get_status().etcd_pid != old_pid; });
  wait_for_description({2}, "voter");
}

TEST_F(RestoreSafetyTest, OnlyMemberKeepsItsIntactValues) {
  initial_members_ = {0};
  start_voters({0});
  write_value(0, "first", "intact value");
  write_value(0, "second", "corrupt value");
  flip_bit(0, "corrupt value");
  stop_nodes({0});
  start_voters({0});
  EXPECT_EQ(read_value(0, "first"), "intact value");
  EXPECT_EQ(read_value(0, "second"), "absent");
}

TEST_F(RestoreSafetyTest, RestoreDeletesTheKeysOfTheLeader) {
  initial_members_ = {0};
  start_voters({0});
  const LeaseId lease = get_store(0).grant_lease(std::chrono::seconds(3600));
  ASSERT_EQ(get_store(0).commit_transaction({.puts = {{"leased", "value", lease}}}).outcome,
            TransactionOutcome::kCommitted);
  stop_nodes({0});
  start_voters({0});
  EXPECT_EQ(read_value(0, "leased"), "absent");
}

TEST_F(RestoreSafetyTest, NodeRefusesOlderLeadersAfterARestart) {
  start_nodes({3});
  get_service(3).admit_leader({{2, 5}, 10});
  stop_nodes({3});
  start_nodes({3});
  for (const LeaderTerm& term : {LeaderTerm{{2, 5}, 9}, {{2, 4}, 99}, {{1, 9}, 99}})
    EXPECT_THROW(get_service(3).admit_leader(term), MetadataUnavailableError);
  EXPECT_NO_THROW(get_service(3).admit_leader({{2, 5}, 10}));
  EXPECT_NO_THROW(get_service(3).admit_leader({{3, 1}, 1}));
}

TEST(TermFenceTest, StoredTermSurvivesACrashAndNeedsNoNewFile) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "term.json";
  TermFence fence(path);
  fence.store_term();
  fs::create_hard_link(path, directory.get_path() / "link");
  const LeaderTerm term{{UINT64_MAX, UINT64_MAX}, INT64_MAX};
  ASSERT_TRUE(fence.admit_term(term));
  fence.store_term();
  EXPECT_EQ(TermFence(directory.get_path() / "link").get_term(), term);
}

TEST(TermFenceTest, RemovedFileIsCreatedAgain) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "term.json";
  TermFence fence(path);
  fence.store_term();
  fs::remove(path);
  const LeaderTerm term{{1, 1}, 2};
  ASSERT_TRUE(fence.admit_term(term));
  fence.store_term();
  EXPECT_EQ(TermFence(path).get_term(), term);
}

TEST(TermFenceTest, FailedWriteIsAnErrorOnlyForStoring) {
  const TemporaryDirectory directory;
  TermFence fence(directory.get_path() / "missing/term.json");
  EXPECT_TRUE(fence.admit_term({{1, 1}, 2}));
  EXPECT_THROW(fence.store_term(), std::system_error);
  EXPECT_FALSE(fence.admit_term({{1, 1}, 1}));
}

TEST(RestoreConditionsTest, MarkersReplaceTwoDisksOnlyIfAllOtherNodesHaveOneLease) {
  RestoreProposal proposal{.member_set = {.members = {{"a"}, {"b"}, {"c"}}}, .source_name = "c"};
  const MemberState lost{.uptime_ms = 60'000, .time_without_etcd_ms = 60'000};
  proposal.stopped = {{"a", lost}, {"b", lost}, {"c", {.position = {1, {2, 9}}}}};
  proposal.reachable = proposal.stopped;
  const RestoreLease lease{61'000, {3, {{"key", "value"}}}};
  for (const char* name : {"d", "e", "f"}) {
    EXPECT_NE(find_restore_obstacle(proposal), "");
    proposal.reachable[name].restore_lease = lease;
  }
  EXPECT_EQ(find_restore_obstacle(proposal), "");
  EXPECT_EQ(find_applicable_lease(proposal), lease.content);
  // With b, the intact member had a quorum after the lease had expired.
  proposal.stopped["b"].time_without_etcd_ms = 1'000;
  EXPECT_NE(find_restore_obstacle(proposal), "");
  proposal.stopped["b"] = lost;
  proposal.unreachable_names = {"g"};
  EXPECT_NE(find_restore_obstacle(proposal), "");
  proposal.unreachable_names.clear();
  for (const std::optional<RestoreLease>& other :
       {std::optional<RestoreLease>(), std::optional(RestoreLease{80'000, lease.content}),
        std::optional(RestoreLease{61'000, {3}})}) {
    proposal.reachable["d"].restore_lease = other;
    EXPECT_NE(find_restore_obstacle(proposal), "");
  }
}

TEST(RestoreLeaseHolderTest, DelayedRenewalHasNoEffect) {
  RestoreLeaseHolder holder;
  const std::uint64_t old_token = holder.begin_renewal().token;
  const std::uint64_t token = holder.begin_renewal().token;
  holder.finish_renewal(old_token, RestoreLeaseContent());
  EXPECT_FALSE(holder.get_lease());
  holder.finish_renewal(token, RestoreLeaseContent());
  EXPECT_TRUE(holder.get_lease());
  holder.revoke_lease();
  holder.finish_renewal(token, RestoreLeaseContent());
  EXPECT_FALSE(holder.get_lease());
}

TEST(RestoreLeaseHolderTest, RenewalWithoutContentKeepsTheContentUntilARevocation) {
  RestoreLeaseHolder holder;
  const RestoreLeaseContent content{1, {{"key", "value"}}};
  EXPECT_FALSE(holder.begin_renewal().content_hash);
  holder.finish_renewal(holder.begin_renewal().token, content);
  const LeaseRenewal renewal = holder.begin_renewal();
  EXPECT_EQ(renewal.content_hash, content.compute_hash());
  EXPECT_NE(renewal.content_hash, (RestoreLeaseContent{2, content.values}.compute_hash()));
  holder.finish_renewal(renewal.token, std::nullopt);
  EXPECT_EQ(holder.get_lease().value().content, content);

  holder.revoke_lease();
  const LeaseRenewal later_renewal = holder.begin_renewal();
  EXPECT_FALSE(later_renewal.content_hash);
  holder.finish_renewal(later_renewal.token, std::nullopt);
  EXPECT_FALSE(holder.get_lease());
}

TEST(RestoreConditionsTest, RestartedSoleMemberWaitsForEveryNode) {
  RestoreProposal proposal{.member_set = {.members = {{"a"}}}, .source_name = "a"};
  MemberState& source = proposal.stopped["a"];
  source.leader_silence_ms = INT64_MAX;
  proposal.reachable["b"].has_joined_cluster = true;
  EXPECT_EQ(find_restore_obstacle(proposal), "");
  proposal.unreachable_names = {"c"};
  for (const std::uint64_t incarnation : {0, 1}) {
    source.position.incarnation = incarnation;
    EXPECT_THAT(find_restore_obstacle(proposal), testing::HasSubstr("waiting for c"));
  }
  // Only its etcd has exited.
  source.leader_silence_ms = source.uptime_ms;
  EXPECT_EQ(find_restore_obstacle(proposal), "");
}

TEST(RestoreConditionsTest, EmptyAndCorruptMembersAreNoMajority) {
  RestoreProposal proposal{.member_set = {.members = {{"a"}, {"b"}, {"c"}}}, .source_name = "c"};
  proposal.stopped = {
      {"a", {}}, {"b", {.position = {1, {2, 90}}}}, {"c", {.position = {1, {2, 9}}}}};
  proposal.reachable = proposal.stopped;
  EXPECT_EQ(find_restore_obstacle(proposal), "");
  proposal.stopped["b"].has_export_failed = true;
  EXPECT_THAT(find_restore_obstacle(proposal), testing::HasSubstr("cluster recover c"));
}

TEST(ValueChecksumTest, DetectsEachFlippedBit) {
  const Bytes stored_value = add_value_checksum("key", R"({"number":1})");
  EXPECT_FALSE(remove_value_checksum("kez", stored_value));
  for (std::size_t bit = 0; bit < 8 * stored_value.size(); ++bit) {
    Bytes corrupt_value = stored_value;
    corrupt_value[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(remove_value_checksum("key", corrupt_value));
    EXPECT_FALSE(is_value_without_checksum(corrupt_value));
  }
}

}  // namespace
}  // namespace orbitwarp
