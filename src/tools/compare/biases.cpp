#include "tools/compare/biases.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace orbitwarp {
namespace {

constexpr double kNoLimit = std::numeric_limits<double>::infinity();
// Adding or removing a share s of the packets is assumed to change a metric by at most these
// factors times s, relative to its value.
constexpr double kMaxDelaySensitivity = 100;
constexpr double kMaxLossSensitivity = 2;
/// A greater share of missing records or goodput qualifies a verdict even if the seeds disagree.
constexpr double kMaxMissingShare = 0.05;

/// The other metrics of the *favored* variant: the one of a pair that a difference makes look
/// better.
class FavoredVariant {
 public:
  FavoredVariant(const MetricResult& result, const ResultsByKey& variant_results,
                 const ResultsByKey& baseline_results)
      : result_(result), variant_results_(variant_results), baseline_results_(baseline_results) {}

  bool has_bias(Bias bias) const {
    const double gain = std::abs(result_.difference.value().mean);
    const double relative_gain = gain / find_scale(result_.metric->key);
    const bool is_loss = result_.metric->unit == "%";
    // The least share of the packets that can explain the gain.
    const double min_share = relative_gain / (is_loss ? kMaxLossSensitivity : kMaxDelaySensitivity);
    switch (bias) {
      case Bias::kLoss:
        return is_worse("loss_percent", std::min(0.01, 100 * min_share), 1);
      case Bias::kInFlight:
        return is_worse("in_flight_percent",
                        std::min(0.1, is_loss ? gain / kMaxLossSensitivity : 100 * min_share), 1);
      case Bias::kUnfinishedTransfers:
        return is_worse("transfers_unfinished_percent", 0, 5) || is_worse("transfers") ||
               is_worse(kCumulativeTransfersKey);
      case Bias::kFewerTransfers:
        return is_worse(kCumulativeTransfersKey);
      case Bias::kNoService:
        return is_worse("time_without_service_s");
      case Bias::kWarmupPackets:
        if (!result_.has_tcp)
          return compute_disadvantage(kMeasuredShareKey) >
                 find_scale(kMeasuredShareKey) * min_share;
        // TCP's packets differ between variants, so its postponed bytes are the evidence.
        return has_bias(Bias::kWarmupBytes) &&
               -compute_disadvantage("goodput_mbps") > find_scale("goodput_mbps") * min_share;
      case Bias::kWarmupBytes:
        if (const std::string key = result_.metric->key + kCumulativeSuffix;
            find_pair(key) != nullptr)
          return compute_disadvantage(key) >= 0;
        return compute_disadvantage(kCumulativeGoodputKey) >= 0;
      case Bias::kWarmupTransfers:
        return compute_disadvantage(kCumulativeTransfersKey) >= 0;
      case Bias::kSlowerTcp:
        return result_.has_tcp &&
               ((is_worse("goodput_mbps", find_scale("goodput_mbps") * min_share) &&
                 is_worse(kCumulativeGoodputKey)) ||
                (is_loss && is_worse("rtt_mean_ms")));
      case Bias::kStarvedClients:
        return is_worse("stall_percent", 0.1, 1) || is_worse("page_timeouts");
      case Bias::kFewerRecords: {
        std::string key = result_.metric->recorded_key + kWeightSuffix;
        if (find_pair(key) == nullptr) key = "goodput_mbps";
        return is_worse(key, find_scale(key) * min_share, find_scale(key) * kMaxMissingShare);
      }
      case Bias::kStartTime:
        break;
    }
    return false;
  }

 private:
  /// Null unless the two variants have a common seed with a value of `key`.
  const MetricResult* find_pair(std::string_view key) const {
    const MetricResult* evidence = find_evidence(variant_results_, *result_.metric, key);
    return evidence != nullptr && evidence->difference ? evidence : nullptr;
  }
  const MetricResult& get_baseline(const MetricResult& evidence) const {
    return *baseline_results_.at(evidence.metric->key);
  }
  /// The greater of the two variants' means.
  double find_scale(std::string_view key) const {
    const MetricResult* evidence = find_pair(key);
    if (evidence == nullptr) return 0;
    return std::max(evidence->estimate.mean, get_baseline(*evidence).estimate.mean);
  }
  /// Turns a difference of `evidence` into one that is positive if the favored variant is worse.
  double get_adverse_sign(const MetricResult& evidence) const {
    return result_.favors_variant() != (evidence.metric->goal == Goal::kHigher) ? 1 : -1;
  }
  /// By how much the favored variant is worse in the mean. 0 without a pair.
  double compute_disadvantage(std::string_view key) const {
    const MetricResult* evidence = find_pair(key);
    return evidence == nullptr ? 0 : get_adverse_sign(*evidence) * evidence->difference->mean;
  }
  /// True if the favored variant is worse by over `consistent_limit`, either significantly or with
  /// no seed to the contrary, or by over `limit`.
  bool is_worse(std::string_view key, double consistent_limit = 0, double limit = kNoLimit) const {
    const MetricResult* evidence = find_pair(key);
    if (evidence == nullptr) return false;
    const SeedValues& baseline = get_baseline(*evidence).values;
    const auto is_contrary = [&](const auto& entry) {
      const auto& [seed, value] = entry;
      return baseline.contains(seed) &&
             get_adverse_sign(*evidence) * (value - baseline.at(seed)) < 0;
    };
    const bool is_consistent = evidence->difference->is_significant() ||
                               std::ranges::none_of(evidence->values, is_contrary);
    return compute_disadvantage(key) > (is_consistent ? consistent_limit : limit);
  }

  const MetricResult& result_;
  const ResultsByKey& variant_results_;
  const ResultsByKey& baseline_results_;
};

}  // namespace

const MetricResult* find_evidence(const ResultsByKey& results, const Metric& metric,
                                  std::string_view key) {
  auto entry = results.end();
  if (metric.group == MetricGroup::kRoundTrip || metric.group == MetricGroup::kRoundTripLoss)
    entry = results.find(std::string(kRoundTripTrafficPrefix).append(key));
  if (entry == results.end()) entry = results.find(key);
  return entry == results.end() ? nullptr : entry->second;
}

std::optional<Bias> find_bias(const MetricResult& result, const ResultsByKey& variant_results,
                              const ResultsByKey& baseline_results) {
  if (!result.difference || result.difference->mean == 0) return std::nullopt;
  const FavoredVariant favored(result, variant_results, baseline_results);
  for (const Bias bias : result.metric->biases) {
    if (favored.has_bias(bias)) return bias;
  }
  return std::nullopt;
}

}  // namespace orbitwarp
