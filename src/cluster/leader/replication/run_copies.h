#pragma once

#include "cluster/leader/replication/object_locations.h"

namespace orbitwarp {

/// The copies of one run's saved objects, as they were when this was constructed.
class RunCopies {
 public:
  /// `record` is not that of a deleted run. Throws UnavailableError if a holder of the manifest
  /// fails.
  RunCopies(NodeDirectory& nodes, RunRecord record);

  /// With the inputs and the manifests. Those that a lost manifest lists are unknown.
  const std::vector<ObjectInfo>& get_objects() const { return objects_; }
  /// Whether each object has a copy on a node that is up.
  bool is_complete() const { return locations_.has_objects(objects_); }
  bool has_inputs() const;
  bool has_markers() const;
  /// The objects with fewer than two copies on active nodes.
  std::uint64_t count_under_replicated_objects() const;
  bool needs_repair() const;

  /// Makes the missing copies. Throws UnavailableError if one fails.
  void repair_objects();
  void remove_garbage();

 private:
  bool is_input(const ObjectInfo& object) const;
  std::size_t count_missing_copies(const ObjectInfo& object) const;

  NodeDirectory& nodes_;
  const RunRecord record_;
  const std::size_t active_node_count_;
  ObjectLocations locations_;
  std::vector<ObjectInfo> objects_;
};

}  // namespace orbitwarp
