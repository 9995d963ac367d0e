#pragma once

#include <algorithm>

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// The packet ends that the workers of a machine buffer together: enough that the cost per flow of
/// a pass over them is small.
inline std::size_t get_max_buffered_end_count(const Scenario& scenario) {
  return std::clamp<std::size_t>(64 * scenario.flows.size(), 1 << 18, 32 << 20);
}

}  // namespace orbitwarp
