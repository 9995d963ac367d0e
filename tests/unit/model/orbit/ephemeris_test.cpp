#include "model/orbit/ephemeris.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "unit/model/orbit/reference_geometry.h"

namespace orbitwarp {
namespace {

/// A tenth of a nanosecond of delay is 3 cm.
constexpr double kToleranceKm = 3e-5;

double draw_number(double minimum, double maximum) {
  return minimum +
         (maximum - minimum) * *rc::gen::resize(100, rc::gen::inRange(0, 1'000'001)) / 1e6;
}

/// One satellite (node 0) and one moving terminal (node 1).
Scenario draw_scenario() {
  const double perigee_km = draw_number(6460, 8000);
  const double eccentricity = *rc::gen::arbitrary<bool>() ? 0 : draw_number(0, 0.885);
  Scenario scenario;
  scenario.earth_rotation_angle_deg = draw_number(-360, 360);
  scenario.satellites = {{perigee_km / (1 - eccentricity), eccentricity, draw_number(0, 180),
                          draw_number(-3600, 3600), draw_number(-3600, 3600),
                          draw_number(-3600, 3600)}};
  scenario.terminals.sites = {{"site", draw_number(-89, 89), draw_number(-360, 360),
                               draw_number(-400, 20'000), draw_number(0, 360),
                               draw_number(0, 1000)}};
  return scenario;
}

RC_GTEST_PROP(EphemerisTest, MatchesTheReferenceGeometry, ()) {
  const Scenario scenario = draw_scenario();
  const TimeNs time_ns = draw_number(0, 1e15);
  const Ephemeris ephemeris(scenario);
  const reference_geometry::Snapshot expected(scenario, time_ns);
  for (const NodeId node : {0, 1}) {
    RC_ASSERT(get_distance(ephemeris.get_position(node, time_ns), expected.get_position(node)) <
              kToleranceKm);
  }
  RC_ASSERT(std::abs(ephemeris.get_elevation_deg(1, 0, time_ns) -
                     expected.get_elevation_deg(1, 0)) < 1e-5);
  RC_ASSERT(std::abs(ephemeris.get_delay_ns(0, 1, time_ns) - expected.get_delay_ns(0, 1)) < 0.6);
}

RC_GTEST_PROP(EphemerisTest, MotionBoundsCoverFiniteDifferences, ()) {
  constexpr double kRoundingFactor = 1 + 1e-4;
  Scenario scenario = draw_scenario();
  scenario.has_j2_drift = *rc::gen::arbitrary<bool>();
  const Ephemeris ephemeris(scenario);
  const TimeNs time_ns = draw_number(1e9, 1e14);
  for (const NodeId node : {0, 1}) {
    const MotionBounds bounds = ephemeris.get_motion_bounds(node);
    const Vector3 position = ephemeris.get_position(node, time_ns);
    const Vector3 previous_step = position - ephemeris.get_position(node, time_ns - kSecond);
    const Vector3 next_step = ephemeris.get_position(node, time_ns + kSecond) - position;
    RC_ASSERT(get_length(position) >= bounds.min_radius_km - kToleranceKm);
    RC_ASSERT(get_length(position) <= bounds.max_radius_km + kToleranceKm);
    RC_ASSERT(get_length(next_step) <= bounds.max_speed_km_per_s * kRoundingFactor);
    RC_ASSERT(get_distance(next_step, previous_step) <=
              bounds.max_acceleration_km_per_s2 * kRoundingFactor);
  }
}

RC_GTEST_PROP(EphemerisTest, GeodeticCoordinatesRoundTrip, ()) {
  const Site site{"site", draw_number(-89.9, 89.9), draw_number(-179, 179), draw_number(0, 2e6)};
  const GeodeticPosition actual =
      convert_to_geodetic(reference_geometry::compute_site_pose(site, 0, 0).position);
  RC_ASSERT(std::abs(actual.latitude_deg - site.latitude_deg) < 1e-9);
  RC_ASSERT(std::abs(actual.longitude_deg - site.longitude_deg) < 1e-9);
  RC_ASSERT(std::abs(actual.altitude_km - site.altitude_m / 1000) < kToleranceKm);
}

TEST(EphemerisTest, SunSynchronousPlaneTurnsOnceAYearWithJ2) {
  Scenario scenario;
  scenario.has_j2_drift = true;
  scenario.satellites = {{.semi_major_axis_km = 7178.137, .inclination_deg = 98.6}};
  const Ephemeris ephemeris(scenario);
  const Vector3 a = ephemeris.get_position(0, 86'400 * kSecond);
  const Vector3 b = ephemeris.get_position(0, 86'401 * kSecond);
  const double raan_rad = std::atan2(a.y * b.z - a.z * b.y, a.x * b.z - a.z * b.x);
  EXPECT_NEAR(math::to_degrees(raan_rad), 360 / 365.2422, 0.01);
}

TEST(EphemerisTest, GeostationarySatelliteStaysAtTheZenith) {
  Scenario scenario;
  scenario.earth_rotation_angle_deg = 30;
  scenario.satellites = {{.semi_major_axis_km = 42164.1729, .mean_anomaly_deg = 70}};
  scenario.gateways.sites = {{.longitude_deg = 40}};
  const Ephemeris ephemeris(scenario);
  for (const TimeNs time_ns : {TimeNs{0}, 20'000 * kSecond, 86'400 * kSecond}) {
    EXPECT_NEAR(ephemeris.get_elevation_deg(1, 0, time_ns), 90, 1e-4);
    EXPECT_NEAR(ephemeris.get_geodetic_position(0, time_ns).longitude_deg, 40, 1e-4);
    EXPECT_NEAR(ephemeris.get_delay_ns(0, 1, time_ns), 35786.0359 / 299792.458 * 1e9, 0.6);
  }
}

TEST(EphemerisTest, CoincidentSatellitesHaveADelayOfOneMicrosecond) {
  Scenario scenario;
  scenario.satellites = {{.semi_major_axis_km = 7000},
                         {.semi_major_axis_km = 7000, .inclination_deg = 90}};
  EXPECT_EQ(Ephemeris(scenario).get_delay_ns(0, 1, 0), kMicrosecond);
}

}  // namespace
}  // namespace orbitwarp
