#include "model/estimate/route_profile.h"

#include <algorithm>

#include "base/parallel.h"
#include "model/estimate/fluid_model.h"
#include "model/plan/plan_capacity.h"
#include "model/plan/registry/scheme_registry.h"
#include "orbitwarp/distributed.h"

namespace orbitwarp {
namespace {

std::size_t count_route_targets(const RouteTable& routes) {
  return routes.columns.size() - std::ranges::count(routes.columns, kNoColumn);
}

Scenario remove_plugins(Scenario scenario) {
  const SchemeRegistry registry;
  const auto replace_scheme = [&](SchemeKind kind, Located<std::string>& selected,
                                  SchemeOptionTables& options, const char* substitute) {
    const auto is_from_plugin = [&](const std::string& name) {
      return std::ranges::none_of(registry.get_schemes(), [&](const RegisteredScheme& scheme) {
        return scheme.registration.kind == kind && scheme.description.name == name;
      });
    };
    std::erase_if(options, [&](const auto& table) { return is_from_plugin(table.first); });
    if (is_from_plugin(selected.value)) selected.value = substitute;
  };
  scenario.plugins.clear();
  scenario.schedule = {};
  // A scheme that forwards per packet needs the most memory.
  replace_scheme(SchemeKind::kRouting, scenario.routing.scheme, scenario.routing.options,
                 "multipath");
  replace_scheme(SchemeKind::kTopology, scenario.lasers.topology, scenario.lasers.options, "mesh");
  for (SiteTable* sites : {&scenario.gateways, &scenario.terminals}) {
    replace_scheme(SchemeKind::kHandover, sites->handover_scheme, scenario.handover.options,
                   "highest_elevation");
  }
  return scenario;
}

}  // namespace

FirstEpoch::FirstEpoch(const Scenario& scenario, SteadyStart steady_start)
    : scenario_(scenario),
      ephemeris_(scenario),
      arena_(get_plan_capacity_bytes(scenario)),
      planner_(scenario, ephemeris_, count_available_cores()) {
  if (steady_start == SteadyStart::kGatewaysOnly) planner_.disable_terminal_steady_start();
  plan_ = planner_.plan_next_epoch(arena_, {});
}

RouteProfile FirstEpoch::measure_route_profile() const {
  RouteProfile profile = solve_fluid_model(scenario_, plan_);
  profile.target_count = count_route_targets(plan_.routes);
  profile.has_distances = planner_.get_forwarder() != nullptr;
  if (const DistributedScheme* scheme = planner_.get_distributed_scheme()) {
    profile.has_distances = scheme->get_plan_use() >= PlanUse::kDistances;
    profile.agent_state_bytes = scheme->estimate_state_bytes(scenario_.get_router_count());
    profile.port_count = plan_.ports.size();
  }
  return profile;
}

RouteProfile measure_profile_without_plugins(const Scenario& scenario) {
  Scenario substitute = scenario.plugins.empty() ? scenario : remove_plugins(scenario);
  substitute.handover.steady_start = false;
  return FirstEpoch(substitute).measure_route_profile();
}

RunEstimate estimate_run_without_plugins(const Scenario& scenario) {
  return estimate_run(scenario, measure_profile_without_plugins(scenario));
}

}  // namespace orbitwarp
