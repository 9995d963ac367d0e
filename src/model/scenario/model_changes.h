// What the changes of the model mean for a run that an earlier model version stored.
#pragma once

#include <filesystem>
#include <string>

#include "model/scenario/loader.h"

namespace orbitwarp {

/// Loads the input directory of a stored run, with the defaults of its `model_version` stated.
LoadedScenario load_stored_inputs(const std::filesystem::path& input_directory, int model_version);

/// Scenario::is_failure_planned for a run that `model_version` stored.
bool was_failure_planned(const Scenario& scenario, int model_version, const Downtime& failure,
                         TimeNs boundary_ns);

/// Says why this program may give another result for `scenario` than `model_version` did, as in
/// "model version 1, and version 2 changed the TCP sender". Empty if the results are equal.
std::string describe_model_changes(const Scenario& scenario, int model_version);

/// Throws InputError unless this program can continue a run of `scenario` that `model_version`
/// started, which needs equal packets and counters. `subject` names the run in the message.
void check_model_unchanged(const Scenario& scenario, int model_version, const std::string& subject);

}  // namespace orbitwarp
