#include "cluster/leader/membership_manager.h"

#include "cluster/metadata/member/member_state.h"
#include "cluster/protocol/cluster_file.h"

namespace orbitwarp {
namespace {

/// A new member of etcd that does not vote by then is replaced, if another node is up.
constexpr Milliseconds kJoinTimeout = 30s;

MemberAddress get_member_address(const NodeRecord& node) {
  return make_member_address(node.name, node.endpoint.host, node.endpoint.port);
}

}  // namespace

std::optional<Endpoint> MembershipManager::find_node(const FindNodeRequest& request) {
  node_table_.refresh_nodes();
  try {
    return context_.nodes.get_node(request.name).endpoint;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

bool MembershipManager::are_losses_recorded() const {
  // A run is lost only once every node has answered.
  if (!std::ranges::all_of(context_.nodes.list_nodes(), &NodeState::is_up)) return true;
  const ReplicationStatus replication = replicator_.get_status();
  return !replication.is_checking && !replication.has_unrecorded_loss;
}

bool MembershipManager::set_membership(const SetMembershipRequest& request) {
  if (!find_node({request.name}) && request.membership == Membership::kRemoved &&
      request.endpoint) {
    node_table_.remove_unregistered_node(request.name, *request.endpoint);
    return true;
  }
  const NodeState node = context_.nodes.get_node(request.name);
  if (request.membership != Membership::kRemoved) {
    const std::scoped_lock lock(mutex_);
    leaving_names_.erase(node.name);
  }
  if (request.membership == Membership::kActive) {
    node_table_.store_membership(node.name, Membership::kActive);
    return true;
  }
  if (node.membership == Membership::kRemoved) return node.is_up() || are_losses_recorded();
  if (node.membership == Membership::kActive) {
    const std::size_t active_count = std::ranges::count(
        context_.nodes.list_nodes(), Membership::kActive, &NodeState::membership);
    if (active_count <= kCopyCount)
      throw InputError("without {}, fewer than two nodes would remain", node.name);
    node_table_.store_membership(node.name, Membership::kDraining);
  }
  const bool is_abandoned = request.membership == Membership::kRemoved && !node.is_up();
  if (scheduler_.count_used_slots(node.name) > 0) return false;
  const ReplicationStatus replication = replicator_.get_status();
  const bool is_repair_pending =
      replication.is_checking ||
      replication.under_replicated_count > (is_abandoned ? replication.unrecoverable_count : 0);
  if (is_repair_pending && !(is_abandoned && context_.history.awaits_down_nodes())) return false;
  if (request.membership == Membership::kDraining) return true;

  if (!remove_metadata_member(node.name)) return false;
  node_table_.store_membership(node.name, Membership::kRemoved);
  return !is_abandoned;
}

bool MembershipManager::remove_metadata_member(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  leaving_names_.insert(name);
  const MetadataStatus metadata = metadata_.get_status();
  if (!contains_member(metadata.members, name) && !contains_member(metadata.previous_members, name))
    return true;
  // This also replaces a successor that fails before it has joined.
  metadata_.set_members(select_metadata_members(metadata), store_.get_fence());
  return false;
}

std::vector<MemberAddress> MembershipManager::select_metadata_members(
    const MetadataStatus& metadata) const {
  std::vector<NodeState> nodes = context_.nodes.list_nodes();
  std::erase_if(nodes, [&](const NodeState& node) {
    return !node.is_up() || leaving_names_.contains(node.name);
  });
  std::ranges::stable_sort(nodes, std::greater(), [&](const NodeState& node) {
    const auto join = join_start_times_.find(node.name);
    const bool has_failed =
        join != join_start_times_.end() && has_elapsed(join->second, kJoinTimeout);
    return std::tuple(!has_failed, contains_member(metadata.members, node.name),
                      node.accepts_work());
  });
  nodes.resize(std::min(nodes.size(), count_metadata_members(nodes.size())));
  std::vector<MemberAddress> selected(nodes.size());
  std::ranges::transform(nodes, selected.begin(), get_member_address);
  return selected;
}

void MembershipManager::update_join_times(const MetadataStatus& metadata) {
  for (const NodeState& node : context_.nodes.list_nodes()) {
    if (!contains_member(metadata.members, node.name)) continue;
    if (metadata.previous_members.empty() ||
        contains_member(metadata.previous_members, node.name) ||
        (node.report && node.report->metadata_status == "voter")) {
      join_start_times_.erase(node.name);
    } else {
      join_start_times_.try_emplace(node.name, SteadyClock::now());
    }
  }
}

void MembershipManager::add_metadata_members() {
  const std::scoped_lock lock(mutex_);
  const MetadataStatus metadata = metadata_.get_status();
  update_join_times(metadata);
  std::vector<MemberAddress> members = select_metadata_members(metadata);
  // A member that is down is replaced only during a change, which it would block.
  const bool is_changing = !metadata.previous_members.empty();
  if (members.size() < metadata.members.size() + (is_changing ? 0 : 1)) {
    members = metadata.members;
    for (const NodeState& node : context_.nodes.list_nodes()) {
      const auto member = std::ranges::find(members, node.name, &MemberAddress::name);
      if (member != members.end() && node.is_up()) *member = get_member_address(node);
    }
  }
  if (!std::ranges::is_permutation(members, metadata.members))
    metadata_.set_members(members, store_.get_fence());
}

}  // namespace orbitwarp
