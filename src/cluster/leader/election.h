#pragma once

#include <memory>

#include "base/periodic_thread.h"
#include "cluster/leader/leader_host.h"

namespace orbitwarp {

class Leader;

/// One node's part in choosing the leader, and its route to whichever node leads. It registers the
/// node, and then leads whenever no other node does. Thread-safe.
///
/// A term ends with its lease, or sooner if another node cannot reach the leader and the leader
/// does not delete that node's *challenge* from etcd. A leader that most nodes cannot reach
/// resigns. One that reaches no other node with large packets, or whose writes stay unconfirmed
/// while etcd answers its reads, *offers* its term, by a challenge of its own, to any node that
/// reaches another. None of this affects safety, which rests on revisions.
class Election {
 public:
  explicit Election(LeaderHost host);

  /// Answers a request of leader_requests.h, here or through the leader.
  nlohmann::json route_request(const RequestEnvelope& request);

 private:
  /// Records this node and its current address. Returns false if that has to be repeated.
  bool register_node();
  /// Throws Error if another process with this node's name answers at `endpoint`.
  void check_previous_endpoint(const Endpoint& endpoint);
  LeaderHost create_leader_host() const;
  void campaign(const std::stop_token& stop_token);
  void challenge_leader(const std::stop_token& stop_token, const std::string& leader_name,
                        Revision leader_revision);
  void accept_offer(const std::stop_token& stop_token, const MetadataEntry& leader);
  /// Takes kChallengeTimeout.
  NodeNames find_unreachable_nodes(const std::stop_token& stop_token);
  /// Also ends the requests that were forwarded to another leader, so that their clients retry.
  void set_known_leader(const std::shared_ptr<const NodeRecord>& leader);
  /// Returns the entry of kLeaderKey. Also updates `is_term_offered_`.
  std::optional<MetadataEntry> refresh_known_leader();
  /// Leads until the term ends, if `conditions` hold, of which the first is that on kLeaderKey. It
  /// does not wait for `unreachable_nodes`.
  void serve_term(const std::stop_token& stop_token, std::vector<Transaction::Condition> conditions,
                  const NodeNames& unreachable_nodes = {});
  /// Returns the new revision of kLeaderKey, if `election` has been applied.
  std::optional<Revision> commit_election(const Transaction& election);
  void host_leader(const std::stop_token& stop_token, LeaseId lease, Revision revision,
                   const NodeNames& unreachable_nodes);
  void defend_term(const std::stop_token& stop_token, LeaseId lease, Revision revision);
  /// Whether a write has been pending for kMaxWriteDuration, not counting the time before `since`.
  bool has_stalled_write(SteadyClock::time_point since) const;
  /// Ends the term once this node has repeatedly been unreachable.
  void monitor_reachability(const std::stop_token& stop_token);
  /// Whether most nodes that answer, and two at least, get no answer from this one.
  bool is_unreachable();
  /// Probes the other nodes, and resets `isolated_count_` as soon as one answers.
  bool reaches_other_node(NodeTransport& transport, Milliseconds timeout);
  void monitor_isolation(const std::stop_token& stop_token);
  RunStatus get_status_without_leader(const std::string& run_id, const NodeRecord& leader);
  /// The newest marker on the two `nodes` of a cluster. Throws UnavailableError unless it precedes
  /// the commit of `record`, which the leader then cannot have reported.
  RunRecord read_previous_commit(const RunRecord& record, const std::vector<NodeRecord>& nodes);

  const LeaderHost host_;
  MetadataStore& store_ = host_.metadata.get_store();
  /// The value of kLeaderKey while this node leads.
  const Bytes own_record_ = encode_json(NodeRecord{host_.self.name, get_endpoint(host_.self)});
  const std::unique_ptr<NodeTransport> transport_ = host_.create_transport();
  /// Of the last election that this node won.
  LeaderTerm term_;
  /// `host_`, with transports that send `term_`.
  const LeaderHost leader_host_ = create_leader_host();
  /// The revision of kLeaderKey at the last registration. A restore of etcd can lose the node's
  /// record, and always changes that revision.
  Revision registered_revision_ = kAbsentRevision;
  /// Another process has had this name. It may only be paused when it no longer answers.
  bool has_name_conflict_ = false;
  std::atomic<std::shared_ptr<Leader>> leader_;
  /// The last value of kLeaderKey. It may be outdated, since a leader confirms its term before it
  /// answers.
  std::atomic<std::shared_ptr<const NodeRecord>> known_leader_;
  std::atomic<bool> holds_term_ = false;
  std::atomic<bool> is_challenged_ = false;
  /// The consecutive rounds of probes in this term that no other node has answered.
  std::atomic<int> isolated_count_ = 0;
  /// By `known_leader_`.
  bool is_term_offered_ = false;
  /// After a resignation, this node lets the others win until then.
  std::atomic<SteadyClock::time_point> next_candidacy_time_{};
  PeriodicThread thread_;
};

}  // namespace orbitwarp
