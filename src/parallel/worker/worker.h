#pragma once

#include "parallel/worker/machine_context.h"
#include "results/statistics/run_statistics.h"

namespace orbitwarp {

/// The start of a kEpochReport frame. An owner appends the result of EpochRecorder::finish_epoch.
struct EpochReport {
  /// The profile of the epoch so far. The other members cover one stage.
  ExecutionProfile profile;
  std::uint64_t transfer_balance = 0;
  std::uint64_t state_digest = 0;
  std::uint64_t packet_events = 0;
  /// Values of read_clock_s.
  double executed_s = 0;
  double handed_off_s = 0;
};

/// The body of a worker process: executes its share of each stage of the job.
void run_worker(const MachineContext& machine, PartitionIndex worker);

}  // namespace orbitwarp
