// Identifiers, time and counters shared by the simulator and its schemes.
#pragma once

#include <cstdint>
#include <limits>

namespace orbitwarp {

/// Simulated time or duration, in nanoseconds.
using TimeNs = std::int64_t;
/// Satellites count from 0, followed by gateways, servers and terminals.
using NodeId = std::uint32_t;
using FlowId = std::uint32_t;
/// `2 * counter + direction`, where `counter` numbers the packets of the sending endpoint from 0
/// and `direction` is 0 from the flow's source and 1 from its destination. A ping echo has the id
/// of its request plus 1.
using PacketId = std::uint64_t;
using Epoch = std::uint32_t;

inline constexpr NodeId kNoNode = std::numeric_limits<NodeId>::max();
inline constexpr TimeNs kMicrosecond = 1'000;
inline constexpr TimeNs kMillisecond = 1'000'000;
inline constexpr TimeNs kSecond = 1'000'000'000;
/// Later than every simulated time, and small enough to add or double without overflow.
inline constexpr TimeNs kInfiniteTime = TimeNs{1} << 61;

enum class NodeKind : std::uint8_t { kSatellite, kGateway, kTerminal, kServer };

/// Load on one direction of a link during one epoch.
struct LinkCounters {
  /// Bytes of the packets and control packets sent in the epoch, by `send_ns`. Dropped ones do not
  /// count.
  std::uint64_t bytes = 0;
  /// `queue_full` and `setup_overflow` drops by `enqueue_ns`, plus `link_loss` drops by `send_ns`.
  std::uint64_t drops = 0;
  /// Greatest `start_ns - enqueue_ns` of the packets that the transmitter accepted in the epoch.
  TimeNs max_queue_ns = 0;
};

}  // namespace orbitwarp
