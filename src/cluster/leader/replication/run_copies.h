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
  std::uint64_t count_missing_objects() const {
    return std::ranges::count_if(
        objects_, [&](const ObjectInfo& object) { return !locations_.has_objects({object}); });
  }
  bool has_inputs() const;
  bool has_markers() const;
  /// The name of an object without a copy that a fetch or the next generation needs.
  std::optional<std::string> find_missing_object() const;
  /// Otherwise a node that is down may hold further copies.
  bool have_all_nodes_answered() const {
    return locations_.get_inventories().size() >= node_states_.size();
  }
  /// The objects with fewer than two copies on active nodes, apart from those that a lost run
  /// lacks.
  std::uint64_t count_under_replicated_objects() const;
  bool needs_repair(ObjectKind kind) const;

  /// Makes the missing copies. Throws UnavailableError if one fails.
  void repair_objects(ObjectKind kind);
  /// Sends the record to each node that holds an object, so that it survives as long as the data.
  void post_markers();
  /// Returns false if a node has not confirmed the removal.
  bool remove_garbage();

 private:
  /// Returns false, and adds only the segment lists, if one of those is missing.
  bool add_listed_objects();
  /// Adds the files that the nodes have beyond `objects_` to `replicated_objects_`.
  void add_unlisted_objects();
  /// For an unlisted object, selects one holder and takes the checksum of its copy.
  LocatedObject locate_source(const ObjectInfo& object) const;
  /// Returns nothing if a node has a newer marker than `record_`.
  std::optional<std::set<std::string>> find_garbage() const;
  /// The nodes that accept work, but would refuse a copy of `object` for lack of space.
  std::size_t count_full_nodes(const ObjectInfo& object) const;
  bool is_input(const ObjectInfo& object) const;
  std::size_t count_missing_copies(ObjectKind kind, const ObjectInfo& object) const;

  NodeDirectory& nodes_;
  const RunRecord record_;
  const std::vector<NodeState> node_states_;
  const std::size_t active_node_count_;
  ObjectLocations locations_;
  std::vector<ObjectInfo> objects_;
  /// `objects_`, and all other files of a lost run without a manifest. Those have no checksum.
  std::vector<ObjectInfo> replicated_objects_;
  std::vector<ObjectInfo> checkpoints_;
  /// The objects that only replays and branches read. A run without them is not lost.
  std::set<std::string> kept_names_;
};

}  // namespace orbitwarp
