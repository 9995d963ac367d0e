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

inline constexpr int kTimeFractionBits = 32;

/// The serialization time of a packet: `rounded_ns - excess / 2^kTimeFractionBits` nanoseconds.
struct SerializationTime {
  /// Equals get_serialization_ns.
  TimeNs rounded_ns = 0;
  std::uint32_t excess = 0;
};

/// `size_bytes` is that of one packet, so the dividend is below 2^47, and the quotient is an
/// integer only if the exact one is. The fraction is rounded down, but not to 0, so that a link is
/// never slower than `rate_bps`.
inline SerializationTime get_serialization_time(std::int32_t size_bytes, std::int64_t rate_bps) {
  const double time_ns = 8.0 * kSecond * size_bytes / static_cast<double>(rate_bps);
  const auto floor_ns = static_cast<TimeNs>(time_ns);
  const double fraction_ns = time_ns - static_cast<double>(floor_ns);
  const std::int64_t has_fraction = fraction_ns > 0 ? 1 : 0;
  const auto fraction = static_cast<std::int64_t>(fraction_ns * (1LL << kTimeFractionBits));
  return {floor_ns + has_fraction, static_cast<std::uint32_t>(-std::max(fraction, has_fraction))};
}

/// Adds a packet that can start at `now_ns` to a server that is busy until `busy_until_ns`, less
/// the fraction `busy_excess`. Returns the new `busy_until_ns`. Free of branches.
inline TimeNs append_serialization_time(TimeNs& busy_until_ns, std::uint32_t& busy_excess,
                                        TimeNs now_ns, SerializationTime time) {
  const TimeNs busy_mask = (now_ns - busy_until_ns) >> 63;
  const TimeNs start_ns = now_ns + ((busy_until_ns - now_ns) & busy_mask);
  const std::uint64_t excess = (busy_excess & busy_mask) + time.excess;
  busy_excess = static_cast<std::uint32_t>(excess);
  return busy_until_ns =
             start_ns + time.rounded_ns - static_cast<TimeNs>(excess >> kTimeFractionBits);
}

}  // namespace orbitwarp
