#pragma once

#include <atomic>
#include <optional>

#include "cluster/protocol/cluster_file.h"
#include "cluster/protocol/metadata_keys.h"
#include "cluster/rpc/rpc_client_pool.h"

namespace orbitwarp {

/// Repeats `attempt` while it throws UnavailableError, for as long as a failover may take.
void retry_while_unavailable(const std::function<void()>& attempt);

/// Receives the last failure's message every few seconds while a request is being repeated.
using RetryObserver = std::function<void(const std::string&)>;

/// Sends the requests of leader_requests.h through whichever node answers. Thread-safe.
class LeaderConnection {
 public:
  /// See ClusterClient for `is_interrupted`.
  explicit LeaderConnection(const std::filesystem::path& cluster_file,
                            std::function<bool()> is_interrupted = {});

  /// Throws InterruptedError if `is_interrupted` has returned true.
  void check_interruption() const;

  const ClusterFile& get_cluster() const { return cluster_; }
  RpcClientPool& get_clients() { return clients_; }

  template <typename Request>
  typename Request::Response call_leader(const Request& request, ByteView attachment = {},
                                         const RetryObserver& observer = {}) {
    return call_envelope(clients_, wrap_request(request, attachment), 2 * kRequestTimeout, observer)
        .template get<typename Request::Response>();
  }

  /// Asks further nodes while the first has not answered, since a node that is cut off from the
  /// others takes seconds to notice that.
  std::vector<RunStatus> query_statuses(const RunStatusRequest& request);

 private:
  /// Calls the next node after each failure, and whenever `hedge_delay` per pending call passes
  /// without an answer.
  nlohmann::json call_envelope(RpcClientPool& clients, const RequestEnvelope& request,
                               Milliseconds hedge_delay, const RetryObserver& observer = {});

  void poll_interruption(const std::function<bool()>& is_interrupted,
                         const std::stop_token& stop_token);

  const ClusterFile cluster_;
  const TlsContext tls_context_ = create_tls_context(cluster_.get_credentials_directory());
  RpcClientPool clients_{tls_context_};
  /// Separate, because cancelling a redundant query closes all of a pool's connections to its node.
  RpcClientPool status_clients_{tls_context_};
  /// The node that answered last.
  std::atomic<std::size_t> node_index_ = 0;
  std::atomic<bool> is_interrupted_ = false;
  std::optional<Thread> interruption_thread_;
};

}  // namespace orbitwarp
