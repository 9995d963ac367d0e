#include "cluster/leader/replication/object_locations.h"

#include "base/storage/object_file.h"
#include "cluster/leader/copy_writer.h"
#include "cluster/protocol/orphan_requests.h"

namespace orbitwarp {

ObjectLocations::ObjectLocations(NodeDirectory& nodes, std::string run_id, Milliseconds timeout)
    : nodes_(nodes),
      run_id_(std::move(run_id)),
      inventories_(nodes.call_nodes(nodes.list_possible_holders(run_id_),
                                    ListObjectsRequest{run_id_}, timeout)) {}

void ObjectLocations::ask_all_nodes() {
  if (std::exchange(has_asked_all_nodes_, true)) return;
  inventories_ = nodes_.broadcast(ListObjectsRequest{run_id_});
  for (const auto& [node, inventory] : inventories_) {
    if (!inventory.object_sizes.empty()) nodes_.add_holder(node.endpoint, run_id_);
  }
}

std::vector<NodeState> ObjectLocations::find_holders(const ObjectInfo& object) const {
  std::vector<NodeState> holders;
  for (const auto& [node, inventory] : inventories_) {
    if (inventory.has_object(object)) holders.push_back(node);
  }
  return holders;
}

LocatedObject ObjectLocations::locate_object(const ObjectInfo& object) const {
  LocatedObject located{object};
  for (const NodeState& node : find_holders(object)) located.sources.push_back(node.endpoint);
  return located;
}

std::vector<LocatedObject> ObjectLocations::locate_objects(
    const std::vector<ObjectInfo>& objects) const {
  std::vector<LocatedObject> located;
  located.reserve(objects.size());
  for (const ObjectInfo& object : objects) located.push_back(locate_object(object));
  return located;
}

bool ObjectLocations::has_object(const ObjectInfo& object) const {
  return std::ranges::any_of(inventories_,
                             [&](const auto& entry) { return entry.second.has_object(object); });
}

bool ObjectLocations::has_objects(const std::vector<ObjectInfo>& objects) const {
  return std::ranges::all_of(objects, std::bind_front(&ObjectLocations::has_object, this));
}

bool ObjectLocations::search_objects(const std::vector<ObjectInfo>& objects) {
  if (has_objects(objects)) return true;
  ask_all_nodes();
  return has_objects(objects);
}

void ObjectLocations::require_objects(const std::vector<ObjectInfo>& objects,
                                      const std::vector<ObjectInfo>& kept_objects) {
  if (search_objects(objects)) return;
  const auto missing =
      std::ranges::find_if_not(objects, std::bind_front(&ObjectLocations::has_object, this));
  throw MissingObjectError("cannot read object {} of run {}: {}{}", missing->name, run_id_,
                           kNoCopyReason,
                           std::ranges::count(kept_objects, *missing) > 0
                               ? "; it belongs to a kept checkpoint, which is unusable until a "
                                 "copy returns or the run is recomputed"
                               : "");
}

Manifest ObjectLocations::download_manifest(const ObjectInfo& manifest) {
  return download_manifest_and_profile(manifest).first;
}

std::pair<Manifest, std::optional<RunProfile>> ObjectLocations::download_manifest_and_profile(
    const ObjectInfo& manifest) {
  const ManifestObject object(download_object(manifest));
  return {object.load_manifest(std::bind_front(&ObjectLocations::download_object, this)),
          object.get_profile()};
}

Bytes ObjectLocations::download_object(const ObjectInfo& object) {
  require_objects({object});
  return nodes_.get_transport().download_object(run_id_, locate_object(object));
}

ObjectInfo upload_object(NodeDirectory& nodes, const std::string& first_node,
                         const std::string& run_id, const std::string& name, ByteView content) {
  ObjectInfo object{name, content.size(), compute_checksum(content)};
  store_copies(nodes, nodes.rank_copy_targets(first_node), kCopyCount,
               kWriteHedgeDelay + get_max_copy_duration(content.size()),
               [&nodes, request = StoreObjectRequest{run_id, object},
                bytes = std::make_shared<const Bytes>(content)](const NodeRecord& node) {
                 nodes.call_node(node.endpoint, request, kTransferTimeout, *bytes);
               });
  return object;
}

bool request_removal(NodeDirectory& nodes, const RemoveObjectsRequest& request,
                     Milliseconds timeout) {
  const bool removes_only_output =
      request.names && std::ranges::none_of(*request.names, is_input_name);
  const std::vector<NodeState> targets =
      request.names ? nodes.list_possible_holders(request.run_id, removes_only_output)
                    : nodes.list_up_nodes();
  return nodes.call_nodes(targets, request, timeout).size() == targets.size();
}

}  // namespace orbitwarp
