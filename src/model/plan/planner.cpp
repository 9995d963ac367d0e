#include "model/plan/planner.h"

#include "base/hash.h"
#include "base/serialization.h"
#include "model/plan/links/link_planner.h"
#include "model/plan/routes/route_planner.h"
#include "model/scenario/schedule.h"
#include "model/scenario/scheme_lookup.h"

namespace orbitwarp {

void validate_schemes(const Scenario& scenario) {
  SchemeRegistry(scenario.plugins).validate_scenario(scenario);
}

bool has_planning_plugin(const Scenario& scenario) {
  return !std::ranges::all_of(list_plugin_registrations(scenario), is_traffic_scheme,
                              &SchemeRegistration::kind);
}

bool needs_link_counters(const Scenario& scenario) {
  const SchemeRegistry registry(scenario.plugins);
  for (const NodeKind kind : {NodeKind::kGateway, NodeKind::kTerminal}) {
    const auto [first_site, end_site] = scenario.get_site_range(kind);
    if (first_site < end_site &&
        SchemePhases(list_handover_phases(scenario, kind), SchemeKind::kHandover, registry)
            .needs_counters())
      return true;
  }
  return SchemePhases(list_routing_phases(scenario), SchemeKind::kRouting, registry)
             .needs_counters() ||
         registry.find_scheme(SchemeKind::kTopology, scenario.lasers.topology)
             .description.needs_link_counters;
}

bool needs_demand(const Scenario& scenario) {
  return SchemePhases(list_routing_phases(scenario), SchemeKind::kRouting,
                      SchemeRegistry(scenario.plugins))
      .needs_demand();
}

struct Planner::Implementation {
  Implementation(const Scenario& scenario, const Ephemeris& ephemeris, unsigned thread_count)
      : registry(scenario.plugins),
        link_planner(scenario, ephemeris, registry, thread_count),
        route_planner(scenario, ephemeris, registry, thread_count) {}

  SchemeRegistry registry;
  LinkPlanner link_planner;
  RoutePlanner route_planner;
};

Planner::Planner(const Scenario& scenario, const Ephemeris& ephemeris, unsigned thread_count)
    : implementation_(std::make_unique<Implementation>(scenario, ephemeris, thread_count)) {}

Planner::~Planner() = default;

bool Planner::needs_counters() const {
  return implementation_->link_planner.needs_counters() ||
         implementation_->route_planner.needs_counters();
}

bool Planner::needs_demand() const { return implementation_->route_planner.needs_demand(); }

const Forwarder* Planner::get_forwarder(Epoch epoch) const {
  return implementation_->route_planner.get_forwarder(epoch);
}

const DistributedScheme* Planner::get_distributed_scheme(Epoch epoch) const {
  return implementation_->route_planner.get_distributed_scheme(epoch);
}

void Planner::disable_terminal_steady_start() {
  implementation_->link_planner.disable_terminal_steady_start();
}

EpochPlan Planner::plan_next_epoch(Arena& arena, std::span<const LinkCounters> counters,
                                   CreatedBytes created_bytes) {
  return plan_routes(plan_next_links(arena, counters), arena, counters, created_bytes);
}

LinkPlan Planner::plan_next_links(Arena& arena, std::span<const LinkCounters> counters) {
  return implementation_->link_planner.plan_next_epoch(arena, counters);
}

EpochPlan Planner::plan_routes(const LinkPlan& links, Arena& arena,
                               std::span<const LinkCounters> counters, CreatedBytes created_bytes) {
  const auto [routes, revisions, paths, planned_bytes] =
      implementation_->route_planner.plan_routes(links, arena, counters, created_bytes);
  EpochPlan plan{links, routes, hash_bytes(view_bytes(routes.hash), links.link_hash ^ paths.hash)};
  // Flooding and saving one byte of state costs about one event: journal/router-agents.md.
  if (const DistributedScheme* scheme = get_distributed_scheme(links.epoch))
    plan.agent_events = scheme->estimate_state_bytes(routes.router_count);
  plan.revisions = revisions;
  plan.paths = paths;
  plan.planned_bytes = planned_bytes;
  return plan;
}

void Planner::skip_epoch(Arena& scratch) {
  implementation_->route_planner.select_scheme(implementation_->link_planner.get_next_epoch());
  if (!implementation_->route_planner.has_scheme_state())
    return implementation_->link_planner.skip_epoch();
  scratch.reset();
  plan_next_epoch(scratch, {});
}

void Planner::estimate_state(Epoch epoch, Arena& scratch) {
  const Bytes initial_state = save_state();
  const auto plan_from = [&](Epoch first_epoch) {
    restore_state(initial_state);
    implementation_->link_planner.set_next_epoch(first_epoch);
    for (Epoch skipped = first_epoch; skipped < epoch; ++skipped) skip_epoch(scratch);
    return save_state();
  };
  // A scheme with a state of its own may rely on having seen every epoch.
  if (!implementation_->link_planner.has_scheme_state() &&
      !implementation_->route_planner.has_scheme_state()) {
    for (Epoch depth = 1; 3 * depth < epoch; depth *= 32) {
      const Bytes shallow_state = plan_from(epoch - depth);
      if (plan_from(epoch - 2 * depth) == shallow_state) return;
    }
  }
  plan_from(0);
}

Bytes Planner::save_link_state() const { return implementation_->link_planner.save_state(); }

Bytes Planner::add_steady_start(ByteView initial_link_state) const {
  return implementation_->link_planner.add_steady_start(initial_link_state);
}

Bytes Planner::save_state(const Bytes& link_state) const {
  return serialize_values(link_state, implementation_->route_planner.save_state());
}

void Planner::restore_state(ByteView state) {
  Bytes link_state;
  Bytes route_state;
  deserialize_values(state, link_state, route_state);
  implementation_->link_planner.restore_state(link_state);
  const Epoch next_epoch = implementation_->link_planner.get_next_epoch();
  implementation_->route_planner.select_scheme(std::max<Epoch>(next_epoch, 1) - 1);
  implementation_->route_planner.restore_state(route_state);
}

}  // namespace orbitwarp
