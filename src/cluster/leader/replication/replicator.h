#pragma once

#include "cluster/leader/leader_context.h"
#include "cluster/leader/periodic_thread.h"
#include "cluster/leader/replication/run_copies.h"

namespace orbitwarp {

/// Keeps two intact copies of all saved data, and removes the rest. Thread-safe.
///
/// It checks a run when its generation changes, and every run when a node changes. It also scrubs
/// one run after another, at a limited rate. Checks of the resident runs have a thread of their
/// own, so that neither a long repair nor a long history delays the detection of a loss.
class Replicator {
 public:
  explicit Replicator(const LeaderContext& leader);

  /// Saved objects with fewer than two copies on active nodes that are up. A run that is still to
  /// be checked after a change of the nodes counts as at least one, and so does the history.
  std::uint64_t count_under_replicated_objects() const;

  /// Checks the run soon, even if it is in the history.
  void request_check(const std::string& run_id);

 private:
  /// The result of the last check of a run that is resident, or was requested, or has a defect.
  struct Check {
    std::uint64_t change_count = 0;
    std::uint32_t generation = 0;
    std::uint64_t under_replicated_count = 0;
    bool needs_repair = false;
    SteadyClock::time_point time;
    /// Since when an object that can be recomputed has had no copy on any node that is up.
    std::optional<SteadyClock::time_point> loss_time;
  };

  void check_due_runs(const std::stop_token& stop_token);
  std::vector<std::string> take_due_runs();
  void check_run(const std::string& run_id, Check& check);
  bool can_recompute(const RunRecord& record, const RunCopies& copies) const;
  void set_recomputation(const RunRecord& record, bool needs_recomputation);
  void repair_runs(const std::stop_token& stop_token);
  void check_archived_runs(const std::stop_token& stop_token);
  /// Returns its count of under-replicated objects.
  std::uint64_t check_archived_run(const RunRecord& record);
  void scrub_runs(const std::stop_token& stop_token);
  void scrub_run(const std::stop_token& stop_token, const std::string& run_id);
  void for_each_archived_run(const std::stop_token& stop_token,
                             const std::function<void(const RunRecord&)>& visit) const;

  const LeaderContext& leader_;
  mutable std::mutex mutex_;
  /// By run id.
  std::map<std::string, Check> checks_;
  std::set<std::string> requested_ids_;
  /// The checksums of the manifests of failed runs whose output was recomputed. Repeating a
  /// recomputation that has failed itself would never end.
  std::set<std::string> recomputed_checksums_;
  /// NodeDirectory::get_change_count at the last adoption of markers.
  std::uint64_t adopted_change_count_ = 0;
  /// The sum over the runs of the history.
  Check history_check_;
  PeriodicThread check_thread_;
  PeriodicThread repair_thread_;
  PeriodicThread history_thread_;
  PeriodicThread scrub_thread_;
};

}  // namespace orbitwarp
