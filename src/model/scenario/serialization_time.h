#pragma once

#include <algorithm>
#include <cstdint>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// The time that a transmitter takes to send `size_bytes`, rounded up.
inline TimeNs get_serialization_ns(std::int64_t size_bytes, std::int64_t rate_bps) {
  const __int128_t bit_nanoseconds = __int128_t{size_bytes} * 8 * kSecond;
  return static_cast<TimeNs>(
      std::min<__int128_t>((bit_nanoseconds + rate_bps - 1) / rate_bps, kInfiniteTime));
}

}  // namespace orbitwarp
