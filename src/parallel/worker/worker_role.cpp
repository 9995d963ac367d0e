#include "parallel/worker/worker_role.h"

#include "model/scenario/end_buffer_limit.h"

namespace orbitwarp {
namespace {

/// Each page fault of a growing buffer stalls all workers of all machines, and so does each machine
/// that empties its buffers by itself. Where few flows have ends, a common interval keeps the
/// buffers small instead. See journal/unsynchronized-stalls.md.
TimeNs get_recording_interval_ns(const NetworkModel& model, std::size_t max_end_count) {
  constexpr double kEndsPerSource = 32;
  constexpr double kMinEndCount = 1 << 21;
  const double end_count = std::max(kEndsPerSource * model.sources.values.size(), kMinEndCount);
  if (4 * end_count > max_end_count || model.total_source_rate_pps == 0) return kInfiniteTime;
  return std::clamp<double>(kSecond * end_count / model.total_source_rate_pps, kMillisecond,
                            kInfiniteTime);
}

}  // namespace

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
          .recording_interval_ns =
              get_recording_interval_ns(machine_.model, end_count * layout.machine_count),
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
  return worker_ >= machine_.settings.layout.owner_count - placement.idle_owner_count &&
         placement.workers[worker_].nodes.empty();
}

void WorkerRole::enter_phase(const Placement& placement, TimeCategory category) const {
  is_idle(placement) ? set_thread_idle()
                     : set_time_category(is_owner() ? category : TimeCategory::kReplicating);
}

void WorkerRole::set_affinity(const Placement& placement) const {
  const RunSettings& settings = machine_.settings;
  if (!(is_owner() ? settings.pins_owners : settings.pins_replicas)) return;
  set_thread_affinity(machine_cores_);
  if (placement.node_map.is_replicated) {
    if (!is_owner()) pin_thread(worker_ - settings.layout.owner_count);
  } else if (is_owner() && !is_idle(placement)) {
    // The first cores tend to take the interrupts.
    pin_thread(settings.core_count - 1 - worker_);
  }
}

unsigned WorkerRole::count_polling_processes_per_core(const Placement& placement) const {
  // The replicas of a partial halo sleep. The kernel then wakes them, and the network's threads, on
  // the cores that the owners leave idle.
  if (is_owner() == placement.node_map.is_replicated || placement.workers[worker_].nodes.empty())
    return 0;
  const RunSettings& settings = machine_.settings;
  const std::uint32_t owner_count = settings.layout.owner_count;
  const auto count = std::ranges::count_if(
      is_owner() ? placement.workers.first(owner_count) : placement.workers.subspan(owner_count),
      [](const WorkerPlacement& other) { return !other.nodes.empty(); });
  return (count + settings.core_count - 1) / settings.core_count;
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
