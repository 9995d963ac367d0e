#include "analysis/drop_locations.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <mutex>
#include <set>

#include "base/parallel.h"

namespace orbitwarp {
namespace {

using DropsByLocation = std::map<DropLocation, DropTotals>;

/// One direction of a flow at one node.
struct FlowAtNode {
  FlowId flow = 0;
  bool is_reverse = false;
  NodeId node = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares with 0
  auto operator<=>(const FlowAtNode&) const = default;
};

/// The drops of one epoch that have the same evidence.
struct DropClass {
  FlowAtNode origin;
  Outcome reason = Outcome::kQueueFull;
  /// The epoch in which the packets chose their transmitter, if they did and it is known.
  std::optional<Epoch> routing_epoch;

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares with 0
  auto operator<=>(const DropClass&) const = default;
};

struct DropGroup : DropClass {
  DropTotals totals;
  /// The neighbors whose links can have caused the drops.
  std::vector<NodeId> candidates;
  /// The neighbors to which the saved hops of `origin` went in `routing_epoch`.
  std::set<NodeId> next_nodes;
};

std::optional<Epoch> find_routing_epoch(const Scenario& catalog, const PacketRecord& packet,
                                        Epoch epoch) {
  if (!is_transmitter_drop(packet.outcome)) return std::nullopt;
  if (packet.outcome != Outcome::kLinkDown) return epoch;
  // An older packet may have been queued for a link that an earlier boundary removed.
  if (epoch == 0 || packet.created_ns < catalog.get_boundary_ns(epoch - 1)) return std::nullopt;
  return epoch - 1;
}

std::vector<DropGroup> read_drop_groups(const RunReader& reader, Epoch epoch, FlowRange flows) {
  std::map<DropClass, DropTotals> classes;
  auto packets = reader.read_rows<PacketRecord>({epoch, epoch + 1}, flows);
  for (; packets.has_row(); packets.advance()) {
    const PacketRecord& packet = packets.get_row();
    if (packet.outcome == Outcome::kDelivered) continue;
    const DropClass key{{packet.flow, packet.packet % 2 == 1, packet.last_node},
                        packet.outcome,
                        find_routing_epoch(reader.get_catalog(), packet, epoch)};
    classes[key].merge(
        {.packet_count = 1, .first_ns = packet.ended_ns, .last_ns = packet.ended_ns});
  }
  std::vector<DropGroup> groups;
  groups.reserve(classes.size());
  for (const auto& [key, totals] : classes) groups.push_back({key, totals, {}, {}});
  return groups;
}

/// The links of one epoch: by sender and then by receiver, the counted drops.
using LinkDrops = std::map<NodeId, std::map<NodeId, std::uint64_t>>;

class EpochDropLocator {
 public:
  EpochDropLocator(const RunReader& reader, Epoch epoch, FlowRange flows,
                   const LinkFailures& link_failures)
      : reader_(reader),
        link_failures_(link_failures),
        epoch_(epoch),
        groups_(read_drop_groups(reader, epoch, flows)) {}

  DropsByLocation locate_groups() {
    if (groups_.empty()) return {};
    links_ = read_link_drops(epoch_);
    if (epoch_ > 0) previous_links_ = read_link_drops(epoch_ - 1);
    for (DropGroup& group : groups_) {
      group.candidates = list_candidates(group);
      if (group.reason == Outcome::kLinkDown) add_failed_links(group);
    }
    read_next_nodes(epoch_);
    if (epoch_ > 0) read_next_nodes(epoch_ - 1);

    DropsByLocation drops;
    for (const DropGroup& group : groups_) add_group(group, drops);
    return drops;
  }

 private:
  /// The source and the destination of the group's packets.
  std::array<NodeId, 2> get_sites(const DropGroup& group) const {
    const Flow& flow = catalog_.flows[group.origin.flow];
    return {get_packet_source(flow, group.origin.is_reverse),
            get_packet_destination(flow, group.origin.is_reverse)};
  }

  /// Has an entry for the node and the sites of each group.
  LinkDrops read_link_drops(Epoch epoch) const {
    LinkDrops drops;
    for (const DropGroup& group : groups_) {
      drops.try_emplace(group.origin.node);
      for (const NodeId site : get_sites(group)) drops.try_emplace(site);
    }
    for (const LinkRecord& link : reader_.read_links(epoch)) {
      if (drops.contains(link.node_a)) drops[link.node_a][link.node_b] = link.counters[0].drops;
      if (drops.contains(link.node_b)) drops[link.node_b][link.node_a] = link.counters[1].drops;
    }
    return drops;
  }

  std::vector<NodeId> list_candidates(const DropGroup& group) {
    if (!group.routing_epoch) return {};
    const NodeId node = group.origin.node;
    const auto is_possible_cause = [&](NodeId neighbor, std::uint64_t drop_count) {
      if (group.reason == Outcome::kLinkDown) return !links_[node].contains(neighbor);
      if (group.reason == Outcome::kLinkSetup) return !previous_links_[node].contains(neighbor);
      return drop_count > 0;
    };
    std::vector<NodeId> candidates;
    LinkDrops& links = group.routing_epoch == epoch_ ? links_ : previous_links_;
    for (const auto& [neighbor, drop_count] : links[node]) {
      const bool can_receive = catalog_.get_node_kind(neighbor) != NodeKind::kTerminal ||
                               neighbor == get_sites(group)[1];
      if (can_receive && is_possible_cause(neighbor, drop_count)) candidates.push_back(neighbor);
    }
    return candidates;
  }

  /// Adds the links that exist, but have been failed since the previous epoch, to the candidates.
  void add_failed_links(DropGroup& group) {
    if (epoch_ > 0 && !group.routing_epoch) return;
    const TimeNs from_ns = catalog_.get_boundary_ns(group.routing_epoch.value_or(0));
    if (group.candidates.empty()) group.routing_epoch = epoch_;
    const NodeId node = group.origin.node;
    for (const auto& [neighbor, drop_count] : links_[node]) {
      if (link_failures_.is_failed_during(node, neighbor, from_ns, group.totals.last_ns))
        group.candidates.push_back(neighbor);
    }
    std::ranges::sort(group.candidates);
  }

  /// Fills `next_nodes` of the groups with several candidates.
  void read_next_nodes(Epoch routing_epoch) {
    std::map<FlowAtNode, std::vector<DropGroup*>> ambiguous_groups;
    for (DropGroup& group : groups_) {
      if (group.candidates.size() > 1 && group.routing_epoch == routing_epoch) {
        ambiguous_groups[group.origin].push_back(&group);
      }
    }
    if (ambiguous_groups.empty()) return;
    auto hops = reader_.read_rows<HopRecord>(
        {routing_epoch, epoch_ + 1},
        {ambiguous_groups.begin()->first.flow, ambiguous_groups.rbegin()->first.flow + 1});
    for (; hops.has_row(); hops.advance()) {
      const HopRecord& hop = hops.get_row();
      if (hop.enqueue_ns / catalog_.epoch_ns != routing_epoch) continue;
      const auto entry = ambiguous_groups.find({hop.flow, hop.packet % 2 == 1, hop.from_node});
      if (entry == ambiguous_groups.end()) continue;
      for (DropGroup* group : entry->second) group->next_nodes.insert(hop.to_node);
    }
  }

  /// The destination if it is a candidate, or else the only candidate that the flow has used.
  std::optional<NodeId> infer_next_node(const DropGroup& group) const {
    const NodeId destination = get_sites(group)[1];
    if (std::ranges::binary_search(group.candidates, destination)) return destination;
    std::vector<NodeId> used_nodes;
    std::ranges::set_intersection(group.candidates, group.next_nodes,
                                  std::back_inserter(used_nodes));
    return used_nodes.size() == 1 ? std::optional(used_nodes.front()) : std::nullopt;
  }

  void add_group(const DropGroup& group, DropsByLocation& drops) const {
    const NodeId node = group.origin.node;
    DropLocation location{
        .reason = group.reason, .node = node, .is_reverse = group.origin.is_reverse};
    DropTotals totals = group.totals;
    if (group.candidates.size() == 1) {
      location.transmitter = get_transmitter_id(catalog_, node, group.candidates.front());
    } else if (const std::optional next_node = infer_next_node(group)) {
      location.transmitter = get_transmitter_id(catalog_, node, *next_node);
      totals.inferred_count = totals.packet_count;
    } else if (group.reason == Outcome::kNoRoute) {
      for (const NodeId site : get_sites(group)) {
        if (!location.unlinked_site && links_.at(site).empty()) location.unlinked_site = site;
      }
    }
    drops[location].merge(totals);
  }

  const RunReader& reader_;
  const LinkFailures& link_failures_;
  const Scenario& catalog_ = reader_.get_catalog();
  Epoch epoch_;
  std::vector<DropGroup> groups_;
  LinkDrops links_;
  LinkDrops previous_links_;
};

}  // namespace

void DropTotals::merge(const DropTotals& other) {
  packet_count += other.packet_count;
  inferred_count += other.inferred_count;
  first_ns = std::min(first_ns, other.first_ns);
  last_ns = std::max(last_ns, other.last_ns);
}

bool is_transmitter_drop(Outcome reason) {
  using enum Outcome;
  return reason == kQueueFull || reason == kLinkLoss || reason == kLinkDown || reason == kLinkSetup;
}

std::vector<std::pair<DropLocation, DropTotals>> locate_drops(const RunReader& reader,
                                                              FlowRange flows,
                                                              const LinkFailures& link_failures) {
  DropsByLocation drops;
  std::mutex mutex;
  run_in_parallel(reader.get_epoch_count(), count_available_cores(),
                  [&](std::size_t epoch, unsigned /*thread_index*/) {
                    const auto epoch_drops =
                        EpochDropLocator(reader, epoch, flows, link_failures).locate_groups();
                    const std::scoped_lock lock(mutex);
                    for (const auto& [location, totals] : epoch_drops)
                      drops[location].merge(totals);
                  });
  std::vector<std::pair<DropLocation, DropTotals>> sorted_drops(drops.begin(), drops.end());
  std::ranges::stable_sort(sorted_drops, std::greater(),
                           [](const auto& entry) { return entry.second.packet_count; });
  return sorted_drops;
}

}  // namespace orbitwarp
