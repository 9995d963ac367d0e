#pragma once

#include <string>

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// The name in the `nodes` table: that of the input, or SHELL-PLANE-SLOT for an unnamed satellite.
std::string get_node_name(const Scenario& catalog, NodeId node);

/// The name, followed by the id in parentheses.
std::string format_node(const Scenario& catalog, NodeId node);

}  // namespace orbitwarp
