#include "model/plan/links/handover_history.h"

#include "base/random.h"
#include "model/plan/links/handover_planner.h"

namespace orbitwarp {
namespace {

/// The length of the history, in passes of the highest satellite.
constexpr TimeNs kPassCount = 3;
/// The shortest step resolves a pass of the lowest satellite this finely, unless epochs are longer.
constexpr TimeNs kStepsPerPass = 16;
/// Earlier steps cover this fraction of the remaining time, which bounds their number.
constexpr TimeNs kRemainingTimeDivisor = 32;
/// Chooses before time 0 for a scheme that cannot.
constexpr const char* kSubstituteScheme = "longest_visibility";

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

/// The steps that precede time 0.
struct HistorySchedule {
  /// In ascending order. The last is 0.
  std::vector<TimeNs> boundaries_ns;
  /// By step: the sites that are available from that step on.
  std::vector<std::vector<NodeId>> starting_sites;
};

HistorySchedule create_schedule(const EpochGeometry& geometry, NodeKind kind) {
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
  std::ranges::reverse(boundaries_ns);

  // The times between a site's handovers are nearly equal, so sites that start together stay in
  // phase. A triangular distribution of the starts gives nearly uniform phases for any such time.
  std::vector<std::uint32_t> first_steps(end_site - first_site);
  run_in_chunks(first_steps.size(), [&, first_site = first_site](NodeId index) {
    const auto bits =
        draw_random_bits(scenario.seed, RandomPurpose::kHandoverHistory, first_site + index, 0);
    const TimeNs age_ns =
        to_bounded_integer(bits[0], history_ns / 2) + to_bounded_integer(bits[1], history_ns / 2);
    const auto step_ends_ns = std::span(boundaries_ns).subspan(1);
    first_steps[index] = std::ranges::lower_bound(step_ends_ns, -age_ns) - step_ends_ns.begin();
  });
  std::vector<std::vector<NodeId>> starting_sites(boundaries_ns.size() - 1);
  for (NodeId site = first_site; site < end_site; ++site) {
    if (geometry.is_available(site)) starting_sites[first_steps[site - first_site]].push_back(site);
  }
  return {std::move(boundaries_ns), std::move(starting_sites)};
}

HandoverHistory run_schedule(EpochGeometry geometry, const SchemeRegistry& registry, NodeKind kind,
                             const HistorySchedule& schedule, const HandoverPlanner* index_owner) {
  const std::size_t step_count = schedule.boundaries_ns.size() - 1;
  std::vector<std::vector<NodePair>> gateway_links(step_count);
  if (kind == NodeKind::kTerminal)
    gateway_links =
        run_schedule(geometry, registry, NodeKind::kGateway, schedule, nullptr).links_by_step;
  const auto run_steps = [&](HandoverPlanner& planner) {
    if (index_owner != nullptr) planner.share_index(*index_owner);
    std::vector<std::vector<NodePair>> links_by_step;
    for (const std::vector<NodeId>& sites : schedule.starting_sites) {
      for (const NodeId site : sites) geometry.set_site_availability(site, false);
    }
    for (std::size_t step = 0; step < step_count; ++step) {
      geometry.set_interval(schedule.boundaries_ns[step], schedule.boundaries_ns[step + 1]);
      for (const NodeId site : schedule.starting_sites[step])
        geometry.set_site_availability(site, true);
      planner.assign_satellites({}, gateway_links[step]);
      if (kind == NodeKind::kGateway)
        links_by_step.push_back(planner.get_assignment().list_links());
    }
    return HandoverHistory{planner.get_assignment(), std::nullopt, std::move(links_by_step)};
  };

  if (HandoverPlanner planner(geometry, registry, kind); planner.supports_negative_times()) {
    try {
      HandoverHistory history = run_steps(planner);
      history.scheme_state = planner.save_scheme_state();
      return history;
    } catch (const SchemeError&) {
      // The scheme is valid if it works from time 0, as one with a table of choices by epoch does.
    }
  }
  HandoverPlanner substitute(geometry, registry, kind, Located<std::string>{kSubstituteScheme});
  return run_steps(substitute);
}

}  // namespace

HandoverHistory simulate_handover_history(const EpochGeometry& geometry,
                                          const SchemeRegistry& registry, NodeKind kind,
                                          const HandoverPlanner& planner) {
  return run_schedule(geometry, registry, kind, create_schedule(geometry, kind), &planner);
}

}  // namespace orbitwarp
