#include "plan/links/handover_history.h"

#include "base/random.h"
#include "plan/links/handover_planner.h"

namespace orbitwarp {
namespace {

/// The length of the history, in passes of the highest satellite.
constexpr TimeNs kPassCount = 3;
/// The shortest step resolves a pass of the lowest satellite this finely, unless epochs are longer.
constexpr TimeNs kStepsPerPass = 16;
/// Earlier steps cover this fraction of the remaining time, which bounds their number.
constexpr TimeNs kRemainingTimeDivisor = 32;

/// The duration of a pass through the zenith, for a circular orbit over an Earth at rest.
TimeNs estimate_pass_ns(const OrbitalElements& orbit, double min_elevation_deg) {
  const double radius_km = orbit.semi_major_axis_km;
  const double zenith_angle_rad = math::to_radians(90 - min_elevation_deg);
  const double half_arc_rad =
      zenith_angle_rad - math::asin(kEquatorialRadiusKm / radius_km * math::sin(zenith_angle_rad));
  const double pass_s =
      2 * half_arc_rad * radius_km / std::sqrt(kGravitationalParameter / radius_km);
  return static_cast<TimeNs>(std::clamp<double>(pass_s * kSecond, kSecond, kVisibilityHorizonNs));
}

}  // namespace

SiteAssignment simulate_handover_history(EpochGeometry geometry, const SchemeRegistry& registry,
                                         NodeKind kind) {
  const Scenario& scenario = geometry.get_scenario();
  const auto [first_site, end_site] = scenario.get_site_range(kind);
  const double min_elevation_deg = scenario.get_site_table(first_site).min_elevation_deg;
  const auto [lowest, highest] =
      std::ranges::minmax(scenario.satellites, {}, &OrbitalElements::semi_major_axis_km);
  const TimeNs history_ns = kPassCount * estimate_pass_ns(highest, min_elevation_deg);
  const TimeNs min_step_ns = estimate_pass_ns(lowest, min_elevation_deg) / kStepsPerPass;
  std::vector<TimeNs> boundaries_ns = {0};
  while (boundaries_ns.back() > -history_ns) {
    const TimeNs step_ns =
        std::max({scenario.epoch_ns, min_step_ns, -boundaries_ns.back() / kRemainingTimeDivisor});
    boundaries_ns.push_back(boundaries_ns.back() - step_ns + step_ns % scenario.epoch_ns);
  }

  // The times between a site's handovers are nearly equal, so sites that start together stay in
  // phase. A triangular distribution of the starts gives nearly uniform phases for any such time.
  std::vector<std::pair<TimeNs, NodeId>> starts;
  for (NodeId site = first_site; site < end_site; ++site) {
    if (!geometry.is_available(site)) continue;
    const auto bits = draw_random_bits(scenario.seed, RandomPurpose::kHandoverHistory, site, 0);
    const TimeNs age_ns =
        to_bounded_integer(bits[0], history_ns / 2) + to_bounded_integer(bits[1], history_ns / 2);
    starts.emplace_back(-age_ns, site);
  }

  HandoverPlanner planner(geometry, registry, kind);
  for (std::size_t step = boundaries_ns.size() - 1; step > 0; --step) {
    geometry.set_interval(boundaries_ns[step], boundaries_ns[step - 1]);
    for (const auto& [start_ns, site] : starts)
      geometry.set_site_availability(site, start_ns <= geometry.get_end_ns());
    planner.assign_satellites({});
  }
  return planner.get_assignment();
}

}  // namespace orbitwarp
