#pragma once

#include <memory>

#include "cluster/leader/leader.h"

namespace orbitwarp {

/// One node's part in choosing the leader, and its route to whichever node leads. Thread-safe.
class Election {
 public:
  Election(LeaderHost host, RpcClientPool& clients) : host_(std::move(host)), clients_(clients) {}

  /// Registers the node, and then leads whenever no other node does.
  [[noreturn]] void campaign();

  /// Answers a request of leader_requests.h, here or through the leader.
  nlohmann::json route_request(const RequestEnvelope& request);

 private:
  /// Records this node and its current address. Returns false if that has to be repeated.
  bool register_node();
  /// Leads until the lease ends, if kLeaderKey still has `expected_revision`.
  void serve_term(Revision expected_revision);
  void keep_lease(const std::stop_token& stop_token, LeaseId lease);
  RunStatus get_status_without_leader(const std::string& run_id, const NodeRecord& leader);

  const LeaderHost host_;
  /// The value of kLeaderKey while this node leads.
  const Bytes own_record_ = encode_json(NodeRecord{host_.self.name, get_endpoint(host_.self)});
  RpcClientPool& clients_;
  std::atomic<std::shared_ptr<Leader>> leader_;
  /// The last value of kLeaderKey. It may be outdated, since a leader confirms its term before it
  /// answers.
  std::atomic<std::shared_ptr<const NodeRecord>> known_leader_;
  std::atomic<bool> holds_lease_ = false;
};

}  // namespace orbitwarp
