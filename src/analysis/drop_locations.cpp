#include "analysis/drop_locations.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <mutex>
#include <set>

#include "analysis/cut_finder.h"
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
  /// Separates the drops before the start of a failure from those after it.
  std::size_t started_failure_count = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares with 0
  auto operator<=>(const DropClass&) const = default;
};

struct DropGroup : DropClass {
  DropTotals totals;
  /// The neighbors whose links can have caused the drops.
  std::vector<NodeId> candidates;
  /// The neighbors to which the saved hops of `origin` went in `routing_epoch`.
  std::set<NodeId> next_nodes;
  /// For kNoRoute: the failure that disconnects the node from the packets' target.
  std::optional<DowntimeId> cut{};
};

std::optional<Epoch> find_routing_epoch(const Scenario& catalog, const PacketRecord& packet,
                                        Epoch epoch) {
  if (!is_transmitter_drop(packet.outcome)) return std::nullopt;
  if (packet.outcome != Outcome::kLinkDown) return epoch;
  // An older packet may have been queued for a link that an earlier boundary removed.
  if (epoch == 0 || packet.created_ns < catalog.get_boundary_ns(epoch - 1)) return std::nullopt;
  return epoch - 1;
}

std::vector<DropGroup> read_drop_groups(const RunReader& reader, Epoch epoch, FlowRange flows,
                                        const DowntimeIndex& downtimes) {
  std::map<DropClass, DropTotals> classes;
  auto packets = reader.read_rows<PacketRecord>({epoch, epoch + 1}, flows);
  for (; packets.has_row(); packets.advance()) {
    const PacketRecord& packet = packets.get_row();
    if (packet.outcome == Outcome::kDelivered) continue;
    const DropClass key{{packet.flow, packet.packet % 2 == 1, packet.last_node},
                        packet.outcome,
                        find_routing_epoch(reader.get_catalog(), packet, epoch),
                        downtimes.count_started_failures(packet.ended_ns)};
    classes[key].merge(
        {.packet_count = 1, .first_ns = packet.ended_ns, .last_ns = packet.ended_ns});
  }
  std::vector<DropGroup> groups;
  groups.reserve(classes.size());
  for (const auto& [key, totals] : classes) groups.push_back({key, totals, {}, {}});
  return groups;
}

struct LinkDirection {
  TransmitterId transmitter;
  std::uint64_t drop_count = 0;
};

/// The links of one epoch, by sender and then by receiver.
using LinkDrops = std::map<NodeId, std::map<NodeId, LinkDirection>>;

class EpochDropLocator {
 public:
  EpochDropLocator(const RunReader& reader, Epoch epoch, FlowRange flows,
                   const DowntimeIndex& downtimes)
      : reader_(reader),
        downtimes_(downtimes),
        epoch_(epoch),
        groups_(read_drop_groups(reader, epoch, flows, downtimes)) {}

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
    find_cuts();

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
      const std::array ends = {link.node_a, link.node_b};
      for (const std::size_t direction : {0, 1}) {
        const NodeId sender = ends[direction];
        if (!drops.contains(sender)) continue;
        drops[sender][ends[1 - direction]] = {get_transmitter_id(catalog_, link, sender),
                                              link.counters[direction].drops};
      }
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
    for (const auto& [neighbor, direction] : links[node]) {
      const bool can_receive = catalog_.get_node_kind(neighbor) != NodeKind::kTerminal ||
                               neighbor == get_sites(group)[1];
      if (can_receive && is_possible_cause(neighbor, direction.drop_count))
        candidates.push_back(neighbor);
    }
    return candidates;
  }

  /// No packet that the previous epoch queued for this link has a later send time.
  TimeNs find_drain_time_ns(NodeId node, NodeId neighbor) {
    if (max_backlogs_ns_.empty()) {
      for (const TransmitterRecord& record :
           list_transmitters(catalog_, epoch_ - 1, reader_.read_links(epoch_ - 1))) {
        max_backlogs_ns_[record.id] =
            record.counters.max_queue_ns + 8 * kSecond * kMaxPacketBytes / record.rate_bps + 1;
      }
    }
    return catalog_.get_boundary_ns(epoch_) +
           max_backlogs_ns_[previous_links_.at(node).at(neighbor).transmitter];
  }

  /// Adds the links that exist, but have been failed since the previous epoch, to the candidates.
  void add_failed_links(DropGroup& group) {
    if (epoch_ > 0 && !group.routing_epoch) return;
    const TimeNs from_ns = catalog_.get_boundary_ns(group.routing_epoch.value_or(0));
    const NodeId node = group.origin.node;
    std::vector<NodeId> failed_neighbors;
    for (const auto& [neighbor, direction] : links_[node]) {
      if (downtimes_.find_link_failure(node, neighbor, from_ns, group.totals.last_ns))
        failed_neighbors.push_back(neighbor);
    }
    if (failed_neighbors.empty()) return;
    std::erase_if(group.candidates, [&](NodeId neighbor) {
      return find_drain_time_ns(node, neighbor) < group.totals.first_ns;
    });
    if (group.candidates.empty()) group.routing_epoch = epoch_;
    std::ranges::copy(failed_neighbors, std::back_inserter(group.candidates));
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

  /// Fills `cut` of the groups.
  void find_cuts() {
    const NodeId router_count = catalog_.get_router_count();
    std::multimap<NodeId, DropGroup*> groups_by_target;
    for (DropGroup& group : groups_) {
      const NodeId destination = get_sites(group)[1];
      const auto& links = links_.at(destination);
      if (group.reason != Outcome::kNoRoute || group.origin.node >= router_count ||
          group.started_failure_count == 0 || links.empty()) {
        continue;
      }
      if (destination < router_count) {
        groups_by_target.emplace(destination, &group);
      } else {
        for (const auto& [satellite, direction] : links)
          groups_by_target.emplace(satellite, &group);
      }
    }
    if (groups_by_target.empty()) return;
    CutFinder finder(downtimes_, reader_.read_links(epoch_));
    for (const auto& [target, group] : groups_by_target) {
      // Routes may still avoid a failure that has ended.
      for (const TimeNs from_ns : {group->totals.first_ns, catalog_.get_boundary_ns(epoch_)}) {
        if (!group->cut)
          group->cut = finder.find_cut(group->origin.node, target, from_ns, group->totals.first_ns);
      }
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

  /// The table that made the link to each of `neighbors` fail or end, if it is the same for all.
  std::optional<DowntimeId> find_link_downtime(const DropGroup& group,
                                               const std::vector<NodeId>& neighbors) const {
    const NodeId node = group.origin.node;
    // A packet is dropped at its send time, at which the failure may be over.
    const TimeNs earliest_enqueue_ns = catalog_.get_boundary_ns(std::max<Epoch>(epoch_, 1) - 1);
    std::set<std::optional<DowntimeId>> causes;
    for (const NodeId neighbor : neighbors) {
      std::optional cause = downtimes_.find_exclusion(node, epoch_);
      if (!cause) cause = downtimes_.find_exclusion(neighbor, epoch_);
      for (const TimeNs from_ns : {group.totals.first_ns, earliest_enqueue_ns}) {
        if (!cause)
          cause = downtimes_.find_link_failure(node, neighbor, from_ns, group.totals.last_ns);
      }
      causes.insert(cause);
    }
    return causes.size() == 1 ? *causes.begin() : std::nullopt;
  }

  /// A failure of a link or a neighbor that the group's node knew of at its first drop.
  std::optional<DowntimeId> find_detected_failure(const DropGroup& group) const {
    const TimeNs time_ns = group.totals.first_ns;
    for (const auto& [neighbor, direction] : links_.at(group.origin.node)) {
      for (const std::optional id :
           {downtimes_.find_link_failure(group.origin.node, neighbor, time_ns, time_ns),
            downtimes_.find_node_failure(neighbor, time_ns, time_ns)}) {
        if (id && downtimes_.get_table(*id).is_detected(time_ns)) return id;
      }
    }
    return std::nullopt;
  }

  std::optional<DowntimeId> find_downtime(const DropGroup& group,
                                          std::optional<NodeId> unlinked_site) const {
    if (unlinked_site) return downtimes_.find_exclusion(*unlinked_site, epoch_);
    if (group.reason == Outcome::kNoRoute)
      return group.cut ? group.cut : find_detected_failure(group);
    if (group.reason == Outcome::kNodeFailed) {
      return downtimes_.find_node_failure(group.origin.node, group.totals.first_ns,
                                          group.totals.last_ns);
    }
    if (group.reason != Outcome::kLinkDown) return std::nullopt;
    const std::optional next_node = infer_next_node(group);
    return find_link_downtime(group, next_node ? std::vector{*next_node} : group.candidates);
  }

  /// The transmitter toward a candidate, in `routing_epoch` if the link existed then.
  TransmitterId find_transmitter(const DropGroup& group, NodeId candidate) const {
    const NodeId node = group.origin.node;
    const bool is_previous =
        group.routing_epoch != epoch_ && epoch_ > 0 && previous_links_.at(node).contains(candidate);
    return (is_previous ? previous_links_ : links_).at(node).at(candidate).transmitter;
  }

  void add_group(const DropGroup& group, DropsByLocation& drops) const {
    const NodeId node = group.origin.node;
    DropLocation location{
        .reason = group.reason, .node = node, .is_reverse = group.origin.is_reverse};
    DropTotals totals = group.totals;
    if (group.candidates.size() == 1) {
      location.transmitter = find_transmitter(group, group.candidates.front());
    } else if (const std::optional next_node = infer_next_node(group)) {
      location.transmitter = find_transmitter(group, *next_node);
      totals.inferred_count = totals.packet_count;
    } else if (group.reason == Outcome::kNoRoute) {
      for (const NodeId site : get_sites(group)) {
        if (!location.unlinked_site && links_.at(site).empty()) location.unlinked_site = site;
      }
    }
    location.downtime = find_downtime(group, location.unlinked_site);
    drops[location].merge(totals);
  }

  const RunReader& reader_;
  const DowntimeIndex& downtimes_;
  const Scenario& catalog_ = reader_.get_catalog();
  Epoch epoch_;
  std::vector<DropGroup> groups_;
  LinkDrops links_;
  LinkDrops previous_links_;
  /// Of the previous epoch. Filled on first use.
  std::map<TransmitterId, TimeNs> max_backlogs_ns_;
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
                                                              const DowntimeIndex& downtimes) {
  DropsByLocation drops;
  std::mutex mutex;
  run_in_parallel(reader.get_epoch_count(), count_available_cores(),
                  [&](std::size_t epoch, unsigned /*thread_index*/) {
                    const auto epoch_drops =
                        EpochDropLocator(reader, epoch, flows, downtimes).locate_groups();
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
