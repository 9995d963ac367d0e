// The part of the output of `check` that describes the first epoch's connectivity.
#pragma once

#include <nlohmann/json.hpp>

#include "model/estimate/connectivity.h"

namespace orbitwarp {

nlohmann::ordered_json convert_to_json(const Connectivity& connectivity);

void print_connectivity(const Scenario& scenario, const Connectivity& connectivity);

}  // namespace orbitwarp
