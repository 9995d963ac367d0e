// Quantities that follow from the links of one epoch.
#pragma once

#include <span>
#include <vector>

#include "results/topology_blocks.h"
#include "scenario/link_classes.h"

namespace orbitwarp {

/// The nominal rate of the transmitter for one direction of a link.
inline std::int64_t get_link_rate_bps(const Scenario& scenario, NodeId from_node, NodeId to_node) {
  return get_link_parameters(scenario, find_link_class(scenario, from_node, to_node)).rate_bps;
}

/// Two values per link, from node_a and then from node_b: the share of `epoch` for which the
/// direction's transmitter was sending. A satellite's links to terminals share one transmitter.
std::vector<double> compute_link_utilizations(const Scenario& catalog, Epoch epoch,
                                              std::span<const LinkRecord> links);

/// By terminal index (node id less the router count): its primary satellite, or kNoNode.
std::vector<NodeId> list_serving_satellites(const Scenario& catalog,
                                            std::span<const LinkRecord> links);

}  // namespace orbitwarp
