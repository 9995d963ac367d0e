#pragma once

#include <algorithm>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// Adds the counters of another part of the same epoch.
inline void merge_link_counters(LinkCounters& total, const LinkCounters& part) {
  total.bytes += part.bytes;
  total.drops += part.drops;
  total.max_queue_ns = std::max(total.max_queue_ns, part.max_queue_ns);
}

}  // namespace orbitwarp
