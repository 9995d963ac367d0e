#pragma once

#include <thread>

#include "cluster/leader/leader_context.h"
#include "cluster/leader/object_locations.h"

namespace orbitwarp {

/// Keeps two intact copies of all saved data, and removes the rest. Thread-safe.
///
/// It checks a run when its generation changes, and every run when a node changes. In between it
/// scrubs one run after another, at a limited rate.
class Replicator {
 public:
  explicit Replicator(const LeaderContext& leader);

  /// Saved objects with fewer than two copies on active nodes that are up. A run that is still to
  /// be checked after a change of the nodes counts as at least one.
  std::uint64_t count_under_replicated_objects() const;

 private:
  struct Check {
    std::uint64_t node_fingerprint = 0;
    std::uint32_t generation = 0;
    std::uint64_t under_replicated_count = 0;
    SteadyClock::time_point scrub_time;
    /// Set by a scrub, which itself finds corrupt copies but not missing ones.
    bool is_due = false;
    /// Since when some object has had no copy on any node that is up.
    std::optional<SteadyClock::time_point> loss_time;
    /// The manifest whose output was last recomputed for a failed run. Repeating a recomputation
    /// that has failed itself would never end.
    ObjectInfo recomputed_manifest;
  };

  std::uint64_t get_node_fingerprint() const;
  void check_due_runs();
  void scrub_next_objects();
  /// Lists the objects of the run that was scrubbed longest ago.
  ScrubObjectsRequest start_next_scrub();
  void check_run(const std::string& run_id, Check& check);
  /// Returns the number of copies on active nodes afterwards.
  std::size_t replicate_object(const std::string& run_id, const ObjectLocations& locations,
                               const ObjectInfo& object, std::size_t copy_count) const;
  void handle_lost_output(const RunRecord& record, Check& check) const;
  void remove_garbage(const RunRecord& record, const ObjectLocations& locations,
                      const std::vector<ObjectInfo>& needed_objects) const;

  const LeaderContext& leader_;
  mutable std::mutex mutex_;
  /// By run id. Only the replicator's thread writes it.
  std::map<std::string, Check> checks_;
  /// The objects that the current scrub has yet to check.
  ScrubObjectsRequest pending_scrub_;
  SteadyClock::time_point next_scrub_time_;
  std::jthread thread_;
};

}  // namespace orbitwarp
