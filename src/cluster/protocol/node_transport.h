#pragma once

#include "cluster/protocol/object_download.h"

namespace orbitwarp {

/// How the leader and the election reach the nodes. Thread-safe.
class NodeTransport {
 public:
  virtual ~NodeTransport() = default;

  template <typename Request>
  typename Request::Response call_method(const Endpoint& node, const Request& request,
                                         Milliseconds timeout, ByteView attachment = {}) {
    return call_envelope(node, wrap_request(request, attachment), timeout)
        .template get<typename Request::Response>();
  }

  bool is_node_reachable(const std::string& name, const Endpoint& node) {
    try {
      call_method(node, DescribeNodeRequest{name}, kHeartbeatTimeout);
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  /// Probes all `nodes` at once.
  NodeNames find_unreachable_nodes(const NodeEndpoints& nodes) {
    std::mutex mutex;
    NodeNames names;
    run_concurrently(nodes.size(), [&](std::size_t index) {
      const auto& [name, endpoint] = *std::next(nodes.begin(), index);
      if (is_node_reachable(name, endpoint)) return;
      const std::scoped_lock lock(mutex);
      names.insert(name);
    });
    return names;
  }

  std::vector<RunRecord> read_markers(const Endpoint& node) {
    std::vector<RunRecord> markers;
    for (ListMarkersRequest request;; request.previous_id = markers.back().id) {
      const std::vector<RunRecord> page = call_method(node, request, kRequestTimeout);
      markers.insert(markers.end(), page.begin(), page.end());
      if (page.size() < ListMarkersRequest::kMaxCount) return markers;
    }
  }

  /// `timeout` limits each period without progress.
  virtual nlohmann::json call_envelope(const Endpoint& node, RequestEnvelope request,
                                       Milliseconds timeout) = 0;
  /// As download_bytes.
  virtual Bytes download_object(const std::string& run_id, const LocatedObject& located) = 0;
  /// Makes the calls to `node` that are in progress fail.
  virtual void cancel_calls(const Endpoint& node) = 0;
  /// Makes all current and later calls fail.
  virtual void shut_down() = 0;
};

class TlsNodeTransport final : public NodeTransport {
 public:
  explicit TlsNodeTransport(TlsContext context) : clients_(std::move(context)) {}

  nlohmann::json call_envelope(const Endpoint& node, RequestEnvelope request,
                               Milliseconds timeout) override {
    return clients_.get_client(node).call_envelope(std::move(request), timeout);
  }
  Bytes download_object(const std::string& run_id, const LocatedObject& located) override {
    return download_bytes(clients_, run_id, located);
  }
  void cancel_calls(const Endpoint& node) override { clients_.cancel_calls(node); }
  void shut_down() override { clients_.shut_down(); }

 private:
  RpcClientPool clients_;
};

}  // namespace orbitwarp
