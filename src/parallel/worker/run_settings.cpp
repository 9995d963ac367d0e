#include "parallel/worker/run_settings.h"

#include <algorithm>
#include <utility>

#include "base/affinity.h"
#include "base/errors.h"
#include "base/failpoint.h"
#include "model/estimate/estimate.h"
#include "parallel/placement/halo.h"
#include "parallel/sync/protocols.h"

namespace orbitwarp {
namespace {

/// Below this many events per second, a second replica costs more in waiting than it gains.
constexpr double kMinReplicaEventsPerSecond = 200'000;
/// With more owners per core, and fewer events per owner, context switches cost more than executing
/// every event twice.
constexpr unsigned kMaxOwnersPerCore = 10;
constexpr double kMinOwnerEventsPerSecond = 30'000;
/// Beside many runnable owners, the relay and the kernel's network work would each get only one
/// owner's share of a core. So such owners leave them three cores in eight, up to this count.
constexpr unsigned kMaxNetworkCoreCount = 3;
/// With fewer events per simulated second and core, a slow machine hardly delays the others.
constexpr double kMinComputeBoundEventRate = 8e6;

/// The owners, the network and the planner need one core in four.
unsigned count_replica_cores(unsigned core_count) { return core_count - core_count / 4; }

/// More promises cost packets, and fewer cost lookahead. Mirrors double the packets.
TimeNs count_promises_per_lookahead(const RunSettings& settings) {
  return settings.is_compute_bound && !settings.job.has_mirrors() ? 8 : 4;
}

std::optional<bool> resolve_replication(const RunSettings& settings) {
  const ExecutionOptions& options = settings.job.options;
  const MachineLayout& layout = settings.layout;
  if (options.get_forced_replication().has_value()) return options.get_forced_replication();
  if (layout.machine_count > 1) return std::nullopt;
  return options.sync == SyncMode::kAuto &&
         layout.owner_count > kMaxOwnersPerCore * settings.core_count &&
         settings.events_per_second < kMinOwnerEventsPerSecond * layout.owner_count;
}

}  // namespace

RunSettings::RunSettings(MachineJob machine_job, const Scenario& scenario)
    : job(std::move(machine_job)),
      start_ns(std::max(job.start_ns, scenario.get_boundary_ns(job.first_epoch))),
      end_ns(std::min(job.stop_ns, scenario.get_boundary_ns(job.end_epoch))),
      layout{.owner_count = job.machines.at(job.machine_index).process_count,
             .machine_count = static_cast<std::uint32_t>(job.machines.size()),
             .machine = job.machine_index},
      core_count(job.machines[job.machine_index].core_count),
      has_twin(job.machines[job.machine_index].mirror.has_value()),
      events_per_second(estimate_packet_events(scenario) * kSecond / scenario.duration_ns) {
  job.end_epoch = (end_ns - 1) / scenario.epoch_ns + 1;
  if (layout.machine_count > kMaxMachinesPerRun) {
    throw Error("the run has {} machines; the limit is {}", layout.machine_count,
                kMaxMachinesPerRun);
  }
  std::uint32_t total_core_count = 0;
  for (const MachineInfo& machine : job.machines) total_core_count += machine.core_count;
  has_long_steps = events_per_second >= kMinComputeBoundEventRate * total_core_count;
  is_compute_bound = layout.machine_count > 1 && has_long_steps;
  needs_balanced_machines = layout.machine_count > 1 &&
                            4 * events_per_second >= kMinComputeBoundEventRate * total_core_count;
  is_replicated = resolve_replication(*this);
  // Only a run that has the whole machine knows which cores are its own.
  const cpu_set_t cores = get_thread_affinity();
  const bool has_all_cores = std::cmp_equal(core_count, CPU_COUNT(&cores));
  // With a core each, pinned workers would all wait for one that another program preempts.
  // Pinning changes the placement, and the twin may not have all of its machine.
  if (is_replicated == false && layout.owner_count >= 2 * core_count && has_all_cores &&
      !has_twin) {
    const unsigned network_core_count =
        layout.machine_count > 1 ? std::min(3 * core_count / 8, kMaxNetworkCoreCount) : 0;
    layout.pinned_core_count = core_count - network_core_count;
  }
  layout.replica_count = get_capacity(layout.machine).replica_count;
  // Other programs can move to the remaining cores.
  pins_replicas = has_all_cores && layout.replica_count == count_replica_cores(core_count) &&
                  layout.replica_count < core_count;
  // The relay and the kernel's network work then stay on the remaining cores, and waking owners
  // never share one. See journal/critical-path.md. Fewer owners would leave many cores idle while
  // they share theirs with the owners of another node on the host, or with sibling threads.
  pins_owners = has_all_cores && needs_balanced_machines &&
                4 * layout.owner_count >= 3 * core_count && layout.owner_count < core_count;
  polls_idle_cores = !job.has_mirrors() || pins_owners;
}

TimeNs RunSettings::get_export_interval_ns(const Placement& placement) const {
  if (!has_twin) return 0;
  const TimeNs lookahead_ns = std::min(placement.machine_lookahead_ns, 4 * kMaxStepNs);
  return lookahead_ns / count_promises_per_lookahead(*this) & -get_max_step_unit_ns(lookahead_ns);
}

TimeNs RunSettings::get_promise_step_ns(const Placement& placement,
                                        const PeerChannel& channel) const {
  const TimeNs step_ns = channel.lookahead_ns / count_promises_per_lookahead(*this);
  const TimeNs interval_ns = get_export_interval_ns(placement);
  return interval_ns > 0 && step_ns > interval_ns ? step_ns - step_ns % interval_ns : step_ns;
}

void RunSettings::take_over(const MachineJob& final_job) {
  job.first_epoch = final_job.first_epoch;
  job.start_ns = start_ns = final_job.start_ns;
  job.checkpoints = final_job.checkpoints;
  job.checkpoint_readers = final_job.checkpoint_readers;
  job.statistics = final_job.statistics;
  job.is_standby = false;
}

MachineCapacity RunSettings::get_capacity(MachineIndex machine) const {
  const MachineInfo& info = job.machines[machine];
  MachineCapacity capacity{info.process_count, 0, info.core_count, job.options.may_idle_owners};
  const std::optional<TimeNs> depth_ns = job.options.get_forced_depth_ns();
  if (layout.machine_count == 1 ? is_replicated == false : depth_ns == 0) return capacity;
  const double useful_count = is_failpoint_active("overstate_replica_load")
                                  ? info.core_count
                                  : 1 + events_per_second / kMinReplicaEventsPerSecond;
  capacity.replica_count = std::min<double>(useful_count, count_replica_cores(info.core_count));
  // Layers can share a core.
  if (depth_ns && *depth_ns != kCompleteHaloNs)
    capacity.replica_count = std::max(capacity.replica_count, count_useful_layers(*depth_ns));
  return capacity;
}

}  // namespace orbitwarp
