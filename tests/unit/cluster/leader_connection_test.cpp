#include "cluster/client/leader_connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <future>

#include "base/temporary_directory.h"

namespace orbitwarp {
namespace {

/// Answers the probe of the next client, and reads the request that follows it.
TlsConnection accept_request(const TlsContext& context, const FileDescriptor& listener) {
  // Shorter than the client's timeout for one request.
  if (!wait_until_readable(listener.get(), kRequestTimeout)) throw Error("no client connected");
  TlsConnection connection(context, FileDescriptor(accept(listener.get(), nullptr, nullptr)),
                           kRequestTimeout);
  receive_request(connection);
  send_response(connection, NodeReport());
  receive_request(connection);
  return connection;
}

TEST(LeaderConnectionTest, StatusQueryDoesNotWaitForANodeThatIsCutOff) {
  const TemporaryDirectory directory;
  ClusterFile cluster{.path = directory.get_path() / kClusterFileName};
  std::vector<FileDescriptor> listeners;
  for (const char* name : {"cut-off", "healthy"}) {
    listeners.push_back(create_listener({kLoopbackAddress}));
    cluster.add_node(name, kLoopbackAddress, get_listener_port(listeners.back()));
  }
  create_cluster(cluster);
  const TlsContext context = create_tls_context(cluster.get_credentials_directory());
  const auto serve_node = [&](std::size_t index) {
    TlsConnection connection;
    retry_while_unavailable([&] { connection = accept_request(context, listeners[index]); });
    return connection;
  };

  auto cut_off = std::async(std::launch::async, serve_node, 0);
  auto statuses = std::async(
      std::launch::async, [&] { return LeaderConnection(cluster.path).query_statuses({"run"}); });
  TlsConnection healthy = serve_node(1);
  cut_off.wait();
  send_response(healthy, std::vector{RunStatus{.state = RunState::kHalted}});
  ASSERT_EQ(statuses.wait_for(kRequestTimeout), std::future_status::ready);
  EXPECT_EQ(statuses.get().at(0).state, RunState::kHalted);
}

}  // namespace
}  // namespace orbitwarp
