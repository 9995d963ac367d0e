#pragma once

#include <optional>

#include "cluster/rpc/envelope.h"

namespace orbitwarp {

/// The mean over the probed cores.
struct CoreMeasurement {
  /// The share of the time in which a core did not run the probe.
  double stall_share = 0;
  /// The time of a fixed computation, without stalls.
  double step_s = 0;
  ORBITWARP_JSON_MEMBERS(CoreMeasurement, stall_share, step_s)
};

/// Occupies `core_count` cores of an idle node for `duration_ms`. The response is absent if the
/// node has a machine process, or gets one in that time.
struct ProbeCoresRequest {
  static constexpr const char* kMethod = "probe_cores";
  using Response = std::optional<CoreMeasurement>;
  std::uint32_t core_count = 1;
  std::int64_t duration_ms = 0;
  ORBITWARP_JSON_MEMBERS(ProbeCoresRequest, core_count, duration_ms)
};

inline constexpr std::chrono::milliseconds kMaxCoreProbeDuration{3000};

}  // namespace orbitwarp
