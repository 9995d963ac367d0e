#include "results/link_utilization.h"

namespace orbitwarp {
namespace {

/// A last epoch that is cut shorter counts as this long: one packet would otherwise fill it.
constexpr TimeNs kMinUtilizationWindowNs = kSecond;

/// The bytes that would occupy the transmitter equally long at its nominal rate.
double compute_nominal_bytes(const LinkRecord& link, std::size_t direction) {
  return link.counters[direction].bytes * (1.0 * kNominalRatePpm / link.attributes.rate_ppm);
}

}  // namespace

std::vector<double> compute_link_utilizations(const Scenario& catalog, Epoch epoch,
                                              std::span<const LinkRecord> links) {
  const NodeId first_terminal = catalog.get_router_count();
  std::vector<double> downlink_bytes(catalog.get_satellite_count());
  for (const LinkRecord& link : links) {
    if (link.node_b >= first_terminal)
      downlink_bytes[link.node_a] += compute_nominal_bytes(link, 0);
  }
  const TimeNs end_ns = catalog.get_boundary_ns(epoch + 1);
  const TimeNs window_ns = std::max(end_ns - catalog.get_boundary_ns(epoch),
                                    std::min({kMinUtilizationWindowNs, catalog.epoch_ns, end_ns}));
  const double window_s = static_cast<double>(window_ns) / kSecond;
  std::vector<double> utilizations;
  utilizations.reserve(2 * links.size());
  const auto add_direction = [&](NodeId from_node, NodeId to_node, double bytes) {
    // All bytes of a packet count in the epoch of its last bit, so the ratio can exceed 1.
    utilizations.push_back(
        std::min(8 * bytes / (window_s * get_link_rate_bps(catalog, from_node, to_node)), 1.0));
  };
  for (const LinkRecord& link : links) {
    add_direction(link.node_a, link.node_b,
                  link.node_b >= first_terminal ? downlink_bytes[link.node_a]
                                                : compute_nominal_bytes(link, 0));
    add_direction(link.node_b, link.node_a, compute_nominal_bytes(link, 1));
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
