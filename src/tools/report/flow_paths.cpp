#include "tools/report/flow_paths.h"

#include <algorithm>
#include <map>
#include <queue>
#include <tuple>

#include "model/orbit/earth.h"

namespace orbitwarp {

std::vector<NodeId> find_sampled_path(const RunReader& reader, Epoch epoch, FlowId flow_id,
                                      bool is_reverse) {
  const Flow& flow = reader.get_catalog().flows[flow_id];
  const TimeNs start_ns = reader.get_catalog().get_boundary_ns(epoch);
  std::vector<NodeId> path;
  PacketId packet = 0;
  auto hops = reader.read_rows<HopRecord>({epoch, epoch + 1}, {flow_id, flow_id + 1});
  for (; hops.has_row(); hops.advance()) {
    const HopRecord& hop = hops.get_row();
    if (hop.hop == 0 && hop.enqueue_ns >= start_ns) {
      path = {hop.from_node};
      packet = hop.packet;
    }
    if (path.empty() || hop.packet != packet) continue;
    path.push_back(hop.to_node);
    if (packet % 2 == (is_reverse ? 1 : 0) && path.back() == get_packet_destination(flow, packet))
      return path;
  }
  return {};
}

LinkGraph::LinkGraph(const RunReader& reader, const Ephemeris& ephemeris, Epoch epoch,
                     NodeId relay_count, std::span<const FlowId> flows)
    : catalog_(reader.get_catalog()),
      ephemeris_(ephemeris),
      midpoint_ns_(epoch * catalog_.epoch_ns + catalog_.epoch_ns / 2),
      relay_count_(relay_count) {
  std::vector<bool> is_included(relay_count, true);
  is_included.resize(catalog_.get_node_count());
  for (const FlowId flow : flows)
    is_included[catalog_.flows[flow].source] = is_included[catalog_.flows[flow].destination] = true;
  for (const LinkRecord& link : reader.read_links_without_cells(epoch)) {
    if (link.attributes.is_secondary || link.attributes.is_backup || !is_included[link.node_a] ||
        !is_included[link.node_b])
      continue;
    neighbors_[link.node_a].push_back(link.node_b);
    neighbors_[link.node_b].push_back(link.node_a);
  }
  for (const TerrestrialLink& link : catalog_.terrestrial_links) {
    const double light_time_ns = compute_light_time_ns(link.node_a, link.node_b);
    if (link.delay_ns < min_stretch_ * light_time_ns) min_stretch_ = link.delay_ns / light_time_ns;
  }
}

double LinkGraph::compute_light_time_ns(NodeId node, NodeId other_node) const {
  return kLightNsPerKm * get_distance(ephemeris_.get_position(node, midpoint_ns_),
                                      ephemeris_.get_position(other_node, midpoint_ns_));
}

double LinkGraph::compute_delay_ns(NodeId node, NodeId neighbor) const {
  const TerrestrialLink* link = catalog_.find_terrestrial_link(node, neighbor);
  return link == nullptr ? compute_light_time_ns(node, neighbor) : link->delay_ns;
}

// A* search. Its lower bound is the light time to the destination, times `min_stretch_`.
std::vector<NodeId> LinkGraph::find_shortest_path(NodeId source, NodeId destination) const {
  // The bound on the whole path, the delay so far, the node and its predecessor.
  using Candidate = std::tuple<double, double, NodeId, NodeId>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  std::map<NodeId, NodeId> predecessors;
  candidates.emplace(0, 0, source, kNoNode);
  while (!predecessors.contains(destination)) {
    if (candidates.empty()) return {};
    const auto [bound_ns, delay_ns, node, predecessor] = candidates.top();
    candidates.pop();
    if (!predecessors.emplace(node, predecessor).second) continue;
    if (!neighbors_.contains(node)) continue;
    for (const NodeId next : neighbors_.at(node)) {
      if ((next != destination && next >= relay_count_) || predecessors.contains(next)) continue;
      const double next_ns = delay_ns + compute_delay_ns(node, next);
      candidates.emplace(next_ns + min_stretch_ * compute_light_time_ns(next, destination), next_ns,
                         next, node);
    }
  }
  std::vector<NodeId> path;
  for (NodeId node = destination; node != kNoNode; node = predecessors[node]) path.push_back(node);
  std::ranges::reverse(path);
  return path;
}

}  // namespace orbitwarp
