#pragma once

#include "cluster/leader/leader_context.h"

namespace orbitwarp {

/// Takes over the machine processes of earlier leaders. Returns the job of each generation that can
/// continue, by run id, and stops all other processes.
std::map<std::string, MachineJob> claim_generations(const LeaderContext& leader);

}  // namespace orbitwarp
