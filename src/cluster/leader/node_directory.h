#pragma once

#include <future>
#include <thread>

#include "cluster/metadata_keys.h"
#include "cluster/rpc/rpc_client_pool.h"

namespace orbitwarp {

/// Saved data is on this many nodes.
inline constexpr std::size_t kCopyCount = 2;

struct NodeState : NodeRecord {
  /// The latest one, if any.
  std::optional<NodeReport> report;
  /// Why the node is down.
  std::string error = "not yet contacted";
  bool is_contacted = false;
  SteadyClock::time_point last_report_time = SteadyClock::now();

  bool is_up() const { return error.empty(); }
  bool is_lost() const { return !is_up() && has_elapsed(last_report_time, kLossTimeout); }
  bool accepts_work() const { return is_up() && membership == Membership::kActive; }
};

/// The leader's view of the nodes, each polled by a thread of its own. Thread-safe.
class NodeDirectory {
 public:
  explicit NodeDirectory(const TlsContext& tls_context) : clients_(tls_context) {}

  /// Calls to a node fail as soon as it is found to be down.
  RpcClientPool& get_clients() { return clients_; }

  /// Adds or updates a node.
  void register_node(const NodeRecord& record);

  bool is_node_up(const std::string& name) const { return get_node(name).is_up(); }

  /// Also finds a removed node. Throws InputError for an unknown one.
  NodeState get_node(const std::string& name) const;

  /// Sorted by name, without the removed nodes.
  std::vector<NodeState> list_nodes() const;

  /// The nodes that accept work, starting with `name` and its fixed partner. With random partners,
  /// almost any two lost nodes would hold both copies of something.
  std::vector<NodeState> rank_copy_targets(const std::string& name) const;

  /// Calls `store(node)` for `targets` in order, until `count` calls have succeeded. Throws
  /// UnavailableError if the targets run out.
  static void store_copies(const std::vector<NodeState>& targets, std::size_t count,
                           const std::function<void(const NodeState&)>& store);

  template <typename Request>
  typename Request::Response call_node(const Endpoint& node, const Request& request,
                                       Milliseconds timeout = kRequestTimeout,
                                       ByteView attachment = {}) {
    return clients_.get_client(node).call_method(request, timeout, attachment);
  }

  /// Calls all nodes that are up in parallel, and returns the responses of those that answer.
  template <typename Request>
  auto broadcast(const Request& request, Milliseconds timeout = kRequestTimeout) {
    using NodeResponse = std::pair<NodeState, typename Request::Response>;
    std::vector<std::future<NodeResponse>> calls;
    for (const NodeState& node : list_nodes()) {
      if (!node.is_up()) continue;
      calls.push_back(std::async(std::launch::async, [&, node] {
        return NodeResponse(node, call_node(node.endpoint, request, timeout));
      }));
    }
    std::vector<NodeResponse> responses;
    for (std::future<NodeResponse>& call : calls) {
      try {
        responses.push_back(call.get());
      } catch (const Error&) {
        // The node's polling thread reports it.
      }
    }
    return responses;
  }

 private:
  void poll_node(const std::string& name);

  RpcClientPool clients_;
  mutable std::mutex mutex_;
  std::map<std::string, NodeState> nodes_;
  std::vector<std::jthread> polling_threads_;
};

}  // namespace orbitwarp
