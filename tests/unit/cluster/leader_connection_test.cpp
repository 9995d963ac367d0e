#include "cluster/client/leader_connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <future>

#include "base/temporary_directory.h"

namespace orbitwarp {
namespace {

/// Two nodes, whose connections the test serves.
class LeaderConnectionTest : public testing::Test {
 protected:
  LeaderConnectionTest() {
    for (const char* name : {"first", "second"}) {
      listeners_.push_back(create_listener({kLoopbackAddress}));
      cluster_.add_node(name, kLoopbackAddress, get_listener_port(listeners_.back()));
    }
    create_cluster(cluster_);
    context_ = create_tls_context(cluster_.get_credentials_directory());
  }

  auto start_query() {
    return std::async(std::launch::async,
                      [this] { return LeaderConnection(cluster_.path).query_statuses({"run"}); });
  }

  /// Answers the probe of the next client with `probe_error`, if given. Otherwise it also reads the
  /// request that follows.
  TlsConnection accept_request(std::size_t index, const char* probe_error = nullptr) {
    TlsConnection connection;
    retry_while_unavailable([&] {
      const int listener = listeners_[index].get();
      // Shorter than the client's timeout for one request.
      if (!wait_until_readable(listener, kRequestTimeout)) throw Error("no client connected");
      connection = TlsConnection(context_, FileDescriptor(accept(listener, nullptr, nullptr)),
                                 kRequestTimeout);
      receive_request(connection);
      if (probe_error != nullptr) return send_error(connection, Error("{}", probe_error));
      send_response(connection, NodeReport());
      receive_request(connection);
    });
    return connection;
  }

 private:
  const TemporaryDirectory directory_;
  ClusterFile cluster_{.path = directory_.get_path() / kClusterFileName};
  std::vector<FileDescriptor> listeners_;
  TlsContext context_;
};

TEST_F(LeaderConnectionTest, NodeThatRefusesTheProbeIsSkipped) {
  auto statuses = start_query();
  accept_request(0, "cannot get free space");
  TlsConnection healthy = accept_request(1);
  send_response(healthy, std::vector{RunStatus{.state = RunState::kHalted}});
  EXPECT_EQ(statuses.get().at(0).state, RunState::kHalted);
}

TEST_F(LeaderConnectionTest, StatusQueryDoesNotWaitForANodeThatIsCutOff) {
  auto cut_off = std::async(std::launch::async, [this] { return accept_request(0); });
  auto statuses = start_query();
  TlsConnection healthy = accept_request(1);
  cut_off.wait();
  send_response(healthy, std::vector{RunStatus{.state = RunState::kHalted}});
  ASSERT_EQ(statuses.wait_for(kRequestTimeout), std::future_status::ready);
  EXPECT_EQ(statuses.get().at(0).state, RunState::kHalted);
}

}  // namespace
}  // namespace orbitwarp
