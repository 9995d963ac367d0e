#pragma once

#include <array>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// The depth of the halo that holds the whole network: the replicated mode.
inline constexpr TimeNs kCompleteHaloNs = kInfiniteTime;

/// For the failpoint `cycle_halo_depth`: no halo, a partial and the complete one follow each other
/// in all orders.
constexpr TimeNs get_cycled_depth_ns(Epoch epoch) {
  constexpr TimeNs kPartialNs = 12 * kMillisecond;
  constexpr std::array<TimeNs, 8> kDepthsNs = {
      kCompleteHaloNs, kCompleteHaloNs, kPartialNs, kPartialNs, 0, kCompleteHaloNs, 0, kPartialNs};
  return kDepthsNs[epoch % kDepthsNs.size()];
}

}  // namespace orbitwarp
