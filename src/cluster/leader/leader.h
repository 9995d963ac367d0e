#pragma once

#include "cluster/leader/leader_host.h"
#include "cluster/leader/membership_manager.h"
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
  void add_metadata_members() { membership_.add_metadata_members(); }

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
  Scheduler scheduler_;
  Replicator replicator_;
  MembershipManager membership_{context_,       store_,     node_table_,
                                host_.metadata, scheduler_, replicator_};
  OrphanCollector orphan_collector_{context_,
                                    std::bind_front(&Leader::is_submission_pending, this)};
  RestoreLeaseIssuer lease_issuer_{context_, store_, host_.metadata};
  PeriodicThread history_thread_;
};

}  // namespace orbitwarp
