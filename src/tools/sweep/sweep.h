// The `sweep` command.
#pragma once

#include "tools/sweep/sweep_request.h"

namespace orbitwarp {

/// Executes the runs that the output directory does not hold yet, then prints their comparison and
/// writes report.html. Throws InputError before any run starts if the request is invalid, and Error
/// at the end if a run failed or the sweep was interrupted.
void run_sweep(const SweepRequest& request);

}  // namespace orbitwarp
