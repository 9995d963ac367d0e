// What the changes of the model mean for a run that an earlier model version stored.
#pragma once

#include <filesystem>
#include <string>

#include "model/scenario/loader.h"

namespace orbitwarp {

/// Loads the input directory of a stored run, with the defaults of its `model_version` stated.
LoadedScenario load_stored_inputs(const std::filesystem::path& input_directory, int model_version);

/// The type of has_changed_mesh_links, which needs the planner.
using MeshPredicate = bool (*)(const Scenario& scenario);

/// Says why this program may give another result for `scenario` than `model_version` did, as in
/// "model version 1, and version 2 changed the TCP sender". Empty if the results are equal.
std::string describe_model_changes(const Scenario& scenario, int model_version,
                                   MeshPredicate has_changed_mesh);

/// Throws InputError unless this program can continue a run of `scenario` that `model_version`
/// started, which needs only equal packets. `subject` names the run in the message.
void check_model_unchanged(const Scenario& scenario, int model_version,
                           MeshPredicate has_changed_mesh, const std::string& subject);

}  // namespace orbitwarp
