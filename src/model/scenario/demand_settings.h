// The keys of a traffic table that make its demand uneven. demand.h applies them.
#pragma once

#include <cstdint>
#include <vector>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// A distribution of positive values, with a mean of 1.
struct Distribution {
  enum class Kind : std::uint8_t { kConstant, kExponential, kLognormal, kPareto };

  Kind kind = Kind::kConstant;
  /// The standard deviation of the logarithm for kLognormal, and the tail index for kPareto.
  double shape = 0;
};

/// A row of `load`. It applies until the next row.
struct LoadStep {
  TimeNs start_ns = 0;
  /// From 0 to 1.
  double share = 1;
  /// The integral of the share from time 0 to `start_ns`.
  double prior_load_ns = 0;
};

struct DemandSettings {
  Distribution transfer_sizes{};
  Distribution pauses{Distribution::Kind::kExponential};
  /// For TCP and applications: the pauses of flow `i` are divided by
  /// `first_flow_factor * (i + 1) ^ -skew`.
  double skew = 0;
  double first_flow_factor = 1;
  /// Empty for a constant load. Otherwise the first step starts at 0, and the times ascend.
  std::vector<LoadStep> load{};
};

}  // namespace orbitwarp
