#pragma once

#include "parallel/machine/machine_exchange.h"
#include "parallel/worker/checkpoint_format.h"
#include "parallel/worker/machine_context.h"

namespace orbitwarp {

/// What the first machine adds to a checkpoint, so that an epoch can be planned and placed from its
/// object alone.
struct PlanningState {
  Bytes planner;
  /// See LoadMeter::encode_flow_rates.
  Bytes flow_rates;
};

/// From the first of the job's checkpoint objects.
PlanningState read_planning_state(const MachineContext& machine);

/// Restores the rest of the checkpoint at which a job starts, if it has one. All machines must make
/// the same calls.
class CheckpointReader {
 public:
  /// `exchange` is null in a run on one machine.
  CheckpointReader(const MachineContext& machine, MachineExchange* exchange);

  /// Adds what the epoch of `context` had counted before the checkpoint.
  void restore_epoch_totals(const EpochContext& context) const;
  /// Passes the snapshots to the workers that need them in `context`.
  void send_snapshots(const EpochContext& context) const;

 private:
  const MachineContext& machine_;
  /// Null if this machine reads all objects, and so does every other.
  MachineExchange* exchange_;
  std::vector<Bytes> objects_;
};

}  // namespace orbitwarp
