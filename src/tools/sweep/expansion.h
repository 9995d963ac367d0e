// Expands the `--vary` lists and the seeds of a sweep into its runs.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "model/scenario/loader.h"
#include "tools/sweep/sweep_plan.h"
#include "tools/sweep/sweep_request.h"

namespace orbitwarp {

struct Variation {
  std::string key;
  std::vector<std::string> values;
};

/// Parses `KEY=V1,V2,...`. A comma within a TOML string, array or inline table is part of the
/// value.
Variation parse_variation(std::string_view argument);

/// The product of the variations, the last changing fastest, times the seeds. Loads and validates
/// every run, and prints the scenario's warnings. Throws InputError, which names the variant.
std::vector<SweepRun> expand_sweep(const SweepRequest& request, const SweepPlan& saved_plan);

/// Throws InputError if an input file has changed since expand_sweep.
LoadedScenario load_sweep_run(const SweepRequest& request, const SweepRun& run);

}  // namespace orbitwarp
