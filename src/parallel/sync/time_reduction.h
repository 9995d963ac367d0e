#pragma once

#include "parallel/sync/protocols.h"

namespace orbitwarp {

/// Returns the minimum of `time_ns` over all workers of the machines that depend on each other.
/// The events that any of them sent before its call are then in the receivers' inboxes.
TimeNs reduce_time_ns(const SyncContext& context, TimeNs time_ns);

}  // namespace orbitwarp
