#include "parallel/placement/channels.h"

#include <map>
#include <vector>

#include "base/failpoint.h"
#include "parallel/placement/cut_order.h"

namespace orbitwarp {
namespace {

class ChannelBuilder {
 public:
  ChannelBuilder(const RouterGraph& graph, Placement& placement)
      : graph_(graph),
        placement_(placement),
        node_map_(placement.node_map),
        layout_(node_map_.layout),
        inputs_(layout_.get_worker_count()),
        dependents_(layout_.get_worker_count()),
        peer_senders_(layout_.machine_count) {}

  /// Adds the channels that carry the packets of `edge` for unit `receiver`.
  void add_edge(const UnitEdge& edge, UnitId receiver) {
    const UnitId sender = edge.sender;
    if (!node_map_.is_run_by(sender, layout_.machine)) {
      const MachineIndex machine = node_map_.owner_machines[sender];
      placement_.peers[machine].is_adjacent |= node_map_.is_run_by(receiver, layout_.machine);
      for (const PartitionIndex worker : node_map_.get_workers(receiver))
        add_link(layout_.get_machine_partition(machine), worker, edge);
      return;
    }
    for (const PartitionIndex worker : node_map_.get_workers(sender)) {
      if (worker == kNoPartition) continue;
      for (const PartitionIndex dependent :
           node_map_.get_dependent_workers(worker, sender, receiver))
        add_link(worker, dependent, edge);
    }
    const PartitionIndex owner = node_map_.workers[sender];
    if (owner == kNoPartition) return;
    node_map_.for_each_dependent_machine(sender, receiver, [&](MachineIndex machine) {
      PeerChannel& peer = placement_.peers[machine];
      peer.is_adjacent = true;
      peer.min_delay_ns = std::min(peer.min_delay_ns, edge.min_delay_ns);
      if (std::ranges::count(peer_senders_[machine], owner) == 0)
        peer_senders_[machine].push_back(owner);
    });
  }

  void store_channels(Arena& arena, std::span<WorkerPlacement> workers) const {
    for (MachineIndex machine = 0; machine < layout_.machine_count; ++machine)
      placement_.peers[machine].senders = arena.copy(peer_senders_[machine]);
    for (std::size_t worker = 0; worker < workers.size(); ++worker) {
      workers[worker].inputs = arena.copy(inputs_[worker]);
      workers[worker].dependents = arena.copy(dependents_[worker]);
    }
    std::vector<CutEdge> edges;
    edges.reserve(min_delays_ns_.size());
    for (const auto& [ends, delay_ns] : min_delays_ns_)
      edges.push_back({ends.first, ends.second, delay_ns});
    const CutOrder order = order_cut(std::move(edges), workers.size());
    placement_.worker_lookahead_ns = order.lookahead_ns;
    placement_.ordered_depth = order.depth;
  }

 private:
  void add_link(PartitionIndex sender, PartitionIndex receiver, const UnitEdge& edge) {
    if (receiver == kNoPartition || receiver == sender) return;
    // An owner in a replicated epoch is woken rarely, so that it executes many events each time.
    const bool is_dependent = sender < layout_.get_worker_count() &&
                              !(node_map_.is_replicated && receiver < layout_.owner_count);
    if (is_dependent) {
      TimeNs& delay_ns =
          min_delays_ns_.try_emplace({sender, receiver}, kInfiniteTime).first->second;
      delay_ns = std::min(delay_ns, edge.min_delay_ns);
    }
    auto channel = std::ranges::find(inputs_[receiver], sender, &Channel::sender);
    if (channel == inputs_[receiver].end()) {
      channel = inputs_[receiver].insert(channel, {sender});
      if (is_dependent) dependents_[sender].push_back(receiver);
    }
    const SliceGrid& slices = placement_.slices;
    for (std::size_t slice = 0; slice < slices.get_slice_count(); ++slice) {
      const TimeNs delay_ns =
          edge.link == kNoLink ? edge.min_delay_ns
                               : graph_.get_min_delay_ns(edge.link, slices.get_boundary_ns(slice),
                                                         slices.get_boundary_ns(slice + 1));
      channel->lookahead.add_link(slices, slice, delay_ns + overstatement_ns_);
    }
  }

  const RouterGraph& graph_;
  Placement& placement_;
  const NodeMap& node_map_;
  const MachineLayout& layout_;
  /// Less than an epoch, so that the causality check fails before the transfer check does.
  const TimeNs overstatement_ns_ =
      is_failpoint_active("overstate_lookahead") ? 50 * kMillisecond : 0;
  // By worker.
  std::vector<std::vector<Channel>> inputs_;
  std::vector<std::vector<PartitionIndex>> dependents_;
  /// By a worker and one of its dependents.
  std::map<std::pair<PartitionIndex, PartitionIndex>, TimeNs> min_delays_ns_;
  /// By machine.
  std::vector<std::vector<PartitionIndex>> peer_senders_;
};

bool have_same_workers(const NodeMap& node_map, UnitId unit_a, UnitId unit_b) {
  return node_map.owner_machines[unit_a] == node_map.owner_machines[unit_b] &&
         node_map.get_workers(unit_a) == node_map.get_workers(unit_b) &&
         std::ranges::equal(node_map.get_copy_machines(unit_a), node_map.get_copy_machines(unit_b));
}

}  // namespace

void connect_workers(const RouterGraph& graph, std::span<const UnitEdge> edges, Arena& arena,
                     Placement& placement, std::span<WorkerPlacement> workers) {
  ChannelBuilder builder(graph, placement);
  const NodeMap& node_map = placement.node_map;
  for (const UnitEdge& edge : edges) {
    // Consecutive units mostly run in the same workers.
    UnitId previous = kNoUnit;
    for_each_receiver(node_map.units, edge, [&](UnitId unit) {
      if (previous == kNoUnit || !have_same_workers(node_map, unit, previous))
        builder.add_edge(edge, previous = unit);
    });
  }
  builder.store_channels(arena, workers);
}

}  // namespace orbitwarp
