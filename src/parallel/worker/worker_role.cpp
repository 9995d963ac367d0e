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

bool WorkerRole::is_idle(const Placement& placement) const {
  return worker_ >= count_active_owners(placement) && placement.workers[worker_].nodes.empty();
}

void WorkerRole::enter_phase(const Placement& placement, TimeCategory category) const {
  is_idle(placement) ? set_thread_idle()
                     : set_time_category(is_owner() ? category : TimeCategory::kReplicating);
}

unsigned WorkerRole::count_owner_cores(const Placement& placement) const {
  const std::uint32_t pinned_core_count = machine_.settings.layout.pinned_core_count;
  return pinned_core_count > 0
             ? pinned_core_count
             : std::min(count_active_owners(placement), machine_.settings.core_count);
}

void WorkerRole::set_affinity(const Placement& placement) const {
  const RunSettings& settings = machine_.settings;
  if (is_owner() || !settings.has_all_cores) return;
  set_thread_affinity(machine_cores_);
  const unsigned owner_core_count = count_owner_cores(placement);
  if (placement.node_map.is_replicated) {
    if (settings.pins_replicas) pin_thread(worker_ - settings.layout.owner_count);
  } else if (owner_core_count < settings.core_count) {
    // The kernel then moves the owners to the other cores.
    pin_thread(owner_core_count, settings.core_count - owner_core_count);
  }
}

unsigned WorkerRole::count_polling_processes_per_core(const Placement& placement) const {
  const MachineLayout& layout = machine_.settings.layout;
  const bool is_replicated = placement.node_map.is_replicated;
  if ((is_owner() && is_replicated) || placement.workers[worker_].nodes.empty()) return 0;
  std::span workers = placement.workers.subspan(is_replicated ? layout.owner_count : 0);
  unsigned core_count = machine_.settings.core_count;
  const unsigned owner_core_count = count_owner_cores(placement);
  if (!is_replicated && owner_core_count < core_count) {
    workers = is_owner() ? workers.first(layout.owner_count) : workers.subspan(layout.owner_count);
    core_count = is_owner() ? core_count : core_count - owner_core_count;
  }
  const auto count = std::ranges::count_if(
      workers, [](const WorkerPlacement& other) { return !other.nodes.empty(); });
  return (count + core_count - 1) / core_count;
}

bool WorkerRole::sends_snapshots(const Placement& placement) const {
  return is_owner() || placement.node_map.is_replicated;
}

bool WorkerRole::is_only_receiver(const NodeMap& next_map, NodeId site) const {
  const UnitId unit = next_map.units.get_node_unit(site);
  NodeMap::WorkerPair only_this_worker = {kNoPartition, kNoPartition};
  only_this_worker[is_owner() ? 0 : 1] = worker_;
  return !next_map.units.is_divided(site) && next_map.get_copy_machines(unit).empty() &&
         next_map.get_snapshot_receivers(unit, is_owner()) == only_this_worker;
}

}  // namespace orbitwarp
