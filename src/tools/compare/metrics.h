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

// The metrics of MetricGroup::kEvidence.
/// The payload from time 0 to the end of the goodput's interval, over the length of the interval.
inline constexpr const char* kCumulativeGoodputKey = "cumulative_goodput_bps";
/// Follows the key of a goodput of subscribers, for the same value with the payload of the warm-up.
inline constexpr const char* kCumulativeSuffix = "_cumulative";
/// Follows the key of an application's ratio or mean duration, for the sum of its weights. No
/// name of a metric has a space.
inline constexpr const char* kWeightSuffix = " weight";
/// The finished transfers, with those of the warm-up.
inline constexpr const char* kCumulativeTransfersKey = "cumulative_transfers";
/// The packets that had not ended in the warm-up, over all packets.
inline constexpr const char* kMeasuredShareKey = "measured_share";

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
  // The runs define the metrics of these three.
  kApplication,
  kSubscriber,
  kUser,
  /// Only for finding a Bias of another metric. Never reported.
  kEvidence,
};

/// A way in which a metric can look better although the network is not.
enum class Bias : std::uint8_t {
  /// Dropped packets have no delay.
  kLoss,
  /// Packets that are in flight at the end are neither delivered nor dropped.
  kInFlight,
  /// Unfinished transfers have no duration.
  kUnfinishedTransfers,
  /// Terminals without a link have no handovers.
  kNoService,
  /// A transfer that never starts is not unfinished.
  kFewerTransfers,
  // A slower scheme postpones these from the warm-up into the measured time.
  kWarmupPackets,
  kWarmupBytes,
  kWarmupTransfers,
  /// A slower TCP flow sends less, and so has less loss and shorter queues.
  kSlowerTcp,
  /// A client that receives nothing has no bitrate, and starts fewer videos and pages.
  kStarvedClients,
  /// A plugin's application records nothing for what does not arrive. The evidence is the weight of
  /// Metric::recorded_key, or else the goodput.
  kFewerRecords,
  /// Applies to every metric. See Variant::has_unpaired_start_times.
  kStartTime,
};

/// The values that count as better. A metric has kNone if a scheme can improve it by being slower
/// or by dropping, and no other metric shows that.
enum class Goal : std::uint8_t { kLower, kHigher, kNone };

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
  Goal goal = Goal::kLower;
  /// True if a comparison omits the metric where it is 0 in all runs.
  bool is_optional = group == MetricGroup::kLossReason || group == MetricGroup::kTransfer;
  /// For a plugin's application: the ratio or mean duration from whose records the metric derives.
  std::string recorded_key{};
};

/// A metric without `read_value`, whose unit is the suffix of `key`.
Metric make_run_metric(const std::string& key, const std::string& label, MetricGroup group,
                       Goal goal);

/// The same for a metric of the application `application_name`, with its biases.
Metric make_application_metric(const std::string& application_name, const std::string& key,
                               const std::string& label, Goal goal);

/// The metrics of every run, in the order of presentation.
std::span<const Metric> get_metrics();
/// Requires that a metric has this key.
const Metric& get_metric(std::string_view key);

}  // namespace orbitwarp
