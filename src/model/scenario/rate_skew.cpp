#include "model/scenario/rate_skew.h"

#include <algorithm>
#include <numeric>

#include "base/parallel.h"
#include "orbitwarp/math.h"

namespace orbitwarp {

double compute_skew_weight(double skew, double flow_index) {
  return math::exp(-skew * math::log(flow_index + 1));
}

void apply_rate_skew(double skew, std::span<Flow> flows) {
  if (skew == 0 || flows.empty()) return;
  std::vector<double> weights(flows.size());
  run_in_chunks(flows.size(), [&](std::size_t i) { weights[i] = compute_skew_weight(skew, i); });
  const double scale = flows.size() / std::accumulate(weights.begin(), weights.end(), 0.0);
  for (std::size_t i = 0; i < flows.size(); ++i)
    flows[i].rate_pps = flows[i].rate_pps * weights[i] * scale;
}

double estimate_first_rate_factor(double skew, std::size_t flow_count) {
  if (skew == 0 || flow_count == 0) return 1;
  // The midpoint rule, over ranges of indices that are 0.4% wide.
  constexpr std::size_t kIndexPerRangeSize = 256;
  double weight_sum = 0;
  for (std::size_t index = 0; index < flow_count;) {
    const std::size_t range_size = std::min(1 + index / kIndexPerRangeSize, flow_count - index);
    weight_sum += range_size * compute_skew_weight(skew, index + 0.5 * (range_size - 1));
    index += range_size;
  }
  return flow_count / weight_sum;
}

}  // namespace orbitwarp
