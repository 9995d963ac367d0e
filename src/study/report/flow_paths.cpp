#include "study/report/flow_paths.h"

#include <algorithm>
#include <map>
#include <queue>
#include <tuple>

namespace orbitwarp {

std::vector<NodeId> find_sampled_path(const RunReader& reader, Epoch epoch, FlowId flow_id) {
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
    if (path.front() == flow.source && path.back() == flow.destination) return path;
  }
  return {};
}

LinkGraph::LinkGraph(const RunReader& reader, const Ephemeris& ephemeris, Epoch epoch,
                     bool gateways_relay)
    : catalog_(reader.get_catalog()),
      ephemeris_(ephemeris),
      midpoint_ns_(epoch * catalog_.epoch_ns + catalog_.epoch_ns / 2),
      gateways_relay_(gateways_relay),
      neighbors_(catalog_.get_node_count()) {
  for (const LinkRecord& link : reader.read_links_without_counters(epoch)) {
    neighbors_[link.node_a].push_back(link.node_b);
    neighbors_[link.node_b].push_back(link.node_a);
  }
}

bool LinkGraph::can_relay(NodeId node) const {
  const NodeKind kind = catalog_.get_node_kind(node);
  return kind == NodeKind::kSatellite || (kind == NodeKind::kGateway && gateways_relay_);
}

// A* search. The straight line to the destination is its lower bound.
std::vector<NodeId> LinkGraph::find_shortest_path(NodeId source, NodeId destination) const {
  // The bound on the whole path, the length so far, the node and its predecessor.
  using Candidate = std::tuple<double, double, NodeId, NodeId>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  std::map<NodeId, NodeId> predecessors;
  const Vector3 end_position = ephemeris_.get_position(destination, midpoint_ns_);
  candidates.emplace(0, 0, source, kNoNode);
  while (!predecessors.contains(destination)) {
    if (candidates.empty()) return {};
    const auto [bound_km, length_km, node, predecessor] = candidates.top();
    candidates.pop();
    if (!predecessors.emplace(node, predecessor).second) continue;
    const Vector3 position = ephemeris_.get_position(node, midpoint_ns_);
    for (const NodeId next : neighbors_[node]) {
      if ((next != destination && !can_relay(next)) || predecessors.contains(next)) continue;
      const Vector3 next_position = ephemeris_.get_position(next, midpoint_ns_);
      const double next_km = length_km + get_distance(position, next_position);
      candidates.emplace(next_km + get_distance(next_position, end_position), next_km, next, node);
    }
  }
  std::vector<NodeId> path;
  for (NodeId node = destination; node != kNoNode; node = predecessors[node]) path.push_back(node);
  std::ranges::reverse(path);
  return path;
}

}  // namespace orbitwarp
