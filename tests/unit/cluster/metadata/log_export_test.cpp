// Restores from the logs that etcd cannot replay as they are.
#include "unit/cluster/metadata/test_cluster.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

class LogExportTest : public TestCluster {
 protected:
  /// Unlike a file without permissions, a directory is also unreadable for root.
  fs::path add_unreadable_log_file(int index) {
    const fs::path incarnation = *fs::directory_iterator(get_data_directory(index) / "etcd");
    fs::path path = incarnation / "member/wal/0000000000000001-0000000000000009.wal";
    fs::create_directory(path);
    return path;
  }
};

TEST_F(LogExportTest, LogThatRemovesItsOwnMemberIsRestored) {
  listed_nodes_ = {0, 1, 2};
  start_voters({0, 1, 2});
  write_value(0, "key", "value");
  change_members({0});
  fs::copy(get_data_directory(1) / "etcd", get_path("backup"), fs::copy_options::recursive);
  change_members({1});
  stop_nodes({1});
  fs::remove_all(get_data_directory(1) / "etcd");
  fs::rename(get_path("backup"), get_data_directory(1) / "etcd");
  start_voters({1});
  EXPECT_EQ(read_value(1, "key"), "value");
}

TEST_F(LogExportTest, OneUnreadableLogIsReplaced) {
  start_voters({0, 1, 2});
  write_value(0, "key", "value");
  stop_nodes({0, 1, 2});
  add_unreadable_log_file(2);
  start_voters({0, 1, 2});
  EXPECT_EQ(read_value(2, "key"), "value");
}

TEST_F(LogExportTest, TwoMembersRestartBesideAnInaccessibleDirectory) {
  start_voters({0, 1, 2});
  write_value(0, "key", "value");
  stop_nodes({0, 1, 2});
  const fs::path path = fs::directory_iterator(get_data_directory(2) / "etcd")->path() / "member";
  fs::remove_all(path);
  fs::create_symlink(path, path);
  start_nodes({2});
  start_voters({0, 1});
  EXPECT_EQ(read_value(0, "key"), "value");
}

TEST_F(LogExportTest, TwoUnreadableLogsAreKeptUntilOneIsReadable) {
  start_voters({0, 1, 2});
  stop_nodes({0});
  write_value(1, "key", "value");
  stop_nodes({1, 2});
  const fs::path path = add_unreadable_log_file(1);
  add_unreadable_log_file(2);
  start_nodes({0, 1, 2});
  wait_until("node0 names the other members",
             [&] { return get_description(0).find("data of node1, node2") != std::string::npos; });
  fs::remove(path);
  wait_for_description({0, 1, 2}, "voter");
  EXPECT_EQ(read_value(0, "key"), "value");
}

}  // namespace
}  // namespace orbitwarp
