#pragma once

#include "cluster/leader/leader_context.h"

namespace orbitwarp {

/// Restores the records that etcd has lost: it reduces etcd, and the commit markers and histories
/// of the nodes that are up, to one record per run. Throws UnavailableError if one of them did not
/// list its markers, or if only one node of several answered, since its disk may be old. Returns
/// false if it must be repeated because a copy of the history is unavailable.
bool adopt_markers(const LeaderContext& leader);

}  // namespace orbitwarp
