#pragma once

#include "model/estimate/estimate.h"
#include "model/plan/planner.h"

namespace orbitwarp {

/// The plan of a scenario's first epoch.
class FirstEpoch {
 public:
  enum class SteadyStart : std::uint8_t { kAllSites, kGatewaysOnly };

  /// `scenario` must outlive it.
  explicit FirstEpoch(const Scenario& scenario, SteadyStart steady_start = SteadyStart::kAllSites);

  std::span<const Link> get_links() const { return plan_.links; }
  /// Solves the fluid model on the routes.
  RouteProfile measure_route_profile() const;

 private:
  const Scenario& scenario_;
  Ephemeris ephemeris_;
  Arena arena_;
  Planner planner_;
  EpochPlan plan_;
};

/// For callers that must be quick and survive a faulty plugin: built-in schemes stand in for those
/// of plugins, and the handover schemes have no steady start.
RouteProfile measure_profile_without_plugins(const Scenario& scenario);
RunEstimate estimate_run_without_plugins(const Scenario& scenario);

}  // namespace orbitwarp
