#pragma once

#include <optional>

#include "model/scenario/scenario.h"
#include "parallel/placement/halo_cores.h"
#include "parallel/placement/placement.h"
#include "parallel/worker/machine_job.h"

namespace orbitwarp {

/// A job with its automatic choices resolved. All machines of a run make the same choices.
struct RunSettings {
  RunSettings(MachineJob machine_job, const Scenario& scenario);

  MachineCapacity get_capacity(MachineIndex machine) const;
  /// See SyncContext::export_interval_ns. 0 without a twin.
  TimeNs get_export_interval_ns(const Placement& placement) const;
  /// The least advance of a promise that is worth a frame to the machine of `channel`.
  TimeNs get_promise_step_ns(const Placement& placement, const PeerChannel& channel) const;

  /// Moves the start of a standby to that of `final_job`. The workers keep their own copies, and
  /// get the start from their first stage.
  void take_over(const MachineJob& final_job);

  MachineJob job;
  /// The number of the job's first stage.
  Epoch first_stage = job.first_epoch;
  /// The simulated times between which the job executes. Its last epoch contains `end_ns - 1`.
  TimeNs start_ns;
  TimeNs end_ns;
  MachineLayout layout;
  unsigned core_count = 1;
  /// True if another process executes this machine too, and must send the same frames.
  bool has_twin = false;
  /// False if threads that wait for other machines sleep at once. Mirrors double the work of the
  /// network, which polling then delays unless the owners are pinned. See journal/mirrors.md.
  bool polls_idle_cores = true;
  /// Empty if the load of each epoch decides.
  std::optional<bool> is_replicated;
  /// True if replica `i` runs only on core `i` in a replicated epoch.
  bool pins_replicas = false;
  /// True if each owner runs only on one of the last cores in a partitioned epoch.
  bool pins_owners = false;
  /// Estimated packet events per simulated second, over all machines.
  double events_per_second = 0;
  /// True if a promise costs little beside the events of a lookahead.
  bool has_long_steps = false;
  /// True if the run has several machines, and computing limits it more than the network does.
  bool is_compute_bound = false;
  /// True if the run has several machines, and one that computed four times as long as the others
  /// would limit it.
  bool needs_balanced_machines = false;
};

}  // namespace orbitwarp
