#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <utility>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// The part of a FlowReceiver that outlasts an epoch and migrates with the endpoint.
struct DeliveryHistory {
  /// The `last_delay_ns` of a receiver that has left it to the statistics. See DelayEnds.
  static constexpr TimeNs kDetached = -2;

  /// -1 before the first delivery.
  TimeNs last_delay_ns = -1;
  PacketId highest_packet = 0;
};

/// The deliveries at one endpoint of a flow. With a `Sum` of 64 bits, they fit one cache line.
template <typename Sum>
struct BasicFlowReceiver {
  using History = DeliveryHistory;

  History history;
  std::uint32_t packets_delivered = 0;
  /// Packets that arrived after one with a higher id.
  std::uint32_t packets_reordered = 0;
  std::uint64_t bytes_delivered = 0;
  Sum delay_sum_ns = 0;
  /// The sum of the absolute differences between consecutive delays.
  Sum delay_variation_sum_ns = 0;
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

  /// True if take_totals must precede the next delivery, so that no total overflows.
  bool is_nearly_full() const {
    return static_cast<std::int64_t>(delay_sum_ns | delay_variation_sum_ns) < 0 ||
           packets_delivered == UINT32_MAX;
  }
  /// Resets all but the history.
  BasicFlowReceiver<__uint128_t> take_totals() {
    const BasicFlowReceiver totals = std::exchange(*this, {history});
    return {totals.history,         totals.packets_delivered, totals.packets_reordered,
            totals.bytes_delivered, totals.delay_sum_ns,      totals.delay_variation_sum_ns,
            totals.min_delay_ns,    totals.max_delay_ns};
  }
};

using FlowReceiver = BasicFlowReceiver<__uint128_t>;

}  // namespace orbitwarp
