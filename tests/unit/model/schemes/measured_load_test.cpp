// What schemes learn about the load of epoch k - 2.
#include <gtest/gtest.h>

#include <functional>

#include "model/plan/planner.h"
#include "orbitwarp/handover.h"
#include "orbitwarp/routing.h"
#include "unit/model/plan/link_test_network.h"

namespace orbitwarp {
namespace {

constexpr std::uint64_t kBytesPerDirection = 1'000'000;

/// Calls `visit(plans)` after each epoch. Every direction of every link has the same load.
void plan_loaded_epochs(const Scenario& scenario,
                        const std::function<void(const std::vector<EpochPlan>&)>& visit) {
  const Ephemeris ephemeris(scenario);
  Planner planner(scenario, ephemeris, 1);
  Arena arena(1 << 28);
  std::vector<EpochPlan> plans;
  for (Epoch epoch = 0; epoch < 8; ++epoch) {
    const std::vector<LinkCounters> counters(epoch < 2 ? 0 : 2 * plans[epoch - 2].links.size(),
                                             {.bytes = kBytesPerDirection});
    plans.push_back(planner.plan_next_epoch(arena, counters));
    if (epoch >= 2) visit(plans);
  }
}

TEST(MeasuredLoad, UtilizationUsesTheRateOfItsOwnEpoch) {
  const Scenario scenario = load_link_scenario(
      {"epoch_s=30", "routing.scheme=load_aware", "routing.load_aware.smoothing=1",
       "gateways.rate_by_elevation=[{elevation_deg=0, fraction=0.1}, "
       "{elevation_deg=35, fraction=0.4}, {elevation_deg=50, fraction=1}]"});
  int changed_count = 0;
  plan_loaded_epochs(scenario, [&](const std::vector<EpochPlan>& plans) {
    const EpochPlan& plan = plans.back();
    for (NodeId router = 0; router < scenario.get_router_count(); ++router) {
      for (const Port& port : plan.get_ports(router)) {
        LinkIndex counted_link = plan.links[port.link].previous_index;
        if (counted_link != kNoLink)
          counted_link = plans[plan.epoch - 1].links[counted_link].previous_index;
        if (counted_link == kNoLink) continue;
        const std::int64_t rate_bps = plans[plan.epoch - 2].get_rate_bps(counted_link, router);
        changed_count += rate_bps != plan.get_rate_bps(port.link, router) ? 1 : 0;
        const double load = 8.0 * kBytesPerDirection / (30.0 * rate_bps);
        ASSERT_NEAR(plan.routes.forwarding_ports[&port - plan.ports.data()].weight,
                    plan.links[port.link].midpoint_delay_ns * (1 + 4 * load), 1);
      }
    }
  });
  EXPECT_GT(changed_count, 0);
}

/// The scheme `highest_elevation`, which also keeps the bytes of its sites.
class SiteBytesHandover : public HandoverScheme {
 public:
  static inline std::map<NodeId, std::uint64_t> site_bytes;

  static SchemeDescription describe_scheme() {
    return {.name = "site_bytes", .needs_link_counters = true};
  }

  void begin_epoch(const HandoverContext& context) override {
    for (auto& [site, bytes] : site_bytes) bytes = context.get_site_bytes(site);
  }
  void choose_satellites(const HandoverContext& /*context*/,
                         SiteSelection& selection) const override {
    selection.select_highest_satellites();
  }
};

ORBITWARP_REGISTER_SCHEME(SiteBytesHandover);

TEST(MeasuredLoad, TerrestrialLinkCountsForBothOfItsGateways) {
  const Scenario scenario = load_link_scenario(
      {"gateways.handover=site_bytes",
       R"(terrestrial_links=[{pairs=[["gateway-0", "gateway-1"]], delay_ms=1}])"});
  const NodeId gateway = scenario.get_satellite_count();
  SiteBytesHandover::site_bytes = {{gateway, 0}, {gateway + 1, 0}};
  plan_loaded_epochs(scenario, [&](const std::vector<EpochPlan>& plans) {
    for (const auto& [site, bytes] : SiteBytesHandover::site_bytes)
      EXPECT_EQ(bytes, 2 * kBytesPerDirection * plans[plans.size() - 3].get_ports(site).size());
  });
}

}  // namespace
}  // namespace orbitwarp
