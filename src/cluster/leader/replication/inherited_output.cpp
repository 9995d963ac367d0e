#include "cluster/leader/replication/inherited_output.h"

#include "base/failpoint.h"
#include "base/hash.h"
#include "cluster/leader/execution/segment_committer.h"
#include "cluster/leader/replication/object_locations.h"
#include "cluster/protocol/link_objects_request.h"
#include "run/branching/inheritance.h"

namespace orbitwarp {
namespace {

/// A name is unique among all runs, and its generation decides when the object is garbage. A
/// repeated submission gives the same name.
std::string derive_name(const std::string& run_id, const std::string& source_name) {
  return fmt::format("{:.8}{}{:016x}{}", source_name, kInheritedGeneration,
                     hash_bytes(run_id + source_name), source_name.substr(source_name.rfind('-')));
}

void rename_objects(const std::string& run_id, Manifest& manifest) {
  const auto rename_all = [&](std::vector<ObjectInfo>& objects) {
    for (ObjectInfo& object : objects) object.name = derive_name(run_id, object.name);
  };
  rename_all(manifest.statistics);
  rename_all(manifest.checkpoints);
  for (Segment& segment : manifest.segments) rename_all(segment.traces);
  for (KeptCheckpoint& kept : manifest.kept_checkpoints) {
    rename_all(kept.statistics);
    rename_all(kept.checkpoints);
  }
}

void link_objects(NodeDirectory& nodes, const ObjectLocations& parent_locations,
                  const LinkObjectsRequest& empty_request, const std::vector<ObjectInfo>& objects) {
  const auto& inventories = parent_locations.get_inventories();
  run_concurrently(inventories.size(), [&](std::size_t index) {
    const auto& [node, inventory] = inventories[index];
    LinkObjectsRequest request = empty_request;
    for (const ObjectInfo& object : objects) {
      if (inventory.has_object(object))
        request.names[object.name] = derive_name(request.run_id, object.name);
    }
    if (request.names.empty()) return;
    nodes.add_holder(node.endpoint, request.run_id);
    nodes.call_node(node.endpoint, request, kTransferTimeout);
  });
}

void store_missing_copies(NodeDirectory& nodes, const std::string& run_id,
                          const std::vector<ObjectInfo>& objects) {
  ObjectLocations locations(nodes, run_id, kRequestTimeout);
  locations.require_objects(objects);
  std::map<std::string, std::vector<ObjectInfo>> objects_by_holder;
  for (const ObjectInfo& object : objects) {
    const std::vector<NodeState> holders = locations.find_holders(object);
    if (std::cmp_less(std::ranges::count_if(holders, &NodeState::accepts_work), kCopyCount))
      objects_by_holder[holders.front().name].push_back(object);
  }
  run_concurrently(objects_by_holder.size(), [&](std::size_t index) {
    const auto& [holder, held_objects] = *std::next(objects_by_holder.begin(), index);
    copy_to_second_node(nodes, run_id, holder, held_objects);
  });
}

void copy_parent_output(const LeaderContext& leader, const RunRecord& parent_record,
                        const SubmittedParent& parent, const Manifest& initial, RunRecord& record) {
  NodeDirectory& nodes = leader.nodes;
  ObjectLocations parent_locations(nodes, parent.run_id, kRequestTimeout);
  const Manifest parent_manifest = parent_locations.download_manifest(parent_record.manifest);
  std::optional<Manifest> manifest =
      inherit_state(initial, parent_manifest, parent.inheritance, parent.epoch_ns);
  if (!manifest) return;
  // The run needs only the checkpoint from which it starts, whose objects are its state.
  std::erase_if(manifest->kept_checkpoints, [&](const KeptCheckpoint& kept) {
    return !parent_locations.search_objects(kept.statistics) ||
           !parent_locations.search_objects(kept.checkpoints);
  });
  parent_locations.require_objects(manifest->list_objects(), parent_manifest.list_kept_objects());
  pause_at_failpoint("before_inheritance");
  link_objects(nodes, parent_locations, {record.id, parent.run_id}, manifest->list_objects());
  crash_at_failpoint("submit_after_links");
  rename_objects(record.id, *manifest);
  const std::vector<ObjectInfo> objects = manifest->list_objects();
  store_missing_copies(nodes, record.id, objects);
  const Bytes content = encode_manifest_object(*manifest);
  const std::string name = fmt::format("{:08}{}{:016x}.manifest", manifest->get_end_epoch(),
                                       kInheritedGeneration, hash_bytes(content));
  record.manifest = upload_object(nodes, leader.node_name, record.id, name, content);
  record.committed_ns = manifest->committed_ns;
  record.committed_epoch = manifest->get_end_epoch();
  record.committed_digest = manifest->sum_digests();
  record.size_bytes = sum_sizes(objects);
}

}  // namespace

void inherit_output(const LeaderContext& leader, const SubmittedParent& parent,
                    const Manifest& initial, RunRecord& record) {
  const auto find_parent = [&] {
    std::optional<RunRecord> found = leader.runs.find_record(parent.run_id);
    return found && !found->is_deleted && !found->is_lost() ? found : std::nullopt;
  };
  try {
    if (const std::optional<RunRecord> found = find_parent())
      return copy_parent_output(leader, *found, parent, initial, record);
  } catch (const Error& error) {
    // The links that were made become garbage with the run's first generation.
    if (find_parent())
      throw UnavailableError("cannot inherit from {}: {}", parent.run_id, error.what());
  }
  leader.append_log(
      record.id,
      fmt::format("starting from time 0, since the parent {} is deleted or lost", parent.run_id));
}

}  // namespace orbitwarp
