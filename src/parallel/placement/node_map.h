// Where the nodes run during one epoch, as one machine sees it.
#pragma once

#include <algorithm>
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

/// One machine *owns* each unit. Any machine may also run one *copy* of it, in a replica.
struct NodeMap {
  MachineLayout layout;
  UnitMap units;
  /// By unit: the local worker that owns it, or kNoPartition.
  std::span<const PartitionIndex> workers;
  /// By unit: the replica that runs a copy, or kNoPartition. Empty if the machine has no halo.
  std::span<const PartitionIndex> replicas;
  /// True if every machine has a copy of every unit, even of its own. Owners then depend only on
  /// the replicas, and so rarely need to be scheduled.
  bool is_replicated = false;
  /// True if the previous epoch was replicated too. Replicas then hand off among themselves, and so
  /// wait for neither an owner nor another machine.
  bool continues_replicas = false;
  /// By unit: the machine that owns it.
  std::span<const MachineIndex> owner_machines;
  /// By unit, as in GroupedValues: the machines whose halos have it. Empty if no machine has a
  /// halo, and if `is_replicated`.
  std::span<const std::uint32_t> copy_offsets;
  std::span<const MachineIndex> copy_machines;

  /// Either element may be kNoPartition.
  using WorkerPair = std::array<PartitionIndex, 2>;

  bool has_replicas() const { return !replicas.empty(); }
  PartitionIndex get_replica(UnitId unit) const {
    return has_replicas() ? replicas[unit] : kNoPartition;
  }
  std::span<const MachineIndex> get_copy_machines(UnitId unit) const {
    if (copy_offsets.empty()) return {};
    return copy_machines.subspan(copy_offsets[unit], copy_offsets[unit + 1] - copy_offsets[unit]);
  }

  /// The local workers that run `unit`.
  WorkerPair get_workers(UnitId unit) const { return {workers[unit], get_replica(unit)}; }

  bool is_run_by(UnitId unit, MachineIndex machine) const {
    return is_replicated || owner_machines[unit] == machine ||
           std::ranges::count(get_copy_machines(unit), machine) > 0;
  }

  /// The local workers that need the snapshot which an owner, or a replica, of the previous epoch
  /// has of `unit`.
  WorkerPair get_snapshot_receivers(UnitId unit, bool is_from_owner) const {
    return {is_from_owner ? workers[unit] : kNoPartition,
            is_from_owner != continues_replicas ? get_replica(unit) : kNoPartition};
  }

  /// The local workers to which `worker` passes the packets from unit `sender` to unit `receiver`.
  /// If a machine runs `sender` twice, the owner feeds only itself, and the replica all others.
  WorkerPair get_dependent_workers(PartitionIndex worker, UnitId sender, UnitId receiver) const {
    const auto [owner, replica] = get_workers(receiver);
    const bool has_same_owner = owner == workers[sender];
    if (worker >= layout.owner_count) return {has_same_owner ? kNoPartition : owner, replica};
    if (get_replica(sender) == kNoPartition) return {owner, replica};
    return {has_same_owner ? owner : kNoPartition, kNoPartition};
  }

  /// Calls `visit` for each machine to which the owner of unit `sender` passes the packets for unit
  /// `receiver`: those that run `receiver`, but not `sender`.
  template <typename Visit>
  void for_each_dependent_machine(UnitId sender, UnitId receiver, Visit visit) const {
    if (!is_run_by(sender, owner_machines[receiver])) visit(owner_machines[receiver]);
    for (const MachineIndex machine : get_copy_machines(receiver)) {
      if (!is_run_by(sender, machine)) visit(machine);
    }
  }

  /// Calls `visit` for each other machine that needs the snapshot which an owner has of `unit`.
  template <typename Visit>
  void for_each_snapshot_machine(UnitId unit, Visit visit) const {
    if (is_replicated && !continues_replicas) return layout.for_each_other_machine(visit);
    if (owner_machines[unit] != layout.machine) visit(owner_machines[unit]);
    for (const MachineIndex machine : get_copy_machines(unit)) {
      if (machine != layout.machine) visit(machine);
    }
  }
};

}  // namespace orbitwarp
