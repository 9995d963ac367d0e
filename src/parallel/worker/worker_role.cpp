#include "parallel/worker/worker_role.h"

#include "model/scenario/end_buffer_limit.h"

namespace orbitwarp {

ExecutionProfile::Role WorkerRole::get_profile_role() const {
  return is_owner() ? ExecutionProfile::Role::kOwnerWorker : ExecutionProfile::Role::kReplicaWorker;
}

SnapshotSender::Source WorkerRole::get_snapshot_source() const {
  return is_owner() ? SnapshotSender::Source::kOwner : SnapshotSender::Source::kReplica;
}

PartitionOptions WorkerRole::make_partition_options() const {
  const RunSettings& settings = machine_.settings;
  const std::size_t end_count = get_max_buffered_end_count(machine_.scenario);
  const MachineLayout& layout = settings.layout;
  const unsigned peer_count = is_owner() ? layout.owner_count : layout.replica_count;
  // One router can match the load of a worker only if there are many workers.
  const bool has_many_owners = layout.owner_count * layout.machine_count > 32;
  return {.records_output = is_owner(),
          .max_buffered_ends =
              std::clamp<std::size_t>(end_count / layout.owner_count, 1 << 15, 8 << 20),
          .load_sample_period = is_owner() && has_many_owners ? 128U : 1024U,
          .max_thread_count = std::max(settings.core_count / peer_count, 1U),
          .retains_agents = settings.job.retains_agents};
}

double WorkerRole::estimate_events_per_second() const {
  const MachineLayout& layout = machine_.settings.layout;
  return machine_.settings.events_per_second /
         (is_owner() ? layout.owner_count * layout.machine_count : layout.replica_count);
}

void WorkerRole::enter_phase(const Placement& placement, TimeCategory category) const {
  if (is_owner()) return set_time_category(category);
  placement.node_map.has_replicas() ? set_time_category(TimeCategory::kReplicating)
                                    : set_thread_idle();
}

bool WorkerRole::sends_snapshots(const Placement& placement) const {
  return is_owner() || placement.node_map.has_replicas();
}

bool WorkerRole::is_only_receiver(const NodeMap& next_map, NodeId site) const {
  NodeMap::WorkerPair only_this_worker = {kNoPartition, kNoPartition};
  only_this_worker[is_owner() ? 0 : 1] = worker_;
  return !next_map.units.is_divided(site) &&
         next_map.get_snapshot_receivers(next_map.units.get_node_unit(site), is_owner()) ==
             only_this_worker;
}

}  // namespace orbitwarp
