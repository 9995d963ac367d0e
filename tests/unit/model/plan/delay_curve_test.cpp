#include "model/plan/links/delay_curve.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "unit/model/orbit/reference_geometry.h"
#include "unit/model/plan/link_test_network.h"

namespace orbitwarp {
namespace {

int draw_integer(int begin, int end) { return *rc::gen::resize(100, rc::gen::inRange(begin, end)); }

/// Two satellites that cross the x axis at `pass_ns`, `separation_km` apart.
Scenario create_close_pass(TimeNs epoch_ns, TimeNs pass_ns, double separation_km,
                           double angle_deg) {
  Scenario scenario;
  scenario.epoch_ns = scenario.duration_ns = epoch_ns;
  scenario.lasers.max_range_km = 20'000;
  scenario.shells = {{.planes = 2, .satellites_per_plane = 1}};
  scenario.satellites = {
      {.semi_major_axis_km = 8000},
      {.semi_major_axis_km = 8000 + separation_km, .inclination_deg = angle_deg}};
  for (OrbitalElements& elements : scenario.satellites) {
    elements.mean_anomaly_deg =
        -reference_geometry::compute_mean_motion(elements.semi_major_axis_km) * pass_ns / 1e9 /
        reference_geometry::kDegree;
  }
  return scenario;
}

RC_GTEST_PROP(DelayCurveTest, ClosePassIsAccurateAndBounded, ()) {
  const double separation_km = *rc::gen::element(0.0, 0.2, 0.4, 3.0, 50.0);
  const double angle_deg = draw_integer(1, 181);
  for (const TimeNs epoch_ms : {10, 1000, 5000, 15'000, 30'000, 60'000, 600'000}) {
    const TimeNs epoch_ns = epoch_ms * kMillisecond;
    const TimeNs pass_ns = epoch_ns / 1000 * draw_integer(0, 1001);
    const Scenario scenario = create_close_pass(epoch_ns, pass_ns, separation_km, angle_deg);
    LinkTestNetwork network(scenario);
    const LinkPlan& plan = network.plan_next_epoch();
    RC_ASSERT(plan.links.size() == 1U);
    const TimeNs bound_ns =
        plan.get_min_delay_ns(network.get_ephemeris(), plan.links[0], 0, epoch_ns);
    RC_ASSERT(bound_ns >=
              0.98 * reference_geometry::Snapshot(scenario, pass_ns).get_delay_ns(0, 1));
    for (TimeNs step = -100; step <= 100; ++step) {
      // The samples are densest at the pass.
      const TimeNs time_ns =
          std::clamp<TimeNs>(pass_ns + epoch_ms * step * step * step, 0, epoch_ns);
      const TimeNs delay_ns = plan.get_delay_ns(network.get_ephemeris(), plan.links[0], time_ns);
      RC_ASSERT(std::abs(delay_ns -
                         reference_geometry::Snapshot(scenario, time_ns).get_delay_ns(0, 1)) <= 5);
      RC_ASSERT(delay_ns >= bound_ns);
    }
  }
}

RC_GTEST_PROP(DelayCurveTest, IsNeverCertainlyAboveOneOfItsDelays, ()) {
  const auto draw_term = [] { return 1e8F * static_cast<float>(draw_integer(-1000, 1001)); };
  const DelayCurve curve{1e12, draw_term(), draw_term(), draw_term(), draw_term()};
  const TimeNs length_ns = draw_integer(1, 3000) * kMillisecond;
  for (TimeNs offset_ns = 0; offset_ns <= length_ns; offset_ns += length_ns / 100) {
    RC_ASSERT(!curve.is_certainly_above(curve.get_delay_ns(offset_ns), length_ns));
  }
}

TEST(DelayCurveTest, IsCertainlyAboveOnlyIfFittedAndUntilItFalls) {
  EXPECT_FALSE(DelayCurve().is_certainly_above(0, kSecond));
  // 2 ms at the start, and 1 ms after 3 s.
  const DelayCurve curve{4e12, -1e12};
  EXPECT_TRUE(curve.is_certainly_above(kMillisecond, 2 * kSecond));
  EXPECT_FALSE(curve.is_certainly_above(kMillisecond, 3 * kSecond));
  EXPECT_FALSE(curve.is_certainly_above(0, 5 * kSecond));
}

TEST(DelayCurveTest, BoundFindsMinimaInsideTheInterval) {
  // 1e8 * (1 + (t - 1)^2 (t - 3)^2), which is least at 1 s and 3 s.
  const DelayCurve curve{10e8, -24e8, 22e8, -8e8, 1e8};
  EXPECT_EQ(curve.get_delay_ns(2 * kSecond), 14'142);
  EXPECT_NEAR(curve.get_min_delay_ns(0, 5 * kSecond), 9'999, 1);
  EXPECT_NEAR(curve.get_min_delay_ns(1500 * kMillisecond, 2500 * kMillisecond), 12'499, 1);
}

}  // namespace
}  // namespace orbitwarp
