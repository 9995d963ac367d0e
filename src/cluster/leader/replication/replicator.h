#pragma once

#include "base/periodic_thread.h"
#include "cluster/leader/leader_context.h"
#include "cluster/leader/replication/run_copies.h"

namespace orbitwarp {

struct ReplicationStatus {
  /// Saved objects with fewer than two copies on active nodes that are up. It is at least 1 while
  /// `is_checking`, so that 0 proves that there are none.
  std::uint64_t under_replicated_count = 0;
  /// Some run, or the history, is still to be checked after a change of the nodes.
  bool is_checking = false;
  /// Those of the counted objects that have no copy on a node that is up, and cannot be recomputed.
  std::uint64_t unrecoverable_count = 0;
  /// A run needs such an object, but its record does not say that it is lost.
  bool has_unrecorded_loss = false;
};

/// Keeps two intact copies of all saved data, and removes the rest. Thread-safe.
///
/// It checks a run when its generation changes, and every run when a node changes and after the
/// next commit. It also scrubs one run after another, at a limited rate. Checks, repairs of inputs
/// and repairs of output have threads of their own, so that a long copy delays neither the
/// detection of a loss nor the repair of what cannot be recomputed.
class Replicator {
 public:
  explicit Replicator(const LeaderContext& leader);

  ReplicationStatus get_status() const;

  /// Checks the run soon, even if it is in the history.
  void request_check(const std::string& run_id);

  /// `change_count` is NodeDirectory::get_change_count before the upload of the new run's inputs.
  void record_submission(const std::string& run_id, std::uint64_t change_count);

 private:
  /// The result of the last check of a run that is resident, or was requested, or has a defect.
  struct Check {
    std::uint64_t change_count = 0;
    std::uint32_t generation = 0;
    std::string manifest_checksum;
    /// The commit that was in progress at the last change of the nodes, if any, is checked. It may
    /// have stored a copy on a node that no longer counts.
    bool covers_next_commit = false;
    std::uint64_t under_replicated_count = 0;
    std::uint64_t unrecoverable_count = 0;
    bool has_unrecorded_loss = false;
    /// A node has not confirmed the removal of objects.
    bool has_garbage = false;
    /// The holders of the run's objects had all their copies and markers.
    bool is_intact = false;
    /// The kinds of its objects that need a repair.
    std::set<ObjectKind> damaged_kinds;
    SteadyClock::time_point time;
    /// Since when an object that can be recomputed has had no copy on any node that is up.
    std::optional<SteadyClock::time_point> loss_time;

    bool has_defect() const {
      return under_replicated_count > 0 || !damaged_kinds.empty() || loss_time;
    }
    bool has_unchecked_commit(const RunRecord& record) const {
      return !covers_next_commit && manifest_checksum != record.manifest.checksum;
    }
  };

  /// Whether no change of the nodes since `check` can have changed its result.
  bool is_current(const std::string& run_id, const Check& check) const;
  void check_due_runs(const std::stop_token& stop_token);
  std::vector<std::string> take_due_runs();
  void check_run(const std::string& run_id, Check& check);
  void record_copies(const RunRecord& record, const RunCopies& copies, Check& check) const;
  /// Whether missing output is being recomputed, or can be.
  bool is_recoverable(const RunRecord& record, const RunCopies& copies) const;
  bool can_recompute(const RunRecord& record, const RunCopies& copies) const;
  void set_recomputation(const RunRecord& record, bool needs_recomputation);
  /// Records that the run is lost, or no longer is. Returns false if the record was right.
  bool update_loss(const RunRecord& record, const RunCopies& copies);
  void repair_runs(ObjectKind kind, const std::stop_token& stop_token);
  void check_archived_runs(const std::stop_token& stop_token);
  /// Repairs the objects of `kind` first.
  void check_archived_run(const RunRecord& record, ObjectKind kind);
  void repair_archived_runs(const std::stop_token& stop_token);
  void scrub_runs(const std::stop_token& stop_token);
  void scrub_run(const std::stop_token& stop_token, const std::string& run_id);
  /// Calls `visit` on `thread_count` threads.
  void for_each_archived_run(const std::stop_token& stop_token, std::size_t thread_count,
                             const std::function<void(const RunRecord&)>& visit,
                             RunPageQuery query = {}) const;

  const LeaderContext& leader_;
  mutable std::mutex mutex_;
  /// By run id.
  std::map<std::string, Check> checks_;
  std::set<std::string> requested_ids_;
  /// By run id: a NodeDirectory::get_change_count at which the run had not started and had two
  /// copies of its inputs. While that is current, all copies of the run go to active nodes.
  std::map<std::string, std::uint64_t> unstarted_change_counts_;
  /// NodeDirectory::get_change_count at the start of a recomputation, by the checksum of the
  /// manifest that it replaces. One that keeps crashing is repeated only after a change of the
  /// nodes.
  std::map<std::string, std::uint64_t> recomputation_change_counts_;
  /// NodeDirectory::get_change_count at the last adoption of markers.
  std::uint64_t adopted_change_count_ = 0;
  /// The runs of the history that have under-replicated objects, and no entry in `checks_`.
  std::map<std::string, Check> archived_checks_;
  /// NodeDirectory::get_change_count before the last complete check of the history's runs.
  std::atomic<std::uint64_t> archive_change_count_ = 0;
  bool has_scrubbed_history_ = false;
  PeriodicThread check_thread_;
  PeriodicThread input_repair_thread_;
  PeriodicThread output_repair_thread_;
  PeriodicThread archive_check_thread_;
  PeriodicThread archive_repair_thread_;
  PeriodicThread scrub_thread_;
};

}  // namespace orbitwarp
