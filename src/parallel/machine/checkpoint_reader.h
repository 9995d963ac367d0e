#pragma once

#include "parallel/worker/checkpoint_format.h"
#include "parallel/worker/machine_context.h"

namespace orbitwarp {

/// The planner's state in the first of the job's checkpoint objects.
Bytes read_planner_state(const MachineContext& machine);

/// Restores the rest of the checkpoint at which a job starts, if it has one.
class CheckpointReader {
 public:
  explicit CheckpointReader(const MachineContext& machine);

  /// Adds what the epoch of `context` had counted before the checkpoint.
  void restore_epoch_totals(const EpochContext& context) const;
  /// Passes the snapshots to the local workers that need them in `context`.
  void send_snapshots(const EpochContext& context) const;

 private:
  const MachineContext& machine_;
  std::vector<Bytes> objects_;
};

}  // namespace orbitwarp
