// What an application tells the simulator about itself. See application.h.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "orbitwarp/types.h"

namespace orbitwarp {

enum class Transport : std::uint8_t {
  /// One persistent connection per flow. Every message arrives once, and in order.
  kTcp,
  /// One packet per message. A message may be lost or overtaken.
  kUdp,
};

/// How the calls of ApplicationContext::record_metric combine, for one flow and for a table.
enum class MetricKind : std::uint8_t {
  /// The sum of the amounts over the sum of the weights.
  kRatio,
  /// The sum of the amounts.
  kTotal,
  /// Each amount is a duration in milliseconds, with a weight of 1. A metric NAME is reported as
  /// NAME_mean_ms, NAME_p50_ms, NAME_p95_ms and NAME_p99_ms.
  kDuration,
};

/// The values that count as better.
enum class MetricGoal : std::uint8_t { kLower, kHigher, kNone };

struct MetricDescription {
  /// Lowercase letters, digits and underscores, with the unit at the end, as in `stall_percent`.
  std::string name;
  /// For the report.
  std::string label;
  MetricKind kind = MetricKind::kRatio;
  MetricGoal goal = MetricGoal::kLower;
};

inline constexpr std::size_t kMaxApplicationMetrics = 32;

struct ApplicationProfile {
  Transport transport = Transport::kTcp;
  /// ApplicationContext::record_metric takes an index into this list.
  std::vector<MetricDescription> metrics{};
  /// The mean pause, unless the traffic table states `think_s`.
  TimeNs default_pause_ns = kSecond;

  // These three serve only the estimates of `check` and the first placement. They describe the
  // traffic from the server on a network with ample capacity.
  /// The mean payload from one pause to the next.
  double session_bytes = 1e5;
  /// The time that this takes at least, apart from its transmission.
  double session_s = 0;
  /// The mean payload of a message.
  double message_bytes = 1e5;
};

}  // namespace orbitwarp
