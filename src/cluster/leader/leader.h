#pragma once

#include "cluster/leader/leader_host.h"
#include "cluster/leader/records/node_table.h"
#include "cluster/leader/records/restore_lease_issuer.h"
#include "cluster/leader/replication/orphan_collector.h"
#include "cluster/leader/replication/replicator.h"
#include "cluster/scheduler/scheduler.h"

namespace orbitwarp {

/// The control plane during one node's term as the leader: the queue, the coordinators of all runs
/// and the repair of copies. Thread-safe.
class Leader {
 public:
  /// `revision` is that of kLeaderKey. It does not wait for answers of `unreachable_nodes`.
  Leader(const LeaderHost& host, Revision revision, const NodeNames& unreachable_nodes);
  ~Leader() { stop(); }

  /// Makes all blocked and later operations fail.
  void stop() { store_.end_leadership(); }
  /// Also true once this node has been removed.
  bool has_lost_leadership() const;
  /// See FencedStore::get_oldest_write_time.
  std::optional<SteadyClock::time_point> get_oldest_write_time() const {
    return store_.get_oldest_write_time();
  }
  void refresh_nodes() { node_table_.refresh_nodes(); }
  /// Gives etcd three members once three nodes are up, records the new address of a member, and
  /// replaces a new member that is down or fails to join.
  void add_metadata_members();

  /// Answers a request of leader_requests.h.
  nlohmann::json handle_request(const RequestEnvelope& request);

 private:
  /// Contacts every node, restores the records from their markers, and returns `context_`.
  const LeaderContext& recover_state(const NodeNames& unreachable_nodes);
  nlohmann::json dispatch_request(const RequestEnvelope& request);
  void maintain_history(const std::stop_token& stop_token);
  /// A run that was submitted after a later recovery takes precedence.
  std::optional<RunRecord> find_record_by_key(const std::string& idempotency_key,
                                              std::uint64_t deleted_run_count) const;
  std::uint64_t count_deleted_runs(const CountDeletedRunsRequest& request);
  std::string submit_run(const SubmitRunRequest& request, ByteView input_bundle);
  /// Returns the record of `id`, which is that of a concurrent submission if that was first.
  RunRecord create_run(const std::string& id, const SubmitRunRequest& request,
                       ByteView input_bundle);
  /// Counts the run toward `max_unfinished_runs` until the result is destroyed. Throws Error if the
  /// queue is full.
  std::shared_ptr<const std::string> reserve_queue_slot(const std::string& run_id);
  bool is_submission_pending(const std::string& run_id);
  std::vector<RunStatus> list_statuses(const RunStatusRequest& request);
  std::vector<RunStatus> list_status_page(const RunStatusRequest& request);
  SavedOutput locate_output(const LocateOutputRequest& request);
  bool cancel_run(const CancelRunRequest& request);
  std::optional<RunProfile> find_profile(const RunProfileRequest& request);
  CollectLogsRequest::Response collect_logs(const CollectLogsRequest& request);
  nlohmann::json describe_cluster() const;
  std::optional<Endpoint> find_node(const FindNodeRequest& request);
  /// Whether the status of every run shows what the removal of a node has cost it.
  bool are_losses_recorded() const;
  bool set_membership(const SetMembershipRequest& request);
  /// Returns false until the node is no longer a member of etcd.
  bool remove_metadata_member(const std::string& name);
  /// The caller holds `members_mutex_`.
  void update_join_times(const MetadataStatus& metadata);
  /// One or three of the nodes that are up and not leaving: the current members first, then those
  /// that accept work, and last those that failed to join. The caller holds `members_mutex_`.
  std::vector<MemberAddress> select_metadata_members(const MetadataStatus& metadata) const;

  const LeaderHost& host_;
  NodeDirectory nodes_;
  FencedStore store_;
  /// The Lineage::id of each `cluster recover`, the last first, and then 0. A new run's id depends
  /// on the first, since the nodes that a recovery excluded may have another run with the same key.
  const std::vector<std::uint64_t> recovery_ids_;
  NodeTable node_table_{store_, nodes_};
  LinkMonitor links_;
  RunHistory history_;
  RunTable runs_;
  const LeaderContext context_;
  std::atomic<std::uint64_t> next_submission_index_ = 0;
  std::mutex submission_mutex_;
  /// The results of reserve_queue_slot.
  std::vector<std::weak_ptr<const std::string>> pending_run_ids_;
  std::mutex members_mutex_;
  /// The draining nodes whose removal has been requested.
  NodeNames leaving_names_;
  /// When each node was selected that has not become a voter since.
  std::map<std::string, SteadyClock::time_point> join_start_times_;
  Scheduler scheduler_;
  Replicator replicator_;
  OrphanCollector orphan_collector_{context_,
                                    std::bind_front(&Leader::is_submission_pending, this)};
  RestoreLeaseIssuer lease_issuer_{context_, store_, host_.metadata};
  PeriodicThread history_thread_;
};

}  // namespace orbitwarp
