#pragma once

#include <functional>

#include "cluster/protocol/core_probe_request.h"

namespace orbitwarp {

/// Computes at the least CPU priority, and measures the gaps. It begins once `is_node_busy` is
/// false, and ends within milliseconds of its becoming true again. Throws InputError if the request
/// exceeds kMaxCoreProbeDuration.
ProbeCoresRequest::Response probe_cores(const ProbeCoresRequest& request,
                                        const std::function<bool()>& is_node_busy);

}  // namespace orbitwarp
