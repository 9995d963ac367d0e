#include "results/summary/link_utilization.h"

#include <tsl/robin_map.h>

#include <algorithm>

#include "model/orbit/beam_allocation.h"

namespace orbitwarp {
namespace {

/// A last epoch that is cut shorter counts as this long: one packet would otherwise fill it.
constexpr TimeNs kMinUtilizationWindowNs = kSecond;

/// The rate of the nominal class of one direction of a link.
std::int64_t get_link_rate_bps(const Scenario& scenario, NodeId from_node, NodeId to_node) {
  return get_link_parameters(scenario, find_link_class(scenario, from_node, to_node)).rate_bps;
}

/// Cell ids are close to each other, and tsl::robin_map uses only the low bits of a hash.
struct CellHash {
  std::size_t operator()(CellId cell) const { return cell * 0x9e3779b97f4a7c15 >> 32; }
};

}  // namespace

std::int64_t get_nominal_rate_bps(const Scenario& catalog, const LinkRecord& link, NodeId sender) {
  if (sender == link.node_b) return get_link_rate_bps(catalog, sender, link.node_a);
  return link.cell == kNoCell || link.attributes.has_rate_trace[kDownlink]
             ? get_link_rate_bps(catalog, sender, link.node_b)
             : link.cell_bps;
}

const LinkRecord* find_link_record(std::span<const LinkRecord> links, NodeId node,
                                   NodeId other_node) {
  const LinkEnds ends{std::min(node, other_node), std::max(node, other_node)};
  const auto link = std::ranges::lower_bound(links, ends, std::less<LinkEnds>());
  return link != links.end() && *link == ends ? &*link : nullptr;
}

void add_cell_downlinks(const TerminalCells& cells, Epoch epoch, std::span<LinkRecord> links) {
  const NodeId first_terminal = cells.get_scenario().get_router_count();
  const auto [downlinks, downlink_indices] = allocate_beams(
      cells, epoch, links, [&](std::uint32_t index) { return links[index].attributes.is_backup; });
  for (std::size_t index = 0; index < downlink_indices.size(); ++index) {
    if (links[index].node_b < first_terminal) continue;
    links[index].cell = downlinks[downlink_indices[index]].cell;
    links[index].cell_bps = downlinks[downlink_indices[index]].rate_bps;
  }
}

std::vector<double> compute_link_utilizations(const Scenario& catalog, Epoch epoch,
                                              std::span<const LinkRecord> links) {
  const TimeNs end_ns = catalog.get_boundary_ns(epoch + 1);
  const TimeNs window_ns = std::max(end_ns - catalog.get_boundary_ns(epoch),
                                    std::min({kMinUtilizationWindowNs, catalog.epoch_ns, end_ns}));
  const double window_s = static_cast<double>(window_ns) / kSecond;
  std::vector<double> utilizations;
  utilizations.reserve(2 * links.size());
  const auto add_direction = [&](const LinkRecord& link, NodeId sender, double bytes) {
    // All bytes of a packet count in the epoch of its last bit, so the ratio can exceed 1.
    utilizations.push_back(
        bytes == 0
            ? 0
            : std::min(8 * bytes / (window_s * get_nominal_rate_bps(catalog, link, sender)), 1.0));
  };
  // One satellite at a time, so that the sums stay in the cache. Without beams, the key is kNoCell.
  tsl::robin_map<CellId, double, CellHash> downlink_bytes;
  for (auto begin = links.begin(); begin != links.end();) {
    const auto end = std::find_if(
        begin, links.end(), [&](const LinkRecord& link) { return link.node_a != begin->node_a; });
    const std::span node_links(std::exchange(begin, end), end);
    downlink_bytes.clear();
    for (const LinkRecord& link : node_links) {
      if (has_shared_downlink(catalog, link))
        downlink_bytes[link.cell] += compute_nominal_bytes(link, 0);
    }
    for (const LinkRecord& link : node_links) {
      add_direction(link, link.node_a,
                    has_shared_downlink(catalog, link) ? downlink_bytes[link.cell]
                                                       : compute_nominal_bytes(link, 0));
      add_direction(link, link.node_b, compute_nominal_bytes(link, 1));
    }
  }
  return utilizations;
}

std::vector<NodeId> list_serving_satellites(const Scenario& catalog,
                                            std::span<const LinkRecord> links) {
  const NodeId first_terminal = catalog.get_router_count();
  std::vector<NodeId> satellites(catalog.terminals.sites.size(), kNoNode);
  for (const LinkRecord& link : links) {
    if (link.node_b >= first_terminal && !link.attributes.is_secondary)
      satellites[link.node_b - first_terminal] = link.node_a;
  }
  return satellites;
}

}  // namespace orbitwarp
