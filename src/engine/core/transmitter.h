#pragma once

#include "base/arena.h"
#include "model/plan/links/delay_curve.h"

namespace orbitwarp {

/// The constants of a transmitter, apart from its curve.
struct LinkEnd {
  // The bits of `flags`.
  /// The receiver runs in this worker, and no other partition needs the packets.
  static constexpr std::uint32_t kIsLocal = 1;
  /// The link starts the epoch with a set-up.
  static constexpr std::uint32_t kHasSetup = 2;
  /// The sender or the link may fail, the link has no fitted curve or stored cell rate, or a packet
  /// may arrive within the calendar bucket in which it is sent.
  static constexpr std::uint32_t kNeedsChecks = 4;
  /// The rate and the queue limit are those of a cell, not those of `link_class`.
  static constexpr std::uint32_t kHasCellRate = 8;

  NodeId receiver : 24 = 0;
  std::uint32_t link_class : 8 = 0;
  std::uint32_t flags : 4 = 0;
  /// The index of the transmitter whose `busy_until_ns` applies: this one, or a shared downlink.
  std::uint32_t queue_index : 28 = 0;
};

/// How long a packet may wait at a transmitter without a decision of the routing scheme.
enum class BypassKind : std::uint8_t { kUnlimited, kIdleOnly, kNone, kOwnLimit };

/// One direction of a link. A hop reads and writes only this cache line, and on a downlink to a
/// terminal that of the shared queue.
struct alignas(kCacheLineBytes) Transmitter {
  /// The downlink to a terminal follows its uplink.
  static constexpr std::uint32_t kDownlinkOffset = 1;

  DelayCurve curve;
  /// With kHasCellRate, the queue is another transmitter, and try_store_cell_rate uses this.
  TimeNs busy_until_ns = 0;
  BypassKind bypass_kind : 2 = BypassKind::kUnlimited;
  std::uint64_t bytes_sent : 62 = 0;
  TimeNs max_queue_ns = 0;
  LinkEnd link;

  static constexpr int kCellRateBits = 40;
  static constexpr int kCellWaitShift = 10;
  /// Stores the rate and a lower bound of `max_wait_ns` for load_hops, as a negative
  /// `busy_until_ns`. Returns false if the rate is too high for that.
  bool try_store_cell_rate(std::int64_t rate_bps, TimeNs max_wait_ns) {
    if (rate_bps >> kCellRateBits != 0) return false;
    const TimeNs wait = std::min(max_wait_ns >> kCellWaitShift, INT64_MAX >> kCellRateBits);
    busy_until_ns = INT64_MIN | wait << kCellRateBits | rate_bps;
    return true;
  }

  bool has_flag(std::uint32_t flag) const { return (link.flags & flag) != 0; }
  /// How long a packet offered to this queue at `now_ns` waits.
  TimeNs get_wait_ns(TimeNs now_ns) const { return std::max(busy_until_ns, now_ns) - now_ns; }
};
static_assert(sizeof(Transmitter) == kCacheLineBytes);

}  // namespace orbitwarp
