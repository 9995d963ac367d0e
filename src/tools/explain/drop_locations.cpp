#include "tools/explain/drop_locations.h"

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <map>
#include <mutex>
#include <set>

#include "base/parallel.h"
#include "tools/explain/cut_finder.h"
#include "tools/explain/drop_groups.h"
#include "tools/explain/unlinked_sites.h"

namespace orbitwarp {
namespace {

using DropsByLocation = std::map<DropLocation, DropTotals>;
using LocatedDrops = std::pair<DropLocation, DropTotals>;

/// True if LinkCounters::drops includes `reason`.
bool is_counted_by_link(Outcome reason) {
  return is_queue_drop(reason) || reason == Outcome::kLinkLoss;
}

/// What the locators of all epochs share.
struct DropContext {
  const RunReader& reader;
  const DowntimeIndex& downtimes;
  RoutePeriods route_periods;
  /// Empty if the scenario has no failure or outage.
  std::optional<Ephemeris> ephemeris;
};

struct LinkDirection {
  TransmitterId transmitter;
  std::uint64_t drop_count = 0;
  /// The plan states a set-up, which a link can have even if it is not new.
  bool is_interrupted = false;
};

/// The links of one epoch, by sender and then by receiver.
using LinkDrops = std::map<NodeId, boost::container::flat_map<NodeId, LinkDirection>>;

class EpochDropLocator {
 public:
  EpochDropLocator(const DropContext& context, Epoch epoch, std::vector<DropGroup> groups)
      : context_(context), epoch_(epoch), groups_(std::move(groups)) {}

  std::vector<LocatedDrops> locate_groups() {
    if (groups_.empty()) return {};
    links_ = read_link_drops(epoch_);
    if (epoch_ > 0 && std::ranges::count(groups_, Outcome::kLinkSetup, &DropGroup::reason) > 0)
      previous_links_ = read_link_drops(epoch_ - 1);
    for (DropGroup& group : groups_) update_candidates(group);
    read_next_nodes();
    find_cuts();
    find_unlinked_site_causes();

    std::vector<LocatedDrops> drops;
    drops.reserve(groups_.size());
    for (const DropGroup& group : groups_) drops.push_back(locate_group(group));
    discard_refuted_inferences(drops);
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
    std::vector<bool> has_entry(catalog_.get_node_count());
    for (const auto& [node, directions] : drops) has_entry[node] = true;
    // A partial epoch has no counters, so it must rule out no transmitter.
    const std::uint64_t unknown_count = epoch < reader_.get_complete_epoch_count() ? 0 : UINT32_MAX;
    // The links are sorted, so each insertion appends to its flat_map.
    for (const LinkRecord& link : reader_.read_links(epoch)) {
      const std::array ends = {link.node_a, link.node_b};
      for (const std::size_t direction : {0, 1}) {
        const NodeId sender = ends[direction];
        if (!has_entry[sender]) continue;
        drops[sender][ends[1 - direction]] = {get_transmitter_id(catalog_, link, sender),
                                              link.counters[direction].drops + unknown_count,
                                              link.attributes.setup_ns > 0};
      }
    }
    return drops;
  }

  /// Adds the candidates of a drop before the queue, and removes those that a counter rules out.
  void update_candidates(DropGroup& group) {
    const NodeId node = group.origin.node;
    if (is_queue_drop(group.reason) || group.reason == Outcome::kLinkSetup) {
      for (const auto& [neighbor, direction] : links_[node]) {
        if (can_be_next_node(catalog_, group.origin, neighbor))
          group.candidates.push_back({neighbor, direction.transmitter, {}, group.route_period});
      }
    }
    std::erase_if(group.candidates, [&](const DropCandidate& candidate) {
      if (is_counted_by_link(group.reason))
        return links_[node].at(candidate.neighbor).drop_count == 0;
      return group.reason == Outcome::kLinkSetup &&
             !links_[node].at(candidate.neighbor).is_interrupted &&
             previous_links_[node].contains(candidate.neighbor);
    });
  }

  /// Fills `next_nodes_` for the groups with several candidates.
  void read_next_nodes() {
    Epoch first_epoch = epoch_;
    for (const DropGroup& group : groups_) {
      if (group.candidates.size() < 2) continue;
      for (const DropCandidate& candidate : group.candidates) {
        if (!candidate.route_period) continue;
        const Epoch routing_epoch = *candidate.route_period / catalog_.epoch_ns;
        // Reading all earlier hops for each epoch would take quadratic time.
        if (routing_epoch + 1 < epoch_) continue;
        first_epoch = std::min(first_epoch, routing_epoch);
        next_nodes_.try_emplace({group.origin, candidate.route_period});
      }
    }
    if (next_nodes_.empty()) return;
    auto hops = reader_.read_rows<HopRecord>(
        {first_epoch, epoch_ + 1},
        {next_nodes_.begin()->first.first.flow, next_nodes_.rbegin()->first.first.flow + 1});
    for (; hops.has_row(); hops.advance()) {
      const HopRecord& hop = hops.get_row();
      const auto entry =
          next_nodes_.find({{hop.flow, hop.packet % 2 == 1, hop.from_node},
                            context_.route_periods.find_period(hop.enqueue_ns, hop.enqueue_ns)});
      if (entry != next_nodes_.end()) entry->second.insert(hop.to_node);
    }
  }

  /// Fills `cuts_`.
  void find_cuts() {
    const NodeId router_count = catalog_.get_router_count();
    std::multimap<NodeId, DropGroup*> groups_by_target;
    for (DropGroup& group : groups_) {
      const NodeId destination = get_sites(group)[1];
      const auto& links = links_.at(destination);
      if (group.reason != Outcome::kNoRoute || group.origin.node >= router_count ||
          group.failure_change_count == 0 || links.empty()) {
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
      std::optional<DowntimeId>& cut = cuts_[group];
      if (!cut) cut = find_cut(finder, *group, target);
    }
  }

  /// Tries the failures that are known at the group's first drop, then those that its routes may
  /// still avoid, from the latest to the earliest, and then all of those together.
  std::optional<DowntimeId> find_cut(CutFinder& finder, const DropGroup& group,
                                     NodeId target) const {
    const Scenario& scenario = downtimes_.get_scenario();
    const TimeNs drop_ns = group.totals.first_ns;
    const TimeNs revision_ns = drop_ns - scenario.routing.update_delay_ns;
    const TimeNs earliest_ns =
        std::min(catalog_.get_boundary_ns(epoch_), revision_ns - scenario.routing.update_jitter_ns);
    std::set<TimeNs, std::greater<>> times_ns = {drop_ns, revision_ns};
    for (const Downtime& failure : scenario.failures) {
      if (earliest_ns < failure.stop_ns && failure.stop_ns <= revision_ns)
        times_ns.insert(failure.stop_ns - 1);
    }
    for (const TimeNs time_ns : times_ns) {
      if (const std::optional id = finder.find_cut(group.origin.node, target, time_ns, time_ns))
        return id;
    }
    return finder.find_cut(group.origin.node, target, earliest_ns, drop_ns);
  }

  /// The source matters only to the packets that have not left it.
  std::optional<NodeId> find_unlinked_site(const DropGroup& group) const {
    if (group.reason != Outcome::kNoRoute) return std::nullopt;
    const auto [source, destination] = get_sites(group);
    if (group.origin.node == source && links_.at(source).empty()) return source;
    return links_.at(destination).empty() ? std::optional(destination) : std::nullopt;
  }

  /// Fills `site_exclusions_`.
  void find_unlinked_site_causes() {
    std::set<NodeId> sites;
    for (const DropGroup& group : groups_) {
      if (const std::optional site = find_unlinked_site(group)) sites.insert(*site);
    }
    if (!sites.empty() && downtimes_.has_exclusions(epoch_))
      site_exclusions_ = find_site_exclusions(downtimes_, *context_.ephemeris, epoch_, sites);
  }

  /// Without the candidates that the flow did not use according to its saved hops. Among several,
  /// only the link to the destination remains.
  std::vector<DropCandidate> list_likely_candidates(const DropGroup& group) const {
    std::vector<DropCandidate> candidates = group.candidates;
    const auto remove_unless_all = [&](const auto& predicate) {
      if (!std::ranges::all_of(candidates, predicate)) std::erase_if(candidates, predicate);
    };
    remove_unless_all([&](const DropCandidate& candidate) {
      const auto entry = next_nodes_.find({group.origin, candidate.route_period});
      return entry != next_nodes_.end() && !entry->second.empty() &&
             !entry->second.contains(candidate.neighbor);
    });
    remove_unless_all(
        [&](const DropCandidate& candidate) { return candidate.neighbor != get_sites(group)[1]; });
    return candidates;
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
                                          std::span<const DropCandidate> candidates) const {
    const NodeId node = group.origin.node;
    if (const std::optional site = find_unlinked_site(group)) {
      const auto entry = site_exclusions_.find(*site);
      return entry == site_exclusions_.end() ? std::nullopt : std::optional(entry->second);
    }
    if (group.reason == Outcome::kNoRoute) {
      // A packet that is propagating at a boundary can arrive at an excluded node.
      if (const std::optional id = downtimes_.find_exclusion(node, epoch_)) return id;
      const auto cut = cuts_.find(&group);
      return cut != cuts_.end() && cut->second ? cut->second : find_detected_failure(group);
    }
    if (group.reason == Outcome::kNodeFailed)
      return downtimes_.find_node_failure(node, group.totals.first_ns, group.totals.last_ns);
    std::set<std::optional<DowntimeId>> causes;
    for (const DropCandidate& candidate : candidates) causes.insert(candidate.downtime);
    return causes.size() == 1 ? *causes.begin() : std::nullopt;
  }

  LocatedDrops locate_group(const DropGroup& group) const {
    const std::vector candidates = list_likely_candidates(group);
    DropLocation location{.reason = group.reason,
                          .node = group.origin.node,
                          .unlinked_site = find_unlinked_site(group),
                          .is_reverse = group.origin.is_reverse,
                          .downtime = find_downtime(group, candidates)};
    DropTotals totals = group.totals;
    std::set<TransmitterId> transmitters;
    for (const DropCandidate& candidate : candidates) transmitters.insert(candidate.transmitter);
    if (transmitters.size() == 1) {
      location.transmitter = *transmitters.begin();
      if (candidates.size() < group.candidates.size()) totals.inferred_count = totals.packet_count;
    }
    return {location, totals};
  }

  /// If a transmitter has more drops than it counted, its inferred drops keep only their node.
  void discard_refuted_inferences(std::span<LocatedDrops> drops) const {
    std::map<std::optional<TransmitterId>, std::int64_t> excess_counts;
    for (const auto& [node, directions] : links_) {
      for (const auto& [neighbor, direction] : directions) {
        if (direction.drop_count > 0) excess_counts[direction.transmitter] -= direction.drop_count;
      }
    }
    for (const auto& [location, totals] : drops) {
      if (is_counted_by_link(location.reason))
        excess_counts[location.transmitter] += totals.packet_count;
    }
    for (auto& [location, totals] : drops) {
      if (!is_counted_by_link(location.reason) || excess_counts[location.transmitter] <= 0)
        continue;
      if (std::exchange(totals.inferred_count, 0) > 0) location.transmitter.reset();
    }
  }

  const DropContext& context_;
  const RunReader& reader_ = context_.reader;
  const DowntimeIndex& downtimes_ = context_.downtimes;
  const Scenario& catalog_ = reader_.get_catalog();
  Epoch epoch_;
  std::vector<DropGroup> groups_;
  LinkDrops links_;
  LinkDrops previous_links_;
  /// The neighbors to which the saved hops of a route period went.
  std::map<std::pair<FlowAtNode, std::optional<RoutePeriodId>>, std::set<NodeId>> next_nodes_;
  /// For kNoRoute: the failure that disconnects the group's node from the packets' target.
  std::map<const DropGroup*, std::optional<DowntimeId>> cuts_;
  std::map<NodeId, DowntimeId> site_exclusions_;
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
  return is_counted_by_link(reason) || reason == kLinkDown || reason == kLinkSetup;
}

std::vector<std::pair<DropLocation, DropTotals>> locate_drops(const RunReader& reader,
                                                              EpochRange epochs, FlowRange flows,
                                                              const DowntimeIndex& downtimes) {
  const Scenario& scenario = downtimes.get_scenario();
  DropContext context{reader, downtimes, {scenario, reader.get_catalog().epoch_ns}};
  if (downtimes.count_tables() > 0) context.ephemeris.emplace(scenario);
  const DropGroupReader group_reader(reader, downtimes, context.route_periods);
  DropsByLocation drops;
  std::mutex mutex;
  run_in_parallel(epochs.end - epochs.first, reader.choose_link_thread_count(),
                  [&](std::size_t index, unsigned /*thread_index*/) {
                    const Epoch epoch = epochs.first + index;
                    const auto epoch_drops =
                        EpochDropLocator(context, epoch, group_reader.read_groups(epoch, flows))
                            .locate_groups();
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
