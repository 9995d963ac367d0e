// The requests that a node refuses because they would destroy or misreport what it stores.
#include <gtest/gtest.h>
#include <linux/capability.h>
#include <sys/syscall.h>

#include <thread>

#include "base/temporary_directory.h"
#include "cluster/node/node_store.h"

namespace orbitwarp {
namespace {

class NodeRefusalTest : public testing::Test {
 protected:
  NodeRefusalTest() { store_.store_object({"run", {"object"}}, "first"); }

  const TemporaryDirectory directory_;
  NodeStore store_{directory_.get_path(), "node"};
  const std::filesystem::path path_ = store_.get_run_directory("run") / "objects/object";
  const RunRecord record_{.id = "run",
                          .sequence = 5,
                          .input_bundle = {"object"},
                          .initial_manifest = {"object"},
                          .committed_ns = 2,
                          .manifest = {"object"},
                          .end_state = RunState::kCancelled};
};

TEST_F(NodeRefusalTest, ObjectIsNotReplacedByOtherContent) {
  EXPECT_NO_THROW(store_.store_object({"run", {"object"}}, "first"));
  EXPECT_THROW(store_.store_object({"run", {"object"}}, "other"), Error);
  EXPECT_EQ(read_file(path_), "first");
}

TEST_F(NodeRefusalTest, RemovalFromAnOlderRecordIsRefused) {
  const std::vector<std::string> names = {"object"};
  const RemoveObjectsRequest outdated{"run", {.committed_ns = 1, .sequence = 9}, names};
  store_.get_markers().store_marker(record_);
  EXPECT_THROW(store_.remove_objects(outdated), Error);
  store_.store_history({0, 1, {record_}});
  EXPECT_THROW(store_.remove_objects(outdated), Error);
  EXPECT_THROW(store_.remove_objects({"run", get_record_version(record_)}), Error);
  EXPECT_TRUE(exists(path_));
  store_.remove_objects({"run", get_record_version(record_), names});
  EXPECT_FALSE(exists(path_));
}

TEST_F(NodeRefusalTest, OrphanStaysIfItHasChangedSinceItsListing) {
  const auto upload_inputs = [&](const std::string& id) {
    store_.store_object({id, {kInputBundleName}}, "inputs");
  };
  const std::set<std::string> ids = {"marked", "orphan", "started", "uploaded"};
  std::ranges::for_each(ids, upload_inputs);
  const OrphanListing listing = store_.list_orphans();
  EXPECT_EQ(listing.run_ids, ids);

  store_.store_marker({.id = "marked", .sequence = 1});
  store_.store_object({"started", {"00000001-g1.manifest"}}, "manifest");
  upload_inputs("uploaded");
  store_.remove_orphans({listing});
  // A delayed copy of the request arrives after the next listing.
  EXPECT_EQ(store_.list_orphans().run_ids, std::set<std::string>{"uploaded"});
  store_.remove_orphans({listing});
  for (const std::string& id : ids) EXPECT_EQ(exists(store_.get_run_directory(id)), id != "orphan");
}

TEST_F(NodeRefusalTest, MarkerWithoutTheStoredEndStateIsRefused) {
  store_.get_markers().store_marker(record_);
  RunRecord restarted = record_;
  restarted.end_state.reset();
  ++restarted.sequence;
  EXPECT_THROW(store_.get_markers().store_marker(restarted), Error);
}

TEST_F(NodeRefusalTest, BatchWithAUsedNumberAndOtherRecordsIsStored) {
  store_.store_history({0, 1, {record_}});
  EXPECT_NO_THROW(store_.store_history({0, 1, {record_}}));
  RunRecord other = record_;
  other.id = "other";
  store_.get_markers().store_marker(other);
  store_.store_history({0, 1, {other}});
  EXPECT_EQ(store_.get_history().query_records({1, {record_.id, other.id}}).size(), 2U);
  EXPECT_TRUE(store_.get_markers().find_marker(other.id).has_value());
}

TEST_F(NodeRefusalTest, FileThatCannotBeRemovedDoesNotStopTheHistory) {
  const std::filesystem::path directory = store_.get_run_directory("run") / "copy";
  create_directories(directory / "child");
  permissions(directory, std::filesystem::perms::none);
  RunRecord deleted = record_;
  deleted.is_deleted = true;
  std::jthread([&] {
    // Root ignores permissions. The system call drops the capabilities of this thread alone.
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
    ASSERT_EQ(syscall(SYS_capset, &header, capabilities.data()), 0);
    EXPECT_NO_THROW(store_.store_history({0, 1, {deleted}}));
  }).join();
  permissions(directory, std::filesystem::perms::owner_all);
  EXPECT_FALSE(exists(path_));
  EXPECT_EQ(store_.get_history().query_records({1, {record_.id}}).size(), 1U);
}

}  // namespace
}  // namespace orbitwarp
