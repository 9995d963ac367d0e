#pragma once

#include "model/scenario/scheme_lookup.h"

namespace orbitwarp {

/// The routing scheme of a policy that also observes the demand, and adds weighted paths.
inline constexpr const char* kPathPolicySchemeName = "orbitwarp.Environment.paths";

/// Only the processes of an episode call this, once, so no other run can select these schemes.
void register_policy_schemes();

}  // namespace orbitwarp
