#pragma once

#include "cluster/leader/leader_context.h"
#include "cluster/protocol/leader_requests.h"

namespace orbitwarp {

/// Gives the run of `record`, which is not yet stored, two copies of its own of the output that it
/// inherits from `parent`, and advances `record` to its end. `initial` is the run's manifest at
/// time 0. Changes nothing if the parent is deleted or lost, so that the run starts from time 0.
/// Throws UnavailableError if the copies cannot be made now.
void inherit_output(const LeaderContext& leader, const SubmittedParent& parent,
                    const Manifest& initial, RunRecord& record);

}  // namespace orbitwarp
