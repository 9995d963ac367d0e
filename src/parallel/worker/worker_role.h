#pragma once

#include "base/affinity.h"
#include "engine/partition/partition_options.h"
#include "parallel/sync/thread_timer.h"
#include "parallel/worker/machine_context.h"
#include "parallel/worker/snapshot_sender.h"
#include "results/statistics/run_statistics.h"

namespace orbitwarp {

/// What depends on whether a worker is an owner or a replica.
class WorkerRole {
 public:
  WorkerRole(const MachineContext& machine, PartitionIndex worker)
      : machine_(machine), worker_(worker) {}

  /// Only owners write output and checkpoints.
  bool is_owner() const { return worker_ < machine_.settings.layout.owner_count; }
  ExecutionProfile::Role get_profile_role() const;
  SnapshotSender::Source get_snapshot_source() const;
  PartitionOptions make_partition_options() const;
  /// The worker's share of the scenario's estimate.
  double estimate_events_per_second() const;

  /// True for a replica without copies, and for an owner that leaves its core to the replicas.
  bool is_idle(const Placement& placement) const;
  /// Sets the time category of the thread. An owner's is `category`.
  void enter_phase(const Placement& placement, TimeCategory category) const;

  /// Pins the worker to its core, or releases it.
  void set_affinity(const Placement& placement) const;
  /// See Waiter.
  unsigned count_polling_processes_per_core(const Placement& placement) const;

  /// True if the worker sends snapshots when `placement` ends.
  bool sends_snapshots(const Placement& placement) const;
  /// True if no other worker needs this worker's snapshot of `site` under `next_map`.
  bool is_only_receiver(const NodeMap& next_map, NodeId site) const;

 private:
  const MachineContext& machine_;
  PartitionIndex worker_;
  cpu_set_t machine_cores_ = get_thread_affinity();
};

}  // namespace orbitwarp
