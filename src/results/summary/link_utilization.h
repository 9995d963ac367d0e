// Quantities that follow from the links of one epoch.
#pragma once

#include <span>
#include <vector>

#include "model/orbit/cell_grid.h"
#include "model/scenario/link_classes.h"
#include "results/trace/topology_blocks.h"

namespace orbitwarp {

/// The bytes that would occupy the transmitter equally long at its nominal rate.
inline double compute_nominal_bytes(const LinkRecord& link, std::size_t direction) {
  const LinkAttributes& attributes = link.attributes;
  return link.counters[direction].bytes *
         (1.0 * kNominalRatePpm / attributes.get_elevation_ppm(direction)) *
         (1.0 * kNominalRatePpm / attributes.condition_ppm[direction]);
}

/// True if the satellite sends over `link` with the downlink that its terminals share.
inline bool has_shared_downlink(const Scenario& catalog, const LinkRecord& link) {
  return link.node_b >= catalog.get_router_count() && !link.attributes.has_rate_trace[kDownlink];
}

/// The rate of `link` from `sender`, before any change by its LinkAttributes.
std::int64_t get_nominal_rate_bps(const Scenario& catalog, const LinkRecord& link, NodeId sender);

/// The same after those changes.
inline std::int64_t get_mean_rate_bps(const Scenario& catalog, const LinkRecord& link,
                                      NodeId sender) {
  return link.attributes.scale_rate(get_nominal_rate_bps(catalog, link, sender),
                                    sender == link.node_a ? 0 : 1);
}

/// The link between two nodes in either order, or null. `links` are sorted.
const LinkRecord* find_link_record(std::span<const LinkRecord> links, NodeId node,
                                   NodeId other_node);

/// Sets the cells and their rates. `links` are all those of `epoch`.
void add_cell_downlinks(const TerminalCells& cells, Epoch epoch, std::span<LinkRecord> links);

/// Two values per link, from node_a and then from node_b: the share of `epoch` for which the
/// direction's transmitter was sending. A satellite's links to terminals share one transmitter,
/// or one for each cell. `links` are sorted, and have all such links of a satellite or none.
std::vector<double> compute_link_utilizations(const Scenario& catalog, Epoch epoch,
                                              std::span<const LinkRecord> links);

/// By terminal index (node id less the router count): its primary satellite, or kNoNode.
std::vector<NodeId> list_serving_satellites(const Scenario& catalog,
                                            std::span<const LinkRecord> links);

}  // namespace orbitwarp
