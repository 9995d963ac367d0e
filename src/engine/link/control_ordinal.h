// The part of a sent control packet's key that orders the packets of one link. Unlike a counter, it
// does not depend on the past, so time ranges can converge.
#pragma once

#include "engine/core/event.h"
#include "engine/core/transmitter.h"
#include "model/scenario/limits.h"
#include "orbitwarp/distributed.h"

namespace orbitwarp {

/// The leading bits of Transmitter::busy_excess, which differ between packets of equal `send_ns`.
inline constexpr int kControlExcessBits = 5;
static_assert(8.0 * kSecond * kControlHeaderBytes / (kMaxRateMbps * 1e6) >
              1.0 / (1 << kControlExcessBits));

/// For the packet that `queue` accepted last.
inline std::uint64_t make_control_ordinal(const Transmitter& queue) {
  return static_cast<std::uint64_t>(queue.busy_until_ns) << kControlExcessBits |
         ~queue.busy_excess >> (kTimeFractionBits - kControlExcessBits);
}

/// The `index` of the random draw that decides whether the link loses `packet`.
inline std::uint64_t get_control_loss_index(const Event& packet, TimeNs send_ns) {
  return ~packet.key << (64 - kControlExcessBits) | send_ns;
}

}  // namespace orbitwarp
