#pragma once

#include "results/trace/record_hash.h"

namespace orbitwarp {

/// The identity would put evenly spaced flows into the same few slots of a hash table.
struct FlowHash {
  std::size_t operator()(FlowId flow) const { return fold_product(flow, 0x9E3779B97F4A7C15); }
};

}  // namespace orbitwarp
