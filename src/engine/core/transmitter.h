#pragma once

#include "base/arena.h"
#include "engine/core/event.h"
#include "model/plan/links/delay_curve.h"
#include "model/scenario/serialization_time.h"

namespace orbitwarp {

/// The constants of a transmitter, apart from its curve.
struct LinkEnd {
  // The bits of `flags`.
  /// The receiver runs in this worker, and no other partition needs the packets.
  static constexpr std::uint32_t kIsLocal = 1;
  /// The link starts the epoch with a set-up.
  static constexpr std::uint32_t kHasSetup = 2;
  /// The sender or the link may fail, the link has no fitted curve, or a packet may arrive within
  /// the calendar bucket in which it is sent.
  static constexpr std::uint32_t kNeedsChecks = 4;
  /// The rate and the queue limit of a shared downlink are not those of `link_class`.
  static constexpr std::uint32_t kHasCellRate = 8;
  /// AccessLinks has the rate and the queue limit, or the link has a queue discipline.
  static constexpr std::uint32_t kHasAccessRules = 16;
  static constexpr std::uint32_t kHasLossBursts = 32;

  static constexpr int kFlagBits = 6;
  static constexpr int kIndexBits = 32 - kFlagBits;

  NodeId receiver : 24 = 0;
  std::uint32_t link_class : 8 = 0;
  std::uint32_t flags : kFlagBits = 0;
  /// The index of the transmitter whose `busy_until_ns` applies: this one, or a shared downlink.
  std::uint32_t queue_index : kIndexBits = 0;
};

/// What the queue rule needs to know of one packet size at one rate.
struct QueueParameters {
  // Those of a SerializationTime.
  TimeNs rounded_ns = 0;
  std::uint32_t excess = 0;
  /// A packet that waits no longer than this fits the queue.
  std::int32_t safe_wait_ns = 0;

  static std::int32_t limit_wait_ns(TimeNs max_wait_ns) {
    return std::min<TimeNs>(max_wait_ns, INT32_MAX);
  }
  SerializationTime get_time() const { return {rounded_ns, excess}; }
};

inline QueueParameters make_queue_parameters(std::int32_t size_bytes, std::int64_t rate_bps,
                                             TimeNs max_wait_ns) {
  const SerializationTime time = get_serialization_time(size_bytes, rate_bps);
  return {time.rounded_ns, time.excess, QueueParameters::limit_wait_ns(max_wait_ns)};
}

/// How long a packet may wait at a transmitter without a decision of the routing scheme.
enum class BypassKind : std::uint8_t { kUnlimited, kIdleOnly, kNone, kOwnLimit };

/// One direction of a link. A hop reads and writes only this cache line, and on a downlink to a
/// terminal that of the shared queue.
struct alignas(kCacheLineBytes) Transmitter {
  /// The downlink to a terminal follows its uplink.
  static constexpr std::uint32_t kDownlinkOffset = 1;

  DelayCurve curve;
  /// When the last queued bit leaves, rounded up by `busy_excess`. See SerializationTime. With
  /// kHasCellRate, the queue is another transmitter, and store_cell_rate uses these two.
  TimeNs busy_until_ns = 0;
  std::uint32_t busy_excess = 0;
  /// Modulo 2^32. See TransmitterTable::add_sent_bytes.
  std::uint32_t bytes_sent = 0;
  BypassKind bypass_kind : 2 = BypassKind::kUnlimited;
  std::uint64_t max_queue_ns : 62 = 0;
  LinkEnd link;

  /// Keeps the constants of a cell in this cache line. The sign keeps the transmitter idle.
  void store_cell_rate(std::int64_t rate_bps, TimeNs max_wait_ns) {
    busy_until_ns = -rate_bps;
    busy_excess = QueueParameters::limit_wait_ns(max_wait_ns);
  }
  /// Requires store_cell_rate.
  QueueParameters compute_cell_parameters(std::int32_t size_bytes) const {
    return make_queue_parameters(size_bytes, -busy_until_ns, busy_excess);
  }

  bool has_flag(std::uint32_t flag) const { return (link.flags & flag) != 0; }
  /// How long a packet offered to this queue at `now_ns` waits.
  TimeNs get_wait_ns(TimeNs now_ns) const {
    return (busy_until_ns - now_ns) & get_busy_mask(now_ns);
  }
  /// All ones if a packet offered at `now_ns` waits. GCC 12 would turn a comparison into a branch.
  TimeNs get_busy_mask(TimeNs now_ns) const { return (now_ns - busy_until_ns) >> 63; }

  /// Takes the wait of each accepted packet.
  void record_wait(TimeNs wait_ns) {
    if (wait_ns > static_cast<TimeNs>(max_queue_ns)) [[unlikely]] {
      max_queue_ns = wait_ns;
    }
  }

  /// Queues a packet at `now_ns`, and returns its `send_ns`. Free of branches.
  TimeNs append_packet(TimeNs now_ns, SerializationTime time) {
    return append_serialization_time(busy_until_ns, busy_excess, now_ns, time);
  }
};
static_assert(sizeof(Transmitter) == kCacheLineBytes);

inline std::uint32_t get_queue_table_index(const Transmitter& transmitter,
                                           std::int32_t size_bytes) {
  return transmitter.link.link_class << kSizeBits | size_bytes;
}

}  // namespace orbitwarp
