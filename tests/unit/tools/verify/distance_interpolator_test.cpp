#include "tools/verify/distance_interpolator.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "model/scenario/limits.h"

namespace orbitwarp {
namespace {

/// The error is greatest at the lowest perigee, and for the fastest site.
RC_GTEST_PROP(DistanceInterpolator, AcceptsOnlyDistancesWithinTheTolerance, (std::uint64_t seed)) {
  std::mt19937_64 random(seed);
  const auto draw_number = [&](double max) {
    return std::uniform_real_distribution(0.0, max)(random);
  };
  Scenario scenario;
  for (const double eccentricity : {0.0, 0.87, draw_number(0.87)}) {
    scenario.satellites.push_back(
        {.semi_major_axis_km = (kEquatorialRadiusKm + kMinAltitudeKm) / (1 - eccentricity),
         .eccentricity = eccentricity,
         .inclination_deg = draw_number(180),
         .raan_deg = draw_number(360)});
  }
  scenario.terminals.sites.push_back({.heading_deg = draw_number(360), .speed_kmh = 10'000});
  const Ephemeris ephemeris(scenario);

  constexpr double kToleranceKm = 0.003;
  for (const NodeId node : {0, 2, 3}) {
    const TimeNs start_ns = draw_number(60.0 * kSecond);
    const TimeNs elapsed_ns = draw_number(DistanceInterpolator::kIntervalNs);
    const DistanceInterpolator interpolator(ephemeris, 1, node, start_ns);
    const double exact_km = ephemeris.get_distance_km(1, node, start_ns + elapsed_ns);
    for (const double error_km : {-kToleranceKm, kToleranceKm}) {
      RC_ASSERT(interpolator.is_near(elapsed_ns, exact_km + 0.98 * error_km, kToleranceKm));
      RC_ASSERT(!interpolator.is_near(elapsed_ns, exact_km + error_km, kToleranceKm));
    }
  }
}

}  // namespace
}  // namespace orbitwarp
