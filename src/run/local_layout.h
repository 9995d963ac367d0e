#pragma once

#include "parallel/worker/machine_job.h"
#include "run/run_options.h"
#include "run/time_ranges/range_plan.h"

namespace orbitwarp {

struct LocalLayout {
  MachineInfo machine;
  /// With a resolved range count.
  std::optional<TimeRangePlan> time_ranges;
};

/// The processes and time ranges of `orbitwarp run` on this machine. Throws InputError if `options`
/// has too many processes.
LocalLayout choose_local_layout(const Scenario& scenario, const RunOptions& options,
                                const RunEstimate& estimate);

}  // namespace orbitwarp
