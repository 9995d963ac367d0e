#include "parallel/placement/halo.h"

#include <gtest/gtest.h>

#include <random>

#include "parallel/placement/depth_selector.h"
#include "parallel/placement/halo_cores.h"

namespace orbitwarp {
namespace {

/// A line of routers. Machine 0 owns router 0, and machine 1 the others.
Halo find_line_halo(const std::vector<TimeNs>& delays_us, TimeNs depth_us,
                    std::uint32_t max_layer_count) {
  std::vector<UnitEdge> edges;
  for (UnitId router = 0; router < delays_us.size(); ++router) {
    edges.push_back({router, router + 1, true, kNoLink, delays_us[router] * kMicrosecond});
    edges.push_back({router + 1, router, true, kNoLink, delays_us[router] * kMicrosecond});
  }
  std::vector<MachineIndex> owners(delays_us.size() + 1, 1);
  owners[0] = 0;
  const UnitMap units{static_cast<NodeId>(owners.size())};
  return HaloFinder(units, edges, owners, 2).find_halo(0, depth_us * kMicrosecond, max_layer_count);
}

std::vector<std::vector<UnitId>> list_layers(const Halo& halo) {
  std::vector<std::vector<UnitId>> layers(halo.layers.size());
  std::ranges::transform(halo.layers, layers.begin(), &HaloLayer::units);
  return layers;
}

using Layers = std::vector<std::vector<UnitId>>;

TEST(Halo, IsEmptyIfTheCutLinksAreLongEnough) {
  const Halo halo = find_line_halo({4000, 100}, 4000, 8);
  EXPECT_TRUE(halo.layers.empty());
  EXPECT_EQ(halo.lookahead_ns, 4 * kMillisecond);
}

TEST(Halo, ReachesFurtherUpstreamOverShortLinks) {
  EXPECT_EQ(list_layers(find_line_halo({2000, 2500, 2000}, 4000, 8)), (Layers{{1}}));
  const Halo halo = find_line_halo({10, 10, 2000, 2500, 2000}, 4000, 8);
  EXPECT_EQ(list_layers(halo), (Layers{{1, 2}, {3}}));
  EXPECT_GE(halo.lookahead_ns, 4 * kMillisecond);
}

TEST(Halo, ThinLayersEndAChainOfLinksThatOneLayerWouldCopyWhole) {
  const std::vector<TimeNs> delays_us = {2000, 1300, 1300, 1300, 1300};
  EXPECT_EQ(list_layers(find_line_halo(delays_us, 4000, 2)), (Layers{{1}, {2}}));
  const Halo whole_chain = find_line_halo(delays_us, 4000, 1);
  EXPECT_EQ(list_layers(whole_chain), (Layers{{1, 2, 3, 4, 5}}));
  EXPECT_EQ(whole_chain.lookahead_ns, kInfiniteTime);
}

TEST(Halo, KeepsTheSendersOfLongLinksOutOfTheLayerWithoutLag) {
  EXPECT_EQ(list_layers(find_line_halo({0, 1500, 9000}, 8000, 2)), (Layers{{1}, {2}}));
  EXPECT_TRUE(find_line_halo({0, 1500, 9000}, 8000, 1).layers.empty());
}

TEST(Halo, EveryLinkLetsItsReceiverRunAtItsLag) {
  constexpr NodeId kRouterCount = 60;
  constexpr std::uint32_t kMachineCount = 5;
  std::mt19937 generator(1);
  std::size_t partial_halo_count = 0;
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<UnitEdge> edges(2 * kRouterCount);
    for (UnitEdge& edge : edges) {
      edge = {static_cast<UnitId>(generator() % kRouterCount),
              static_cast<UnitId>(generator() % kRouterCount), true, kNoLink,
              static_cast<TimeNs>(1000 + generator() % (5 * kMillisecond))};
    }
    std::vector<MachineIndex> owners(kRouterCount);
    for (MachineIndex& owner : owners) owner = generator() % kMachineCount;
    const auto depth_ns = static_cast<TimeNs>(generator() % (9 * kMillisecond));
    const std::uint32_t max_layer_count = 1 + generator() % 8;
    const UnitMap units{kRouterCount};
    const Halo halo =
        HaloFinder(units, edges, owners, kMachineCount).find_halo(0, depth_ns, max_layer_count);
    ASSERT_GE(halo.lookahead_ns, depth_ns);
    ASSERT_LE(halo.layers.size(), max_layer_count);

    // The units of other machines run a whole lookahead behind.
    std::vector<TimeNs> lags_ns(kRouterCount, halo.lookahead_ns);
    for (UnitId unit = 0; unit < kRouterCount; ++unit) lags_ns[unit] *= owners[unit] != 0;
    for (const HaloLayer& layer : halo.layers) {
      for (const UnitId unit : layer.units)
        ASSERT_EQ(std::exchange(lags_ns[unit], layer.lag_ns), halo.lookahead_ns);
    }
    for (const UnitEdge& edge : edges)
      ASSERT_LE(lags_ns[edge.sender], lags_ns[edge.receiver] + edge.min_delay_ns) << trial;
    partial_halo_count += !halo.layers.empty() && halo.lookahead_ns < kInfiniteTime;
  }
  EXPECT_GT(partial_halo_count, 200);
}

TEST(HaloCores, IdlesOwnersInProportionToTheHalo) {
  const auto count_idle_owners = [](double share, bool may_idle_owners = true) {
    return divide_cores({7, 6, 8, may_idle_owners}, share).idle_owner_count;
  };
  EXPECT_EQ(count_idle_owners(0.01), 1);
  EXPECT_EQ(count_idle_owners(0.1), 2);
  EXPECT_EQ(count_idle_owners(0.6), 4);
  EXPECT_EQ(count_idle_owners(0.6, false), 0);
}

/// A run whose stages take 10 s of wall time each.
struct SimulatedRun {
  static constexpr double kEventRate = 1e9;

  explicit SimulatedRun(double round_trip_s = 0, double input_rate_pps = 0)
      : selector({0, 16, 8, round_trip_s}) {
    selector.set_estimates({{0, 2 * kMillisecond, 1, 0, kEventRate},
                            {1, 4 * kMillisecond, 1.3, input_rate_pps, kEventRate},
                            {2, 8 * kMillisecond, 3, input_rate_pps, kEventRate}});
  }

  /// `waiting_s` is indexed by level. Returns the level of each stage.
  std::vector<std::size_t> run_stages(std::size_t count, const std::array<double, 3>& waiting_s) {
    std::vector<std::size_t> levels;
    while (levels.size() < count) {
      const DepthEstimate estimate = selector.get_estimate();
      levels.push_back(estimate.level);
      const double duration_s = 10 / (estimate.slowdown + waiting_s[estimate.level]);
      selector.add_timing(estimate,
                          {estimate.slowdown * duration_s, waiting_s[estimate.level] * duration_s,
                           kEventRate * duration_s, static_cast<TimeNs>(duration_s * kSecond)});
    }
    return levels;
  }

  DepthSelector selector;
};

TEST(DepthSelector, StartsWithAHaloOnlyIfTheModelPredictsALargeGain) {
  EXPECT_EQ(SimulatedRun(2e-3).selector.get_level(), 0);
  EXPECT_EQ(SimulatedRun(30e-3).selector.get_level(), 2);
}

TEST(DepthSelector, DeepensTheHaloWithTheMeasuredWaiting) {
  for (const auto& [waiting_s, level] :
       {std::pair(0.5, 0), std::pair(2.0, 0), std::pair(4.0, 1), std::pair(20.0, 2)}) {
    const auto levels = SimulatedRun().run_stages(200, {waiting_s, waiting_s / 2, waiting_s / 4});
    EXPECT_GE(std::ranges::count(levels, level), 194) << waiting_s;
  }
}

TEST(DepthSelector, AbandonsAHaloThatMeasuresNoGainAndLaterTriesAgain) {
  SimulatedRun run;
  const std::vector<std::size_t> levels = run.run_stages(50, {4, 4, 4});
  EXPECT_EQ(levels[1], 1);
  EXPECT_EQ(std::ranges::count(levels, 0), 49);
  EXPECT_EQ(run.run_stages(20, {4, 1, 4}).back(), 1);
}

TEST(DepthSelector, KeepsAHaloThatGainsLessThanATrialNeeds) {
  // 5 s without a halo, and 4.3 s with one.
  EXPECT_EQ(std::ranges::count(SimulatedRun().run_stages(50, {4, 3, 4}), 1), 49);
}

TEST(DepthSelector, TriesNoDeeperHaloForASmallGainAfterAFailedTrial) {
  // Level 1 takes 7.3 s, from which level 2 is predicted to take 6 s, against 7 s without a halo.
  const std::vector<std::size_t> levels = SimulatedRun().run_stages(50, {6, 6, 6});
  EXPECT_EQ(std::ranges::count(levels, 0), 49);
}

TEST(DepthSelector, AvoidsAHaloWhosePacketsSaturateTheNetwork) {
  EXPECT_EQ(std::ranges::count(SimulatedRun(0, 1e8).run_stages(20, {4, 2, 1}), 0), 20);
}

}  // namespace
}  // namespace orbitwarp
