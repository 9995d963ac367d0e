// Where the nodes run during one epoch, as one machine sees it.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <limits>
#include <span>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// A sender or receiver of events. A machine numbers its owner workers from 0, then its halo
/// workers, then all machines of the run.
using PartitionIndex = std::uint32_t;
inline constexpr PartitionIndex kNoPartition = std::numeric_limits<PartitionIndex>::max();

using MachineIndex = std::uint32_t;
inline constexpr std::size_t kMaxMachinesPerRun = 256;
using MachineSet = std::bitset<kMaxMachinesPerRun>;

template <typename Visit>
void for_each_machine(const MachineSet& machines, Visit visit) {
  for (std::size_t machine = machines._Find_first(); machine < machines.size();
       machine = machines._Find_next(machine)) {
    visit(machine);
  }
}

/// The processes of one machine, and its position in the run. Constant during a generation.
struct MachineLayout {
  std::uint32_t owner_count = 1;
  std::uint32_t halo_count = 0;
  std::uint32_t machine_count = 1;
  MachineIndex machine = 0;
  /// The number of halo workers that a complete halo uses.
  std::uint32_t replica_count = 0;

  MachineSet get_other_machines() const {
    return (~MachineSet() >> (kMaxMachinesPerRun - machine_count)).reset(machine);
  }
  std::uint32_t get_worker_count() const { return owner_count + halo_count; }
  std::uint32_t get_partition_count() const { return get_worker_count() + machine_count; }
  PartitionIndex get_machine_partition(MachineIndex index) const {
    return get_worker_count() + index;
  }
};

/// One machine *owns* each node. Other machines may *run* it too, as a replica in their halo.
struct NodeMap {
  MachineLayout layout;
  /// By node: the router that it is placed with. That is a terminal's satellite, if it has one.
  std::span<const NodeId> host_routers;
  /// By router: the local worker that runs it, or kNoPartition.
  std::span<const PartitionIndex> workers;
  /// By router: the halo worker that runs it too. Empty unless the halo is complete. Its workers
  /// are *replicas*, and send the owners all packets from outside, so that owners rarely need to be
  /// scheduled.
  std::span<const PartitionIndex> replicas;
  /// True if the previous epoch had replicas too. They then hand off among themselves, and so wait
  /// for neither an owner nor another machine.
  bool continues_replicas = false;
  /// By router: the other machines that need its owner's snapshot, and without replicas run it.
  /// Empty in a run on one machine.
  std::span<const MachineSet> remote_machines;

  /// Either element may be kNoPartition.
  using WorkerPair = std::array<PartitionIndex, 2>;

  bool has_replicas() const { return !replicas.empty(); }

  /// The local workers that run `node`.
  WorkerPair get_workers(NodeId node) const {
    const NodeId router = host_routers[node];
    return {workers[router], has_replicas() ? replicas[router] : kNoPartition};
  }

  /// The local workers that need the snapshot which an owner, or a replica, of the previous epoch
  /// has of `node`.
  WorkerPair get_snapshot_receivers(NodeId node, bool is_from_owner) const {
    const auto [worker, replica] = get_workers(node);
    return {is_from_owner ? worker : kNoPartition,
            is_from_owner != continues_replicas ? replica : kNoPartition};
  }

  /// The local workers that need the packets which `worker` sends on a link between routers. Only
  /// the first can be `worker` itself.
  WorkerPair get_dependent_workers(PartitionIndex worker, NodeId sender, NodeId receiver) const {
    const PartitionIndex owner = workers[receiver];
    if (!has_replicas() || owner == worker) return {owner, kNoPartition};
    if (worker < layout.owner_count) return {kNoPartition, kNoPartition};
    return {replicas[receiver], owner == workers[sender] ? kNoPartition : owner};
  }

  MachineSet get_remote_machines(NodeId node) const {
    return remote_machines.empty() ? MachineSet() : remote_machines[host_routers[node]];
  }

  /// The machines that need the owner's packets on a link between routers: those that run the
  /// receiver and cannot compute the sender's packets themselves.
  MachineSet get_dependent_machines(NodeId sender, NodeId receiver) const {
    return remote_machines.empty() || has_replicas()
               ? MachineSet()
               : remote_machines[receiver] & ~remote_machines[sender];
  }
};

}  // namespace orbitwarp
