#include "cluster/metadata/client/etcd_gateway.h"
#include "cluster/metadata/member/ballast_file.h"
#include "unit/cluster/metadata/test_cluster.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

using EtcdQuotaTest = TestCluster;

TEST_F(EtcdQuotaTest, WritesResumeAfterAnAlarm) {
  initial_members_ = {0};
  start_voters({0});
  // The alarm names a member that no longer exists, as it does after a restore.
  const nlohmann::json alarm = {{"action", "ACTIVATE"}, {"memberID", "7"}, {"alarm", "NOSPACE"}};
  EtcdGateway gateway(get_credentials_directory());
  const auto count_alarms = [&](const nlohmann::json& request) {
    const EtcdReply reply =
        gateway.post_request(get_address(0), "maintenance/alarm", request, std::chrono::minutes(1));
    EXPECT_TRUE(reply.is_ok()) << reply.error_message;
    return reply.body.value("alarms", nlohmann::json()).size();
  };
  ASSERT_EQ(count_alarms(alarm), 1);

  wait_until("the alarm is disarmed", [&] { return count_alarms({{"action", "GET"}}) == 0; });
  write_value(0, "key", "value");
  EXPECT_EQ(read_value(0, "key"), "value");
}

TEST_F(EtcdQuotaTest, ClusterRestartsDuringAnAlarm) {
  initial_members_ = {0};
  start_voters({0});
  write_value(0, "key", "value");
  const nlohmann::json alarm = {{"action", "ACTIVATE"}, {"memberID", "7"}, {"alarm", "NOSPACE"}};
  ASSERT_TRUE(EtcdGateway(get_credentials_directory())
                  .post_request(get_address(0), "maintenance/alarm", alarm, std::chrono::minutes(1))
                  .is_ok());
  stop_nodes({0});
  start_voters({0});
  EXPECT_EQ(read_value(0, "key"), "value");
  write_value(0, "key", "later value");
}

TEST(BallastFileTest, SizeFollowsTheWrittenDataOfEtcd) {
  constexpr std::size_t kMebibyte = 1 << 20;
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "ballast";
  const fs::path etcd_directory = directory.get_path() / "etcd";
  const auto wait_for_size = [&](std::size_t size_bytes) {
    std::error_code ignored;
    wait_until("the ballast has its size", [&] { return file_size(path, ignored) == size_bytes; });
  };
  fs::create_directory(etcd_directory);
  BallastFile ballast(path, etcd_directory);
  wait_for_size(4 * kMebibyte);

  write_file_durably(etcd_directory / "db", Bytes(kMebibyte, 'x'));
  write_file_durably(etcd_directory / "0.wal", Bytes(2 * kMebibyte, 'x'));
  wait_for_size(10 * kMebibyte);
  ballast.release_space();
  EXPECT_FALSE(exists(path));
  ballast.resume_allocation();
  wait_for_size(10 * kMebibyte);
}

}  // namespace
}  // namespace orbitwarp
