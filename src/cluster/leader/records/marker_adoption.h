#pragma once

#include "cluster/leader/leader_context.h"

namespace orbitwarp {

/// Restores the records that etcd has lost, from the commit markers of the nodes that are up.
/// Throws UnavailableError if one of them did not answer, or if only one node of several did, since
/// its disk may be old. Returns false if it skipped markers because the history is unavailable.
bool adopt_markers(const LeaderContext& leader);

}  // namespace orbitwarp
