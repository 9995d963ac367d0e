#pragma once

#include "cluster/leader/copy_writer.h"
#include "cluster/leader/node_directory.h"
#include "cluster/leader/replication/manifest_object.h"

namespace orbitwarp {

/// No node that is up has a copy of an object.
class MissingObjectError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

/// Where the objects of one run are, by asking the nodes that may hold some. Locations are never
/// stored, so a node may return with any disk.
class ObjectLocations {
 public:
  /// Omits the nodes that do not answer within `timeout`.
  ObjectLocations(NodeDirectory& nodes, std::string run_id,
                  Milliseconds timeout = kWriteHedgeDelay);

  const std::vector<std::pair<NodeState, RunInventory>>& get_inventories() const {
    return inventories_;
  }

  /// Replaces the inventories by those of all nodes that are up, unless that has been done.
  void ask_all_nodes();

  std::vector<NodeState> find_holders(const ObjectInfo& object) const;
  LocatedObject locate_object(const ObjectInfo& object) const;
  std::vector<LocatedObject> locate_objects(const std::vector<ObjectInfo>& objects) const;

  /// Whether each of `objects` has a known holder.
  bool has_objects(const std::vector<ObjectInfo>& objects) const;
  /// Like has_objects, but calls ask_all_nodes before it returns false.
  bool search_objects(const std::vector<ObjectInfo>& objects);
  /// Throws MissingObjectError unless search_objects succeeds. The error says if the object is one
  /// of `kept_objects`, those of the run's kept checkpoints.
  void require_objects(const std::vector<ObjectInfo>& objects,
                       const std::vector<ObjectInfo>& kept_objects = {});

  /// Throws UnavailableError if no node has an intact copy.
  Manifest download_manifest(const ObjectInfo& manifest);
  /// A manifest object also holds the profile of the run at its commit.
  std::pair<Manifest, std::optional<RunProfile>> download_manifest_and_profile(
      const ObjectInfo& manifest);
  Bytes download_object(const ObjectInfo& object);

 private:
  bool has_object(const ObjectInfo& object) const;

  NodeDirectory& nodes_;
  std::string run_id_;
  std::vector<std::pair<NodeState, RunInventory>> inventories_;
  bool has_asked_all_nodes_ = false;
};

/// Stores `content` on the first two nodes that accept it, starting with `first_node`.
ObjectInfo upload_object(NodeDirectory& nodes, const std::string& first_node,
                         const std::string& run_id, const std::string& name, ByteView content);

/// Sends `request` to the nodes that may hold objects of the run, or for a deletion to all that are
/// up. Returns false if one refuses it or does not answer.
bool request_removal(NodeDirectory& nodes, const RemoveObjectsRequest& request,
                     Milliseconds timeout = kRequestTimeout);

}  // namespace orbitwarp
