#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// The deliveries at one endpoint of a flow.
struct FlowReceiver {
  /// The part that outlasts an epoch and migrates with the endpoint.
  struct History {
    /// The `last_delay_ns` of a receiver that has left it to the statistics. See DelayEnds.
    static constexpr TimeNs kDetached = -2;

    /// -1 before the first delivery.
    TimeNs last_delay_ns = -1;
    PacketId highest_packet = 0;
  };

  History history;
  std::uint32_t packets_delivered = 0;
  /// Packets that arrived after one with a higher id.
  std::uint32_t packets_reordered = 0;
  std::uint64_t bytes_delivered = 0;
  __uint128_t delay_sum_ns = 0;
  /// The sum of the absolute differences between consecutive delays.
  __uint128_t delay_variation_sum_ns = 0;
  TimeNs min_delay_ns = kInfiniteTime;
  TimeNs max_delay_ns = 0;

  void add_delivery(PacketId packet, TimeNs delay_ns, std::uint16_t size_bytes) {
    ++packets_delivered;
    packets_reordered += packet < history.highest_packet ? 1 : 0;
    bytes_delivered += size_bytes;
    delay_sum_ns += static_cast<std::uint64_t>(delay_ns);
    delay_variation_sum_ns += static_cast<std::uint64_t>(
        history.last_delay_ns < 0 ? 0 : std::abs(delay_ns - history.last_delay_ns));
    min_delay_ns = std::min(min_delay_ns, delay_ns);
    max_delay_ns = std::max(max_delay_ns, delay_ns);
    history = {delay_ns, std::max(history.highest_packet, packet)};
  }
};

}  // namespace orbitwarp
