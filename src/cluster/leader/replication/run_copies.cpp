#include "cluster/leader/replication/run_copies.h"

#include <set>

#include "base/storage/disk_reserve.h"
#include "cluster/leader/copy_writer.h"
#include "cluster/protocol/describe_object_request.h"
#include "run/generation_monitor.h"

namespace orbitwarp {
namespace {

/// The inputs allow a recomputation, so they must outlive both copies of the output.
constexpr std::size_t kInputCopyCount = 5;

/// The nodes that accept work, and whose inventory meets `predicate`.
template <typename Predicate>
std::size_t count_active_nodes(const ObjectLocations& locations, const Predicate& predicate) {
  return std::ranges::count_if(locations.get_inventories(), [&](const auto& entry) {
    return entry.first.accepts_work() && predicate(entry.second);
  });
}

std::size_t count_active_copies(const ObjectLocations& locations, const ObjectInfo& object) {
  return count_active_nodes(
      locations, [&](const RunInventory& inventory) { return inventory.has_object(object); });
}

}  // namespace

RunCopies::RunCopies(NodeDirectory& nodes, RunRecord record)
    : nodes_(nodes),
      record_(std::move(record)),
      node_states_(nodes.list_nodes()),
      active_node_count_(std::ranges::count_if(node_states_, &NodeState::accepts_work)),
      locations_(nodes, record_.id, kRequestTimeout),
      objects_{record_.input_bundle, record_.initial_manifest} {
  bool has_manifest = locations_.search_objects({record_.manifest});
  if (record_.manifest != record_.initial_manifest) {
    objects_.push_back(record_.manifest);
    has_manifest = has_manifest && add_listed_objects();
  }
  locations_.search_objects(objects_);
  replicated_objects_ = objects_;
  if (record_.is_lost() && !has_manifest) add_unlisted_objects();
}

bool RunCopies::add_listed_objects() {
  const ManifestObject stored(locations_.download_object(record_.manifest));
  if (const auto lists = stored.get_segment_lists(); !locations_.search_objects(lists)) {
    std::ranges::copy(lists, std::back_inserter(objects_));
    return false;
  }
  const Manifest manifest =
      stored.load_manifest(std::bind_front(&ObjectLocations::download_object, &locations_));
  std::ranges::move(manifest.list_objects(), std::back_inserter(objects_));
  checkpoints_ = manifest.checkpoints;
  for (const ObjectInfo& object : manifest.list_kept_objects()) kept_names_.insert(object.name);
  for (const ObjectInfo& object : manifest.list_state_objects()) kept_names_.erase(object.name);
  return true;
}

void RunCopies::add_unlisted_objects() {
  std::map<std::string, std::uint64_t> max_sizes;
  for (const auto& [node, inventory] : locations_.get_inventories()) {
    for (const auto& [name, size_bytes] : inventory.object_sizes) {
      // An entry that is no regular file has the size UINT64_MAX.
      if (!name.ends_with(".tmp") && !name.ends_with(kCorruptObjectSuffix) &&
          size_bytes != UINT64_MAX)
        max_sizes[name] = std::max(max_sizes[name], size_bytes);
    }
  }
  for (const ObjectInfo& object : objects_) max_sizes.erase(object.name);
  for (const auto& [name, size_bytes] : max_sizes)
    replicated_objects_.push_back({name, size_bytes});
}

LocatedObject RunCopies::locate_source(const ObjectInfo& object) const {
  if (std::ranges::count(objects_, object) > 0) return locations_.locate_object(object);
  // If the copies differ, the one on a draining node may be the intact one.
  std::vector<NodeState> holders = locations_.find_holders(object);
  std::ranges::stable_sort(holders, {}, &NodeState::accepts_work);
  std::string failure;
  for (const NodeState& holder : holders) {
    try {
      // If this copy is corrupt, its checksum would make another source quarantine an intact one.
      return {nodes_.call_node(holder.endpoint, DescribeObjectRequest{record_.id, object.name},
                               kTransferTimeout),
              {holder.endpoint}};
    } catch (const Error& error) {
      failure = fmt::format("{}: {}", holder.name, error.what());
    }
  }
  throw UnavailableError("{}", failure);
}

bool RunCopies::is_input(const ObjectInfo& object) const {
  return object == record_.input_bundle || object == record_.initial_manifest;
}

bool RunCopies::has_inputs() const {
  return locations_.has_objects({record_.input_bundle, record_.initial_manifest});
}

bool RunCopies::has_markers() const {
  return count_active_nodes(locations_, [&](const RunInventory& inventory) {
           return inventory.marker_version >= get_record_version(record_);
         }) >= std::min(kCopyCount, active_node_count_);
}

std::optional<std::string> RunCopies::find_missing_object() const {
  for (const ObjectInfo& object : objects_) {
    const bool is_needed = (object != record_.initial_manifest || object == record_.manifest ||
                            record_.needs_recomputation) &&
                           (!record_.end_state || std::ranges::count(checkpoints_, object) == 0) &&
                           !kept_names_.contains(object.name);
    if (is_needed && !locations_.has_objects({object})) return object.name;
  }
  return std::nullopt;
}

std::uint64_t RunCopies::count_under_replicated_objects() const {
  return std::ranges::count_if(replicated_objects_, [&](const ObjectInfo& object) {
    // Nothing can rebuild a lost initial manifest, and a run with all its output does not need it.
    if (object == record_.initial_manifest && !locations_.has_objects({object}) &&
        have_all_nodes_answered() && !find_missing_object())
      return false;
    return count_active_copies(locations_, object) < kCopyCount &&
           (!record_.is_lost() || locations_.has_objects({object}));
  });
}

std::size_t RunCopies::count_full_nodes(const ObjectInfo& object) const {
  return std::ranges::count_if(node_states_, [&](const NodeState& node) {
    return node.accepts_work() &&
           node.report->disk_free_bytes < kDiskReserveBytes + object.size_bytes &&
           std::ranges::count(locations_.find_holders(object), node.name, &NodeState::name) == 0;
  });
}

std::size_t RunCopies::count_missing_copies(ObjectKind kind, const ObjectInfo& object) const {
  if (is_input(object) != (kind == ObjectKind::kInput)) return 0;
  const std::size_t full_count = count_full_nodes(object);
  const std::size_t expected_count =
      std::min(is_input(object) ? kInputCopyCount : kCopyCount, active_node_count_ - full_count);
  const std::size_t copy_count = count_active_copies(locations_, object);
  return copy_count < expected_count && locations_.has_objects({object})
             ? expected_count - copy_count
             : 0;
}

bool RunCopies::needs_repair(ObjectKind kind) const {
  return std::ranges::any_of(replicated_objects_,
                             std::bind_front(&RunCopies::count_missing_copies, this, kind));
}

void RunCopies::repair_objects(ObjectKind kind) {
  const std::uint64_t change_count = nodes_.get_change_count();
  std::string failure;
  for (const ObjectInfo& object : replicated_objects_) {
    const std::size_t missing_count = count_missing_copies(kind, object);
    if (missing_count == 0) continue;
    const std::vector<NodeState> holders = locations_.find_holders(object);
    std::vector<NodeRecord> targets = nodes_.rank_copy_targets(holders.front().name);
    std::erase_if(targets, [&](const NodeRecord& target) {
      return std::ranges::count(holders, target.name, &NodeState::name) > 0;
    });
    try {
      store_copies(
          nodes_, targets, missing_count,
          kHeartbeatTimeout + get_max_copy_duration(object.size_bytes),
          [&nodes = nodes_, request = CopyObjectsRequest{record_.id, {locate_source(object)}}](
              const NodeRecord& target) {
            nodes.call_node(target.endpoint, request, kTransferTimeout);
          },
          CopySource{holders.front(), object.size_bytes});
    } catch (const UnavailableError& error) {
      failure = fmt::format("cannot copy {} of run {}: {}", object.name, record_.id, error.what());
      // The locations are outdated, and each further attempt could wait for a timeout.
      if (nodes_.get_change_count() != change_count) break;
    }
  }
  if (!failure.empty()) throw UnavailableError("{}", failure);
}

void RunCopies::post_markers() {
  const auto request = std::make_shared<const StoreMarkerRequest>(StoreMarkerRequest{record_});
  for (const auto& [node, inventory] : locations_.get_inventories()) {
    if (!inventory.object_sizes.empty() && inventory.marker_version < get_record_version(record_))
      nodes_.post_marker(node.endpoint, request);
  }
}

/// Only corrupt copies and objects of fenced generations are garbage. They can never be committed,
/// so this is safe even on a leader that has been replaced without knowing it.
std::optional<std::set<std::string>> RunCopies::find_garbage() const {
  // A repair and a starting generation copy objects of fenced ones through temporary files.
  const bool may_be_copying = record_.needs_execution() || needs_repair(ObjectKind::kOutput);
  const bool has_intact_copies = is_complete() && count_under_replicated_objects() == 0;
  // The manifest itself may be missing, but it lists no object of a later generation.
  const std::uint32_t first_generation =
      is_complete() ? 0 : find_generation_counter(record_.manifest.name).value_or(0) + 1;
  std::set<std::string> garbage;
  for (const auto& [node, inventory] : locations_.get_inventories()) {
    // That node would refuse the removal, but one without the marker would not.
    if (inventory.marker_version > get_record_version(record_)) return std::nullopt;
    for (const auto& [name, size_bytes] : inventory.object_sizes) {
      if (may_be_copying && name.ends_with(".tmp")) continue;
      const std::uint32_t generation = find_generation_counter(name).value_or(record_.generation);
      if (name.ends_with(kCorruptObjectSuffix)
              ? has_intact_copies
              : generation >= first_generation && generation < record_.generation)
        garbage.insert(name);
    }
  }
  for (const ObjectInfo& object : objects_) garbage.erase(object.name);
  return garbage;
}

bool RunCopies::remove_garbage() {
  std::optional<std::set<std::string>> garbage = find_garbage();
  if (garbage && !garbage->empty()) {
    // A node without objects may have the newest marker.
    locations_.ask_all_nodes();
    garbage = find_garbage();
  }
  return garbage && (garbage->empty() ||
                     request_removal(nodes_, RemoveObjectsRequest{
                                                 record_.id, get_record_version(record_),
                                                 std::vector(garbage->begin(), garbage->end())}));
}

}  // namespace orbitwarp
