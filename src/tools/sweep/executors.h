// The two ways to execute the runs of a sweep. Each leaves a finished run in its directory, reports
// a failed run to `progress` and continues, and returns early if the sweep is interrupted.
#pragma once

#include <span>

#include "tools/sweep/sweep_progress.h"
#include "tools/sweep/sweep_request.h"

namespace orbitwarp {

/// Continues each run from its last checkpoint.
void execute_runs_locally(const SweepRequest& request, std::span<const SweepRun> runs,
                          SweepProgress& progress);

/// Throws InputError if one of `runs` needs a submission, and can never fit the cluster.
void check_runs_fit_cluster(const SweepRequest& request, const SweepPlan& saved_plan,
                            std::span<const SweepRun> runs);

/// Reuses the submissions of earlier invocations with the same `plan.id`, unless they failed.
/// Records the run ids in sweep.json. Waits while the queue is full or the cluster is unavailable.
void execute_runs_on_cluster(const SweepRequest& request, const RunDirectory& directory,
                             const SweepPlan& plan, std::span<const SweepRun> runs,
                             SweepProgress& progress);

}  // namespace orbitwarp
