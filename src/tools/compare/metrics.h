// The metrics that `compare` reports. docs/comparing.md defines them.
#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace orbitwarp {

/// Takes the place of a traffic table's name for all traffic together.
inline constexpr std::string_view kAllTraffic = "(all)";

/// Starts the key of a metric that is restricted to the traffic with a round-trip time.
inline constexpr std::string_view kRoundTripTrafficPrefix = "ping_tcp_";

enum class MetricGroup : std::uint8_t {
  kDelay,
  kRoundTrip,
  /// The packets that the round trips of kAllTraffic lack. Defined for kAllTraffic only.
  kRoundTripLoss,
  kLoss,
  kInFlight,
  kLossReason,
  kDelivery,
  kTransfer,
  /// Defined for kAllTraffic only.
  kNetwork,
};

/// A way in which a metric can look better although the network is not.
enum class Bias : std::uint8_t {
  /// Dropped packets have no delay.
  kLoss,
  /// Dropped packets load no further link, which matters only if they are many.
  kReducedLoad,
  /// Packets that are in flight at the end are neither delivered nor dropped.
  kInFlight,
  /// Unfinished transfers have no duration.
  kUnfinishedTransfers,
  /// Terminals without a link have no handovers.
  kNoService,
};

struct Metric {
  std::string key;
  std::string label;
  /// Empty for a count.
  std::string unit;
  MetricGroup group = MetricGroup::kDelay;
  /// Takes the object of stats/summary.json that describes the traffic, or the whole summary for
  /// kNetwork and kRoundTripLoss. Returns nothing if the metric is undefined, such as a delay
  /// without deliveries.
  std::function<std::optional<double>(const nlohmann::json&)> read_value;
  std::vector<Bias> biases{};
  /// True if the report's summary lists the metric.
  bool is_headline = false;
  bool is_higher_better = false;
  /// True if a comparison omits the metric where it is 0 in all runs.
  bool is_optional = group == MetricGroup::kLossReason || group == MetricGroup::kTransfer;
};

/// All metrics, in the order of presentation.
std::span<const Metric> get_metrics();
/// Requires that a metric has this key.
const Metric& get_metric(std::string_view key);

}  // namespace orbitwarp
