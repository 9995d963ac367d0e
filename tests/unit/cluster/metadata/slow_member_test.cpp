// A member that is short of CPU time is slow to answer every request, also a repeated one.
#include <httplib.h>

#include "base/tls/credential_files.h"
#include "cluster/metadata/client/etcd_failover.h"
#include "unit/cluster/metadata/test_cluster.h"

namespace orbitwarp {
namespace {

using SlowMemberTest = TestCluster;

TEST_F(SlowMemberTest, AnswerAfterTheHedgeDelayCounts) {
  MemberAddress member = get_address(0);
  const std::filesystem::path tls_directory = get_path("tls");
  issue_host_certificate(get_credentials_directory(), member.host, tls_directory);
  httplib::SSLServer server((tls_directory / kCertificateFileName).c_str(),
                            (tls_directory / kPrivateKeyFileName).c_str());
  std::atomic<int> request_count = 0;
  server.Post("/v3/kv/range", [&](const httplib::Request&, httplib::Response& response) {
    ++request_count;
    std::this_thread::sleep_for(std::chrono::seconds(2));
    response.set_content(R"({"header":{}})", "application/json");
  });
  member.etcd_client_port = server.bind_to_any_port(member.host);
  const std::jthread server_thread([&] { server.listen_after_bind(); });
  wait_until("the server runs", [&] { return server.is_running(); });
  {
    EtcdGateway gateway(get_credentials_directory());
    const EtcdReply reply =
        EtcdFailover(gateway).post_request({member}, "kv/range", {}, /*is_idempotent=*/true).reply;
    EXPECT_TRUE(reply.is_ok()) << reply.error_message;
  }
  server.stop();
  // A member that has not yet answered gets no second attempt beside the first.
  EXPECT_EQ(request_count, 1);
}

}  // namespace
}  // namespace orbitwarp
