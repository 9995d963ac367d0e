#include "scenario/rate_skew.h"

#include <algorithm>

#include "orbitwarp/math.h"

namespace orbitwarp {
namespace {

double compute_weight(double skew, double flow_index) {
  return math::exp(-skew * math::log(flow_index + 1));
}

}  // namespace

void apply_rate_skew(double skew, std::span<Flow> flows) {
  if (skew == 0 || flows.empty()) return;
  double weight_sum = 0;
  for (std::size_t i = 0; i < flows.size(); ++i) {
    const double weight = compute_weight(skew, i);
    flows[i].rate_pps *= weight;
    weight_sum += weight;
  }
  const double scale = flows.size() / weight_sum;
  for (Flow& flow : flows) flow.rate_pps *= scale;
}

double estimate_first_rate_factor(double skew, std::size_t flow_count) {
  if (skew == 0 || flow_count == 0) return 1;
  // The midpoint rule, over ranges of indices that are 0.4% wide.
  constexpr std::size_t kIndexPerRangeSize = 256;
  double weight_sum = 0;
  for (std::size_t index = 0; index < flow_count;) {
    const std::size_t range_size = std::min(1 + index / kIndexPerRangeSize, flow_count - index);
    weight_sum += range_size * compute_weight(skew, index + 0.5 * (range_size - 1));
    index += range_size;
  }
  return flow_count / weight_sum;
}

}  // namespace orbitwarp
