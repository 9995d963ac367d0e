#include "results/summary/link_utilization.h"

#include <tsl/robin_map.h>

#include "model/orbit/beam_allocation.h"
#include "results/trace/record_hash.h"

namespace orbitwarp {
namespace {

/// A last epoch that is cut shorter counts as this long: one packet would otherwise fill it.
constexpr TimeNs kMinUtilizationWindowNs = kSecond;

/// The rate of the nominal class of one direction of a link.
std::int64_t get_link_rate_bps(const Scenario& scenario, NodeId from_node, NodeId to_node) {
  return get_link_parameters(scenario, find_link_class(scenario, from_node, to_node)).rate_bps;
}

/// A satellite, and a cell or kNoCell.
using DownlinkKey = std::pair<NodeId, CellId>;

struct DownlinkHash {
  std::size_t operator()(DownlinkKey key) const {
    return hash_words(key.first, key.second, 0, 0, 0, 0);
  }
};

}  // namespace

std::int64_t get_nominal_rate_bps(const Scenario& catalog, const LinkRecord& link, NodeId sender) {
  if (sender == link.node_b) return get_link_rate_bps(catalog, sender, link.node_a);
  return link.cell == kNoCell ? get_link_rate_bps(catalog, sender, link.node_b) : link.cell_bps;
}

const LinkRecord* find_link_record(std::span<const LinkRecord> links, NodeId node,
                                   NodeId other_node) {
  const LinkEnds ends{std::min(node, other_node), std::max(node, other_node)};
  const auto link = std::ranges::lower_bound(links, ends, std::less<LinkEnds>());
  return link != links.end() && *link == ends ? &*link : nullptr;
}

void add_cell_downlinks(const Scenario& catalog, Epoch epoch, std::span<LinkRecord> links) {
  const auto [downlinks, downlink_indices] = allocate_beams(catalog, epoch, links);
  for (std::size_t index = 0; index < downlink_indices.size(); ++index) {
    if (links[index].node_b < catalog.get_router_count()) continue;
    links[index].cell = downlinks[downlink_indices[index]].cell;
    links[index].cell_bps = downlinks[downlink_indices[index]].rate_bps;
  }
}

std::vector<double> compute_link_utilizations(const Scenario& catalog, Epoch epoch,
                                              std::span<const LinkRecord> links) {
  const NodeId first_terminal = catalog.get_router_count();
  std::vector<double> satellite_bytes(catalog.get_satellite_count());
  tsl::robin_map<DownlinkKey, double, DownlinkHash> cell_bytes;
  const auto get_downlink_bytes = [&](const LinkRecord& link) -> double& {
    return link.cell == kNoCell ? satellite_bytes[link.node_a]
                                : cell_bytes[{link.node_a, link.cell}];
  };
  for (const LinkRecord& link : links) {
    if (link.node_b >= first_terminal) get_downlink_bytes(link) += compute_nominal_bytes(link, 0);
  }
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
  for (const LinkRecord& link : links) {
    add_direction(
        link, link.node_a,
        link.node_b >= first_terminal ? get_downlink_bytes(link) : compute_nominal_bytes(link, 0));
    add_direction(link, link.node_b, compute_nominal_bytes(link, 1));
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
