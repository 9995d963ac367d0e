#include <gtest/gtest.h>

#include "unit/model/plan/link_test_network.h"

namespace orbitwarp {
namespace {

/// Makes the choices of hysteresis with margin_deg = 180 and one antenna, from its own state.
class StatefulHandover : public SequentialHandoverScheme {
 public:
  static SchemeDescription describe_scheme() { return {.name = "stateful"}; }

  void declare_state(StateArchive& archive) override { archive(satellites_by_site_); }

  void choose_satellites(const HandoverContext& context, SiteSelection& selection) override {
    if (context.get_gateway_links().empty()) throw Error("gateway_links is empty");
    NodeId& current = satellites_by_site_.try_emplace(selection.get_site(), kNoNode).first->second;
    selection.select_best_satellites([&](NodeId satellite) {
      return std::pair(satellite == current, selection.get_elevation_sine(satellite));
    });
    current = selection.get_selected_satellites().front();
  }

 private:
  std::map<NodeId, NodeId> satellites_by_site_;
};

/// Keeps the previous satellites, and fails before time 0.
class NonNegativeTimeHandover : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() { return {.name = "non_negative_time"}; }

  void choose_satellites(const HandoverContext& context, SiteSelection& selection) const override {
    if (context.get_start_ns() < 0) throw std::out_of_range("start_ns is negative");
    selection.select_best_satellites([&](NodeId satellite) {
      return std::pair(selection.is_previous_satellite(satellite),
                       context.predict_visibility_end_ns(selection.get_site(), satellite));
    });
  }
};

ORBITWARP_REGISTER_SCHEME(StatefulHandover);
ORBITWARP_REGISTER_SCHEME(NonNegativeTimeHandover);

std::vector<LinkSet> plan_links(const std::vector<std::string>& overrides) {
  LinkTestNetwork network(load_link_scenario(overrides));
  std::vector<LinkSet> links_by_epoch(4);
  for (LinkSet& links : links_by_epoch) {
    network.plan_next_epoch();
    links = network.get_links();
  }
  return links_by_epoch;
}

TEST(SteadyStartTest, DeclaredStateContinuesFromTheHistory) {
  EXPECT_EQ(plan_links({"handover.scheme=stateful"}),
            plan_links({"handover.scheme=hysteresis", "handover.hysteresis.margin_deg=180"}));
}

TEST(SteadyStartTest, SchemeThatFailsBeforeTimeZeroStartsLikeLongestVisibility) {
  EXPECT_EQ(plan_links({"handover.scheme=non_negative_time"}),
            plan_links({"handover.scheme=longest_visibility"}));
}

TEST(SteadyStartTest, ZeroMarginEqualsHighestElevation) {
  for (const std::string setting :
       {"handover.max_terminals_per_satellite=1", "handover.make_before_break=true"}) {
    EXPECT_EQ(plan_links({"terminals.count=200", "terminals.antennas=2", setting}),
              plan_links({"terminals.count=200", "terminals.antennas=2", setting,
                          "handover.scheme=hysteresis", "handover.hysteresis.margin_deg=0"}))
        << setting;
  }
}

TEST(SteadyStartTest, CellCapacityHasHistory) {
  EXPECT_NE(plan_links({"handover.scheme=cell_capacity"}),
            plan_links({"handover.scheme=cell_capacity", "handover.steady_start=false"}));
}

}  // namespace
}  // namespace orbitwarp
