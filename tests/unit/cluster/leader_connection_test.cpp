#include "cluster/client/leader_connection.h"

#include <gtest/gtest.h>

#include <deque>
#include <future>

#include "base/temporary_directory.h"
#include "base/tls/tls_acceptor.h"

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
    for (std::size_t index = 0; index < listeners_.size(); ++index)
      threads_.emplace_back(std::bind_front(&LeaderConnectionTest::accept_clients, this, index));
  }

  auto start_query() {
    return std::async(std::launch::async,
                      [this] { return LeaderConnection(cluster_.path).query_statuses({"run"}); });
  }

  auto start_upload(std::size_t size_bytes) {
    return std::async(std::launch::async, [this, size_bytes] {
      return LeaderConnection(cluster_.path)
          .call_leader(SubmitRunRequest(), Bytes(size_bytes, 'x'));
    });
  }

  /// Answers the probe of the next client with `probe_error`, if given. Otherwise it also reads the
  /// request that follows.
  TlsConnection accept_request(std::size_t index, const char* probe_error = nullptr) {
    TlsConnection connection;
    retry_while_unavailable([&] {
      connection = take_connection(index);
      receive_request(connection);
      if (probe_error != nullptr) return send_error(connection, Error("{}", probe_error));
      send_response(connection, NodeReport());
      receive_request(connection);
    });
    return connection;
  }

 private:
  void accept_clients(std::size_t index, const std::stop_token& stop_token) {
    accept_tls_clients(context_.get(), listeners_[index].get(), {}, stop_token,
                       [&](AuthenticatedClient client) {
                         const std::scoped_lock lock(mutex_);
                         connections_[index].emplace_back(std::move(client), kRequestTimeout);
                         client_connected_.notify_all();
                       });
  }

  TlsConnection take_connection(std::size_t index) {
    std::deque<TlsConnection>& connections = connections_[index];
    std::unique_lock lock(mutex_);
    // Shorter than the client's timeout for one request.
    if (!client_connected_.wait_for(lock, kRequestTimeout, [&] { return !connections.empty(); }))
      throw Error("no client connected");
    TlsConnection connection = std::move(connections.front());
    connections.pop_front();
    return connection;
  }

  const TemporaryDirectory directory_;
  ClusterFile cluster_{.path = directory_.get_path() / kClusterFileName};
  std::vector<FileDescriptor> listeners_;
  TlsContext context_;
  std::mutex mutex_;
  ConditionVariable client_connected_;
  std::array<std::deque<TlsConnection>, 2> connections_;
  std::deque<Thread> threads_;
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

TEST_F(LeaderConnectionTest, LargeUploadLeavesANodeThatFallsSilent) {
  auto id = start_upload(16 << 20);
  const TlsConnection silent = accept_request(0);
  // The timeout of the client's probe.
  std::this_thread::sleep_for(2 * kRequestTimeout);
  TlsConnection second = accept_request(1);
  send_response(second, "run");
  EXPECT_EQ(id.get(), "run");
}

}  // namespace
}  // namespace orbitwarp
