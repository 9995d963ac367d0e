// Where the nodes run during one epoch, as one machine sees it.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <span>

#include "engine/units/unit_map.h"

namespace orbitwarp {

/// A sender or receiver of events. A machine numbers its owner workers from 0, then its
/// replicas, then all machines of the run.
using PartitionIndex = std::uint32_t;
inline constexpr PartitionIndex kNoPartition = std::numeric_limits<PartitionIndex>::max();

using MachineIndex = std::uint32_t;
inline constexpr std::size_t kMaxMachinesPerRun = 256;

/// The processes of one machine, and its position in the run. Constant during a generation.
struct MachineLayout {
  std::uint32_t owner_count = 1;
  std::uint32_t replica_count = 0;
  std::uint32_t machine_count = 1;
  MachineIndex machine = 0;
  /// Unless it is 0, owner `i` runs only on core `i % pinned_core_count`.
  std::uint32_t pinned_core_count = 0;

  template <typename Visit>
  void for_each_other_machine(Visit visit) const {
    for (MachineIndex other = 0; other < machine_count; ++other) {
      if (other != machine) visit(other);
    }
  }
  std::uint32_t get_worker_count() const { return owner_count + replica_count; }
  std::uint32_t get_partition_count() const { return get_worker_count() + machine_count; }
  PartitionIndex get_machine_partition(MachineIndex index) const {
    return get_worker_count() + index;
  }
};

/// One machine *owns* each unit. In a replicated epoch, every machine *runs* it too.
struct NodeMap {
  MachineLayout layout;
  UnitMap units;
  /// By unit: the local worker that owns it, or kNoPartition.
  std::span<const PartitionIndex> workers;
  /// By unit: the replica that runs it too. Empty unless the epoch is replicated. Replicas send
  /// the owners all packets from outside, so that owners rarely need to be scheduled.
  std::span<const PartitionIndex> replicas;
  /// True if the previous epoch had replicas too. They then hand off among themselves, and so wait
  /// for neither an owner nor another machine.
  bool continues_replicas = false;
  /// By unit: the machine that owns it.
  std::span<const MachineIndex> owner_machines;

  /// Either element may be kNoPartition.
  using WorkerPair = std::array<PartitionIndex, 2>;

  bool has_replicas() const { return !replicas.empty(); }

  /// The local workers that run `unit`.
  WorkerPair get_workers(UnitId unit) const {
    return {workers[unit], has_replicas() ? replicas[unit] : kNoPartition};
  }

  /// The local workers that need the snapshot which an owner, or a replica, of the previous epoch
  /// has of `unit`.
  WorkerPair get_snapshot_receivers(UnitId unit, bool is_from_owner) const {
    const auto [worker, replica] = get_workers(unit);
    return {is_from_owner ? worker : kNoPartition,
            is_from_owner != continues_replicas ? replica : kNoPartition};
  }

  /// The local workers that need the packets which `worker` sends from one unit to another. Only
  /// the first can be `worker` itself.
  WorkerPair get_dependent_workers(PartitionIndex worker, UnitId sender, UnitId receiver) const {
    const PartitionIndex owner = workers[receiver];
    if (!has_replicas() || owner == worker) return {owner, kNoPartition};
    if (worker < layout.owner_count) return {kNoPartition, kNoPartition};
    return {replicas[receiver], owner == workers[sender] ? kNoPartition : owner};
  }

  /// Calls `visit` for each other machine that needs the snapshot which an owner has of `unit`.
  template <typename Visit>
  void for_each_snapshot_machine(UnitId unit, Visit visit) const {
    if (has_replicas() && !continues_replicas) return layout.for_each_other_machine(visit);
    const MachineIndex owner = owner_machines[unit];
    if (owner != layout.machine) visit(owner);
  }

  /// True if packets cross between this machine and the owner of `unit`.
  bool is_remote(UnitId unit) const {
    return !has_replicas() && owner_machines[unit] != layout.machine;
  }
};

}  // namespace orbitwarp
