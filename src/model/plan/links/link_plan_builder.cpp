#include "model/plan/links/link_plan_builder.h"

#include <numeric>

#include "base/hash.h"
#include "model/orbit/site_conditions.h"
#include "model/plan/links/sorted_links.h"

namespace orbitwarp {

namespace {

/// Each step fills in some members of `plan`.
struct LinkPlanBuilder {
  const EpochGeometry& geometry;
  const Scenario& scenario;
  std::span<const NodePair> previous_pairs;
  std::span<const NodePair> pairs;
  const HandoverPlanner& terminals;
  std::span<const Backup> gateway_backups;
  std::span<const Backup> terminal_backups;
  Arena& arena;
  LinkPlan plan;

  bool has_secondary_links() const {
    return scenario.terminals.antennas > 1 || !terminal_backups.empty();
  }
  bool is_secondary(NodePair link) const {
    return has_secondary_links() && link.node_b >= scenario.get_router_count() &&
           terminals.get_assignment().get_first_satellite(link.node_b) != link.node_a;
  }

  bool is_backup(LinkIndex index) const {
    return plan.find_gateway_backup(index) != nullptr ||
           (!terminal_backups.empty() && is_secondary(pairs[index]) &&
            terminals.get_assignment().get_satellites(pairs[index].node_b).size() == 1);
  }

  void build_gateway_backups() {
    std::vector<GatewayBackup> backups;
    for (const Backup& backup : gateway_backups) {
      const auto find_link = [&](NodeId satellite) -> LinkIndex {
        return std::ranges::lower_bound(pairs, NodePair{satellite, backup.site}) - pairs.begin();
      };
      backups.push_back(
          {find_link(backup.satellite), find_link(backup.failed_satellite), backup.detected_ns});
      plan.first_backup_ns =
          std::min(plan.first_backup_ns, std::max(backup.detected_ns, plan.start_ns));
    }
    std::ranges::sort(backups, {}, &GatewayBackup::link);
    plan.gateway_backups = arena.copy(backups);
  }

  void build_backup_starts() {
    if (terminal_backups.empty()) return;
    const auto starts_ns = arena.construct<TimeNs>(scenario.terminals.sites.size(), kInfiniteTime);
    for (const Backup& backup : terminal_backups) {
      starts_ns[backup.site - scenario.get_router_count()] =
          std::max(backup.detected_ns, plan.start_ns);
    }
    plan.backup_starts_ns = starts_ns;
    plan.first_backup_ns = std::min(plan.first_backup_ns, std::ranges::min(starts_ns));
  }

  /// Counts the changes, and returns the previous index of each link.
  std::vector<LinkIndex> compare_with_previous_epoch() {
    std::vector<LinkIndex> previous_indexes(pairs.size());
    std::vector<std::uint8_t> is_changed(scenario.get_node_count());
    const auto mark_ends = [flags = is_changed.data()](NodePair pair) {
      flags[pair.node_a] = flags[pair.node_b] = 1;
    };
    const auto record_link = [&](LinkIndex index, LinkIndex previous_index) {
      previous_indexes[index] = previous_index;
      if (previous_index == kNoLink) mark_ends(pairs[index]);
    };
    match_links(previous_pairs, pairs, record_link, mark_ends);
    plan.links_added = std::ranges::count(previous_indexes, kNoLink);
    plan.links_removed = previous_pairs.size() + plan.links_added - pairs.size();
    plan.nodes_changed = std::ranges::count(is_changed, 1);
    return previous_indexes;
  }

  void build_links(const DelayFitter& fitter) {
    constexpr std::size_t kLinkCostNs = 40;
    const std::vector<LinkIndex> previous_indexes = compare_with_previous_epoch();
    const std::span<Link> links = arena.allocate<Link>(pairs.size());
    std::vector<std::uint64_t> chunk_hashes(ThreadBudget::count_chunks(links.size()));
    geometry.get_threads().run_chunks(
        links.size(), kLinkCostNs, [&](std::size_t begin, std::size_t end) {
          for (std::size_t index = begin; index < end; ++index) {
            const auto [node_a, node_b] = pairs[index];
            links[index] = {node_a,
                            node_b,
                            previous_indexes[index],
                            {geometry.find_link_class(node_a, node_b),
                             geometry.find_link_class(node_b, node_a)},
                            is_secondary(pairs[index]),
                            is_backup(index)};
          }
          const std::span<Link> chunk = links.subspan(begin, end - begin);
          fitter.fit_delays(chunk);
          chunk_hashes[begin / ThreadBudget::kChunkSize] = hash_bytes(view_range_bytes(chunk));
        });
    plan.links = links;
    plan.link_classes = arena.copy(list_link_classes(scenario));
    plan.link_hash = hash_bytes(view_range_bytes(chunk_hashes), plan.epoch);
  }

  void build_conditions() {
    if (!scenario.has_link_conditions()) return;
    constexpr std::size_t kLinkCostNs = 80;
    const SiteConditions sites(scenario, geometry.get_ephemeris(), plan.epoch);
    const auto conditions = arena.allocate<LinkConditions>(pairs.size());
    geometry.get_threads().run_chunks(
        pairs.size(), kLinkCostNs, [&](std::size_t begin, std::size_t end) {
          for (std::size_t index = begin; index < end; ++index) {
            const Link& link = plan.links[index];
            conditions[index] =
                sites.describe_link(link.node_a, link.node_b, link.previous_index == kNoLink);
            if (!link.is_backup) continue;
            conditions[index].setup_ns =
                draw_backup_setup_lengths(scenario, link.node_b, plan.epoch);
            for (TimeNs& setup_ns : conditions[index].setup_ns)
              setup_ns += plan.get_takeover_ns(index) - plan.start_ns;
          }
        });
    plan.conditions = conditions;
    plan.link_hash = hash_bytes(view_range_bytes(conditions), plan.link_hash);
  }

  /// Builds first_port and terminal_links, and returns the links between routers.
  std::vector<LinkIndex> index_links() {
    const NodeId router_count = scenario.get_router_count();
    const auto first_port = arena.construct<std::uint32_t>(router_count + 1);
    const auto terminal_links =
        arena.construct<LinkIndex>(scenario.terminals.sites.size(), kNoLink);
    const auto secondary_links =
        arena.construct<LinkIndex>(has_secondary_links() ? terminal_links.size() : 0, kNoLink);
    std::vector<LinkIndex> router_links;
    router_links.reserve(pairs.size());
    for (LinkIndex index = 0; index < pairs.size(); ++index) {
      const auto [node_a, node_b] = pairs[index];
      if (node_b >= router_count) {
        (is_secondary(pairs[index]) ? secondary_links : terminal_links)[node_b - router_count] =
            index;
        continue;
      }
      ++first_port[node_a + 1];
      ++first_port[node_b + 1];
      router_links.push_back(index);
    }
    std::partial_sum(first_port.begin(), first_port.end(), first_port.begin());
    plan.first_port = first_port;
    plan.terminal_links = terminal_links;
    plan.secondary_links = secondary_links;
    return router_links;
  }

  /// In link order, a router meets its lower neighbors first and each group in ascending order.
  void build_ports(std::span<const LinkIndex> router_links) {
    const std::span<Port> ports = arena.allocate<Port>(plan.first_port.back());
    std::vector<std::uint32_t> next_port(plan.first_port.begin(), plan.first_port.end());
    for (const LinkIndex index : router_links) {
      const auto [node_a, node_b] = pairs[index];
      ports[next_port[node_a]++] = {node_b, index};
      ports[next_port[node_b]++] = {node_a, index};
    }
    plan.ports = ports;
  }

  void build_cell_downlinks() {
    std::function<bool(LinkIndex)> is_backup_link;
    if (!terminal_backups.empty())
      is_backup_link = [&](LinkIndex index) { return plan.links[index].is_backup; };
    const BeamAllocation allocation =
        allocate_beams(geometry.get_cells(), plan.epoch, pairs, is_backup_link);
    plan.cell_downlinks = arena.copy(allocation.downlinks);
    plan.downlink_indices = arena.copy(allocation.downlink_indices);
    plan.cell_queue_bytes = scenario.terminals.queue_bytes;
  }

  void count_handovers() {
    const NodeId router_count = scenario.get_router_count();
    const auto primary_satellites = arena.allocate<NodeId>(plan.terminal_links.size());
    const auto previous_satellites = arena.allocate<NodeId>(plan.terminal_links.size());
    for (NodeId index = 0; index < previous_satellites.size(); ++index) {
      const NodeId before =
          terminals.get_previous_assignment().get_first_satellite(router_count + index);
      const NodeId after = terminals.get_assignment().get_first_satellite(router_count + index);
      primary_satellites[index] = after;
      previous_satellites[index] = before;
      plan.handovers += (before != kNoNode) & (after != kNoNode) & (before != after);
    }
    plan.primary_satellites = primary_satellites;
    plan.previous_satellites = previous_satellites;
  }
};

}  // namespace

LinkPlan build_link_plan(const EpochGeometry& geometry, const DelayFitter& fitter,
                         std::span<const NodePair> previous_links, std::span<const NodePair> links,
                         const HandoverPlanner& terminals, std::span<const Backup> backups,
                         Arena& arena) {
  const Scenario& scenario = geometry.get_scenario();
  const LinkPlan empty_plan{.epoch = geometry.get_epoch(),
                            .start_ns = geometry.get_start_ns(),
                            .end_ns = scenario.get_boundary_ns(geometry.get_epoch() + 1),
                            .access_delay_ns = scenario.access_delay_ns};
  const auto first_terminal_backup =
      std::ranges::lower_bound(backups, scenario.get_router_count(), {}, &Backup::site);
  LinkPlanBuilder builder{geometry,
                          scenario,
                          previous_links,
                          links,
                          terminals,
                          {backups.begin(), first_terminal_backup},
                          {first_terminal_backup, backups.end()},
                          arena,
                          empty_plan};
  builder.build_gateway_backups();
  builder.build_links(fitter);
  builder.build_ports(builder.index_links());
  builder.build_backup_starts();
  builder.build_conditions();
  builder.build_cell_downlinks();
  builder.count_handovers();
  return builder.plan;
}

}  // namespace orbitwarp
