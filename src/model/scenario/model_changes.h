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

/// Returns the scenario with which this program continues a run of `scenario` that `model_version`
/// started: its periodic flows stay evenly spaced if they were, and its ties keep their order.
/// Throws InputError if the packets or counters would still differ. `subject` names the run in the
/// message.
Scenario prepare_continuation(Scenario scenario, int model_version, const std::string& subject);

}  // namespace orbitwarp
