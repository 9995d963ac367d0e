#include "parallel/placement/cut_order.h"

#include <gtest/gtest.h>

#include "parallel/placement/contraction.h"

namespace orbitwarp {
namespace {

void expect_order(const std::vector<CutEdge>& edges, TimeNs lookahead_ns, std::uint32_t depth) {
  const CutOrder order = order_cut(edges, 4);
  EXPECT_EQ(order.lookahead_ns, lookahead_ns);
  EXPECT_EQ(order.depth, depth);
}

TEST(CutOrder, IsUnlimitedWithoutEdges) { expect_order({}, kInfiniteTime, 0); }

TEST(CutOrder, GivesTheLeastDelayOfTwoWayLinks) {
  expect_order({{0, 1, 5000}, {1, 0, 5000}, {1, 2, 7000}, {2, 1, 7000}}, 5000, 0);
  expect_order({{0, 1, 3 * kMillisecond}, {1, 2, 2 * kMillisecond}}, 2 * kMillisecond, 0);
}

TEST(CutOrder, OrdersShortEdgesUpToTheFirstCycle) {
  std::vector<CutEdge> edges = {{0, 1, 1000}, {1, 2, 0}, {2, 3, 1000}, {0, 3, 1000}};
  expect_order(edges, kShortLinkNs, 3);
  edges.push_back({3, 0, 2 * kMillisecond});
  expect_order(edges, 2 * kMillisecond, 3);
  edges.push_back({2, 0, 40'000});
  expect_order(edges, 40'000, 3);
  edges.push_back({2, 1, 1000});
  expect_order(edges, 1000, 1);
}

}  // namespace
}  // namespace orbitwarp
