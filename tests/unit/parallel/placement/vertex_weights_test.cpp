#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>

#include "parallel/placement/balanced_partition.h"

namespace orbitwarp {
namespace {

RC_GTEST_PROP(VertexWeights, NeitherOverflowMetisNorFillAPart, ()) {
  const int part_count = *rc::gen::inRange(2, 1000);
  const int group_count = 4 * part_count + *rc::gen::inRange(0, 20'000);
  const int busy_count = *rc::gen::inRange(0, 3 * part_count);
  const double busy_load = *rc::gen::element(1.0, 100.0, 1e9);
  const double total_load = group_count + busy_count * (busy_load - 1);
  std::vector<double> group_shares(group_count, 1 / total_load);
  std::fill_n(group_shares.begin(), busy_count, busy_load / total_load);

  const auto weights =
      compute_vertex_weights(group_shares, std::vector(part_count, 1.0 / part_count));
  const double part_weight = std::reduce(weights.begin(), weights.end(), 0.0) / part_count;
  constexpr double kMaxImbalance = 7;
  RC_ASSERT(part_weight >= 4000);
  RC_ASSERT(kMaxImbalance * part_weight * part_weight <= INT32_MAX);
  RC_ASSERT(std::ranges::max(weights) <= part_weight / 2 + 2);
}

}  // namespace
}  // namespace orbitwarp
