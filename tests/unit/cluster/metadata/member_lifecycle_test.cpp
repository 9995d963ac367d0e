#include "base/files.h"
#include "cluster/metadata/client/etcd_gateway.h"
#include "unit/cluster/metadata/test_cluster.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

class MemberLifecycleTest : public TestCluster {
 protected:
  /// Stops all nodes such that only node 0 holds the acknowledged value "new" of "key": node 1 was
  /// paused during the write, and the disk of node 2 is rolled back.
  void leave_write_on_first_node() {
    start_voters({0, 1, 2});
    write_value(0, "key", "old");
    signal_etcd({1, 2}, SIGSTOP);
    fs::copy(get_data_directory(2), get_path("backup"), fs::copy_options::recursive);
    signal_etcd({2}, SIGCONT);
    write_value(0, "key", "new");
    stop_nodes({0, 1, 2});
    fs::remove_all(get_data_directory(2));
    fs::rename(get_path("backup"), get_data_directory(2));
  }
};

TEST_F(MemberLifecycleTest, StaleMajorityWaitsForTheNewestMember) {
  leave_write_on_first_node();
  start_nodes({1, 2});
  wait_for_description({1, 2}, "no quorum; waiting for members node0");
  start_voters({0});
  EXPECT_EQ(read_value(2, "key"), "new");
}

TEST_F(MemberLifecycleTest, ForcedRecoverySupersedesAnAbsentMember) {
  leave_write_on_first_node();
  start_nodes({1, 2});
  get_service(1).force_recovery();
  wait_for_description({1, 2}, "voter");
  EXPECT_EQ(read_value(1, "key"), "old");
  EXPECT_THROW(get_service(1).force_recovery(), Error);

  write_value(1, "key", "forced");
  stop_nodes({1, 2});
  start_voters({0, 1, 2});
  EXPECT_EQ(read_value(0, "key"), "forced");
}

TEST_F(MemberLifecycleTest, SurvivorOfTwoDestroyedNodesRecoversOnCommand) {
  start_voters({0, 1, 2});
  write_value(0, "key", "value");
  stop_nodes({1, 2});
  start_nodes({1});
  wait_for_description({1}, "no quorum; waiting for members node2");
  wait_for_description({0}, "voter without a quorum");
  EXPECT_THAT(get_service(0).get_status().description, testing::HasSubstr("cluster recover node0"));
  stop_nodes({1});
  get_service(0).force_recovery();
  write_value(0, "other", "value");
  EXPECT_EQ(read_value(0, "key"), "value");
}

TEST_F(MemberLifecycleTest, EachMemberRejoinsWithAnEmptyDisk) {
  start_voters({0, 1, 2});
  for (const int index : {0, 1, 2}) {
    stop_nodes({index});
    fs::remove_all(get_data_directory(index));
    write_value((index + 1) % 3, fmt::format("key/{}", index), "value");
    start_voters({index});
  }
  stop_nodes({0, 1, 2});
  start_voters({0, 1, 2});
  EXPECT_EQ(get_store(0).get_range("key/").size(), 3);
}

TEST_F(MemberLifecycleTest, RecoversWhenTwoEtcdProcessesCrash) {
  start_voters({0, 1, 2});
  write_value(1, "key", "value");
  signal_etcd({1, 2}, SIGKILL);
  write_value(0, "other", "value");
  EXPECT_EQ(read_value(0, "key"), "value");
}

TEST_F(MemberLifecycleTest, RestoreSkipsAMemberWithACorruptDatabase) {
  start_voters({0, 1, 2});
  write_value(2, "key", "value");
  stop_nodes({0, 1, 2});
  write_file_durably(get_data_directory(2) / "etcd/1/member/snap/db", Bytes(1 << 16, 'x'));
  start_voters({0, 1, 2});
  EXPECT_EQ(read_value(2, "key"), "value");
}

TEST_F(MemberLifecycleTest, RestoresALogOfSeveralFilesWithATornTail) {
  initial_members_ = {0};
  start_voters({0});
  for (int index = 0; index < 66; ++index) {
    const Transaction failing{{{"key", 12345}}, {{"key", Bytes(1'000'000, 'x')}}};
    ASSERT_NE(get_store(0).commit_transaction(failing).outcome, TransactionOutcome::kCommitted);
  }
  write_value(0, "key", "complete");
  stop_nodes({0});

  std::set<fs::path> files(fs::directory_iterator(get_data_directory(0) / "etcd/1/member/wal"), {});
  std::erase_if(files, [](const fs::path& path) { return path.extension() != ".wal"; });
  ASSERT_GE(files.size(), 2);
  Bytes content = read_file(*files.rbegin());
  // Frames are aligned to 8 bytes. This one announces 64 bytes, of which only a few were written.
  const std::size_t log_end = (content.find_last_not_of('\0') / 8 + 1) * 8;
  const Bytes torn_frame = Bytes(view_bytes(std::uint64_t{64})) + "torn record";
  content.replace(log_end, torn_frame.size(), torn_frame);
  write_file_durably(*files.rbegin(), content);
  start_voters({0});
  EXPECT_EQ(read_value(0, "key"), "complete");
}

TEST_F(MemberLifecycleTest, DatabaseShrinksAfterItsKeysAreDeleted) {
  initial_members_ = {0};
  start_voters({0});
  for (int index = 0; index < 8; ++index) write_value(0, "key", Bytes(1'000'000, 'x'));
  const fs::path database = get_data_directory(0) / "etcd/1/member/snap/db";
  wait_until("the database has grown", [&] { return fs::file_size(database) > 8'000'000; });
  write_value(0, "key", "value");
  // Periodic compaction would take a minute.
  const nlohmann::json compaction = {{"revision", get_store(0).get_entry("key")->revision}};
  ASSERT_TRUE(
      EtcdGateway(get_credentials_directory())
          .post_request(get_address(0), "kv/compaction", compaction, std::chrono::seconds(30))
          .is_ok());
  wait_until("the database has shrunk", [&] {
    // etcd counts the freed pages at its next write.
    write_value(0, "other", "value");
    return fs::file_size(database) < 1'000'000;
  });
  EXPECT_EQ(read_value(0, "key"), "value");
}

TEST_F(MemberLifecycleTest, AnotherNodeReplacesADestroyedMember) {
  start_voters({0, 1, 2});
  start_nodes({3});
  write_value(3, "key", "value");
  stop_nodes({0});
  write_value(3, "other", "value");
  get_service(1).set_members(get_addresses({1, 2, 3}), {"fence", kAbsentRevision});
  wait_for_description({3}, "voter");

  stop_nodes({1, 2, 3});
  fs::remove_all(get_data_directory(1));
  start_voters({1, 2, 3});
  start_nodes({0});
  wait_for_description({0}, "not a member");
  EXPECT_EQ(read_value(0, "key"), "value");
}

TEST_F(MemberLifecycleTest, GrowsToThreeMembersAndShrinksToOne) {
  initial_members_ = {0};
  start_voters({0});
  write_value(0, "key", "value");
  EXPECT_THROW(get_service(0).set_members(get_addresses({0, 1, 2}), {"fence", 1}), Error);
  get_service(0).set_members(get_addresses({0, 1, 2}), {"fence", kAbsentRevision});
  start_voters({1, 2});

  get_service(0).set_members(get_addresses({2}), {"fence", kAbsentRevision});
  wait_for_description({0, 1}, "not a member");
  stop_nodes({0, 1});
  write_value(2, "other", "value");
  EXPECT_EQ(read_value(2, "key"), "value");
}

TEST_F(MemberLifecycleTest, ReplacedChangeKeepsTheQuorumWithoutItsNewVoter) {
  initial_members_ = {0};
  start_nodes({0, 1});
  write_value(0, "key", "first");
  get_service(1).set_members(get_addresses({0, 1, 2}), {"fence", kAbsentRevision});
  wait_for_description({1}, "voter");
  get_service(1).set_members(get_addresses({0, 2, 3}), {"fence", kAbsentRevision});
  wait_for_description({1}, "not a member");
  write_value(0, "key", "second");
  EXPECT_EQ(read_value(1, "key"), "second");
}

}  // namespace
}  // namespace orbitwarp
