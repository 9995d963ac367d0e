#include "parallel/placement/channels.h"

#include <vector>

#include "base/failpoint.h"

namespace orbitwarp {

void connect_workers(const RouterGraph& graph, std::span<const UnitEdge> edges, Arena& arena,
                     Placement& placement, std::span<WorkerPlacement> workers) {
  const NodeMap& node_map = placement.node_map;
  const MachineLayout& layout = node_map.layout;
  const SliceGrid& slices = placement.slices;
  // Less than an epoch, so that the causality check fails before the transfer check does.
  const TimeNs overstatement_ns =
      is_failpoint_active("overstate_lookahead") ? 50 * kMillisecond : 0;
  std::vector<std::vector<Channel>> inputs(workers.size());
  std::vector<std::vector<PartitionIndex>> dependents(workers.size());
  placement.peers = arena.construct<PeerChannel>(layout.machine_count);
  std::vector<std::vector<PartitionIndex>> peer_senders(layout.machine_count);

  const auto add_link = [&](PartitionIndex sender, PartitionIndex receiver, const UnitEdge& edge) {
    if (receiver == kNoPartition || receiver == sender) return;
    // An owner with replicas is woken rarely, so that it executes many events each time that it
    // runs.
    const bool is_dependent =
        sender < workers.size() && !(node_map.has_replicas() && receiver < layout.owner_count);
    placement.has_zero_delay_inputs |= edge.min_delay_ns == 0;
    if (is_dependent && edge.min_delay_ns > 0)
      placement.worker_lookahead_ns = std::min(placement.worker_lookahead_ns, edge.min_delay_ns);
    auto channel = std::ranges::find(inputs[receiver], sender, &Channel::sender);
    if (channel == inputs[receiver].end()) {
      channel = inputs[receiver].insert(channel, {sender});
      if (is_dependent) dependents[sender].push_back(receiver);
    }
    for (std::size_t slice = 0; slice < slices.get_slice_count(); ++slice) {
      const TimeNs delay_ns = edge.link == kNoLink
                                  ? edge.min_delay_ns
                                  : graph.get_min_delay_ns(edge.link, slices.get_boundary_ns(slice),
                                                           slices.get_boundary_ns(slice + 1));
      channel->lookahead.add_link(slices, slice, delay_ns + overstatement_ns);
    }
  };
  const auto add_direction = [&](UnitId from, UnitId to, const UnitEdge& edge) {
    if (node_map.is_remote(from)) {
      const MachineIndex machine = node_map.owner_machines[from];
      placement.peers[machine].is_adjacent |= !node_map.is_remote(to);
      return add_link(layout.get_machine_partition(machine), node_map.workers[to], edge);
    }
    if (node_map.is_remote(to)) {
      const MachineIndex machine = node_map.owner_machines[to];
      placement.peers[machine].is_adjacent = true;
      TimeNs& lookahead_ns = placement.peers[machine].lookahead_ns;
      lookahead_ns = std::min(lookahead_ns, edge.min_delay_ns);
      if (std::ranges::count(peer_senders[machine], node_map.workers[from]) == 0)
        peer_senders[machine].push_back(node_map.workers[from]);
    }
    for (const PartitionIndex sender : node_map.get_workers(from)) {
      if (sender == kNoPartition) continue;
      for (const PartitionIndex receiver : node_map.get_dependent_workers(sender, from, to))
        add_link(sender, receiver, edge);
    }
  };
  for (const UnitEdge& edge : edges) {
    // Consecutive units mostly run in the same worker.
    UnitId previous = kNoUnit;
    for_each_receiver(node_map.units, edge, [&](UnitId unit) {
      if (previous != kNoUnit && node_map.workers[unit] == node_map.workers[previous] &&
          node_map.owner_machines[unit] == node_map.owner_machines[previous])
        return;
      previous = unit;
      add_direction(edge.sender, unit, edge);
    });
  }

  for (MachineIndex machine = 0; machine < layout.machine_count; ++machine)
    placement.peers[machine].senders = arena.copy(peer_senders[machine]);
  for (std::size_t worker = 0; worker < workers.size(); ++worker) {
    workers[worker].inputs = arena.copy(inputs[worker]);
    workers[worker].dependents = arena.copy(dependents[worker]);
  }
}

}  // namespace orbitwarp
