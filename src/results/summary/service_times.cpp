#include "results/summary/service_times.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

#include "model/scenario/link_failures.h"
#include "results/summary/link_utilization.h"

namespace orbitwarp {
namespace {

/// The links of one epoch, and which of them and of the nodes are failed.
class ServiceNetwork {
 public:
  ServiceNetwork(const Scenario& catalog, std::span<const LinkRecord> previous_links,
                 std::span<const LinkRecord> links)
      : catalog_(catalog),
        links_(links),
        terminals_(catalog.terminals.sites.size()),
        node_failure_counts_(catalog.get_node_count()),
        link_failure_counts_(links.size()) {
    auto previous = previous_links.begin();
    for (std::uint32_t index = 0; index < links.size(); ++index) {
      const LinkEnds& link = links[index];
      if (links[index].attributes.takeover_ns >= 0)
        takeovers_.emplace(links[index].attributes.takeover_ns, index);
      if (link.node_b < first_terminal_) {
        // The backup of a gateway counts as failed until its takeover.
        link_failure_counts_[index] = links[index].attributes.is_backup ? 1 : 0;
        if (link.node_a < catalog.get_satellite_count()) router_links_.push_back(index);
        continue;
      }
      while (previous != previous_links.end() && *previous < link) ++previous;
      Terminal& terminal = terminals_[link.node_b - first_terminal_];
      if (links[index].attributes.is_backup) continue;
      const bool is_old = previous != previous_links.end() && *previous == link;
      const TimeNs drawn_ns = links[index].attributes.setup_ns;
      const TimeNs setup_ns = drawn_ns >= 0 ? drawn_ns : is_old ? 0 : catalog.terminals.setup_ns;
      terminal.setup_ns = std::min(terminal.setup_ns, setup_ns);
      if (links[index].attributes.is_secondary) continue;
      terminal.primary_link = index;
      terminal.satellite = link.node_a;
    }
  }

  std::uint64_t count_unlinked_terminals() const {
    return std::ranges::count(terminals_, kNoNode, &Terminal::satellite);
  }

  /// `change` is 1 at the start of `failure`, and -1 at its end.
  void apply_failure(const Downtime& failure, int change) {
    for (const NodeId node : failure.nodes) node_failure_counts_[node] += change;
    for (const auto& [node_a, node_b] : failure.links) {
      if (const LinkRecord* const link = find_link_record(links_, node_a, node_b))
        link_failure_counts_[link - links_.data()] += change;
    }
    if (failure.laser_fraction == 0) return;
    for (const std::uint32_t index : router_links_) {
      if (link_failures_.includes_link(failure, links_[index].node_a, links_[index].node_b))
        link_failure_counts_[index] += change;
    }
  }

  /// By the time from the boundary: the links that replace failed ones.
  const std::multimap<TimeNs, std::uint32_t>& get_takeovers() const { return takeovers_; }
  void apply_takeovers(TimeNs offset_ns) {
    for (auto [entry, end] = takeovers_.equal_range(offset_ns); entry != end; ++entry) {
      const LinkRecord& link = links_[entry->second];
      if (link.node_b < first_terminal_) {
        --link_failure_counts_[entry->second];
        continue;
      }
      terminals_[link.node_b - first_terminal_] = {link.node_a, entry->second,
                                                   link.attributes.setup_ns};
    }
  }

  /// Adds an interval with the current failures, which starts `offset_ns` after the boundary.
  void add_interval(TimeNs offset_ns, TimeNs length_ns, ServiceTimes& times) const {
    const std::vector<bool> is_served = list_served_terminals();
    __int128_t setup_ns = 0;
    for (std::size_t index = 0; index < terminals_.size(); ++index) {
      if (is_served[index])
        setup_ns += std::clamp<TimeNs>(terminals_[index].setup_ns - offset_ns, 0, length_ns);
    }
    times.unserved_ns += static_cast<double>(length_ns) * std::ranges::count(is_served, false);
    times.setup_ns += static_cast<double>(setup_ns);
  }

 private:
  struct Terminal {
    NodeId satellite = kNoNode;
    std::uint32_t primary_link = 0;
    /// The shortest of its links.
    TimeNs setup_ns = kInfiniteTime;
  };

  bool is_working(std::uint32_t link, NodeId node_a, NodeId node_b) const {
    return (link_failure_counts_[link] | node_failure_counts_[node_a] |
            node_failure_counts_[node_b]) == 0;
  }

  /// By terminal index: a satellite that represents those that it can reach, or kNoNode if its link
  /// does not work. All satellites that reach a gateway have the satellite count instead.
  std::vector<NodeId> find_components() const {
    const NodeId ground = catalog_.get_satellite_count();
    boost::disjoint_sets_with_storage<> sets(ground + 1);
    for (const std::uint32_t index : router_links_) {
      const LinkEnds& link = links_[index];
      if (is_working(index, link.node_a, link.node_b))
        sets.union_set(link.node_a, std::min(link.node_b, ground));
    }
    const NodeId ground_set = sets.find_set(ground);
    std::vector<NodeId> components(terminals_.size(), kNoNode);
    for (std::size_t index = 0; index < terminals_.size(); ++index) {
      const auto [satellite, link, setup_ns] = terminals_[index];
      if (satellite == kNoNode || !is_working(link, satellite, first_terminal_ + index)) continue;
      const NodeId set = sets.find_set(satellite);
      components[index] = set == ground_set ? ground : set;
    }
    return components;
  }

  /// By terminal index.
  std::vector<bool> list_served_terminals() const {
    const std::vector<NodeId> components = find_components();
    std::vector<bool> reaches_peer(terminals_.size());
    std::vector<bool> has_linked_peer(terminals_.size());
    const auto lacks_gateway = [&](NodeId set) { return set < catalog_.get_satellite_count(); };
    if (std::ranges::any_of(components, lacks_gateway)) {
      for (const Flow& flow : catalog_.flows) {
        if (std::min(flow.source, flow.destination) < first_terminal_) continue;
        const NodeId source = flow.source - first_terminal_;
        const NodeId destination = flow.destination - first_terminal_;
        if (components[source] == kNoNode || components[destination] == kNoNode) continue;
        has_linked_peer[source] = has_linked_peer[destination] = true;
        if (components[source] == components[destination])
          reaches_peer[source] = reaches_peer[destination] = true;
      }
    }
    std::vector<bool> is_served(terminals_.size());
    for (std::size_t index = 0; index < terminals_.size(); ++index) {
      is_served[index] = components[index] != kNoNode &&
                         (!lacks_gateway(components[index]) || reaches_peer[index] ||
                          (catalog_.gateways.sites.empty() && !has_linked_peer[index]));
    }
    return is_served;
  }

  const Scenario& catalog_;
  NodeId first_terminal_ = catalog_.get_router_count();
  LinkFailures link_failures_{catalog_};
  std::span<const LinkRecord> links_;
  /// The indices of the laser links and of the gateways' ground links.
  std::vector<std::uint32_t> router_links_;
  std::vector<Terminal> terminals_;
  std::multimap<TimeNs, std::uint32_t> takeovers_;
  std::vector<std::int32_t> node_failure_counts_;
  std::vector<std::int32_t> link_failure_counts_;
};

}  // namespace

ServiceTimes compute_service_times(const Scenario& catalog, Epoch epoch,
                                   std::span<const LinkRecord> previous_links,
                                   std::span<const LinkRecord> links, TimeNs saved_ns) {
  if (catalog.terminals.sites.empty()) return {};
  const TimeNs start_ns = catalog.get_boundary_ns(epoch);
  const TimeNs end_ns = std::min(catalog.get_boundary_ns(epoch + 1), saved_ns);
  std::map<TimeNs, std::vector<std::pair<const Downtime*, int>>> changes = {{end_ns, {}}};
  for (const Downtime& failure : catalog.failures) {
    const TimeNs first_ns = std::max(failure.start_ns, start_ns);
    if (first_ns >= std::min(failure.stop_ns, end_ns)) continue;
    changes[first_ns].emplace_back(&failure, 1);
    if (failure.stop_ns < end_ns) changes[failure.stop_ns].emplace_back(&failure, -1);
  }

  ServiceNetwork network(catalog, previous_links, links);
  for (const auto& [offset_ns, link] : network.get_takeovers())
    changes.try_emplace(std::min(start_ns + offset_ns, end_ns));
  ServiceTimes times{.unlinked_terminal_count = network.count_unlinked_terminals()};
  TimeNs from_ns = start_ns;
  for (const auto& [to_ns, failures] : changes) {
    if (to_ns > from_ns) network.add_interval(from_ns - start_ns, to_ns - from_ns, times);
    for (const auto& [failure, change] : failures) network.apply_failure(*failure, change);
    network.apply_takeovers(to_ns - start_ns);
    from_ns = to_ns;
  }
  return times;
}

}  // namespace orbitwarp
