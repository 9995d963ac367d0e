#include "parallel/placement/hot_routers.h"

#include "base/failpoint.h"
#include "parallel/placement/contraction.h"

namespace orbitwarp {
namespace {

// Loads relative to the mean of the workers. journal/hot-nodes.md has the measurements.
/// A heavier router is divided, and a heavier unit gets groups.
constexpr double kMaxWholeLoad = 0.5;
constexpr double kGroupLoad = 0.1;
constexpr double kMaxGroupCount = 4096;

/// Replaces the single group of each detachment by as many as have `group_load` each.
void count_groups(const RouterGraph& graph, double group_load,
                  std::span<RouterDivision> divisions) {
  const UnitMap units = graph.number_units(divisions);
  const std::vector<double> loads = get_unit_loads(graph.get_plan(), graph.get_load(), units);
  for (RouterDivision& division : divisions) {
    if (!units.is_divided(division.router)) continue;
    std::size_t slot = units.get_slot_count(division.router) - division.detachments.size();
    for (Detachment& detachment : division.detachments) {
      const double load = loads[units.get_unit(division.router, slot++)];
      detachment.group_count = std::min(load / group_load, kMaxGroupCount);
    }
  }
}

}  // namespace

bool needs_fine_balance(double worker_load) {
  constexpr double kMinWorkerLoad = 5e5;
  return worker_load >= kMinWorkerLoad || is_failpoint_active("balance_light_workers");
}

std::vector<RouterDivision> divide_hot_routers(const RouterGraph& graph, std::size_t worker_count) {
  if (!graph.allows_divisions() || worker_count < 2) return {};
  const PredictedLoad& load = graph.get_load();
  const double worker_load = std::reduce(load.router_events.begin(), load.router_events.end()) /
                             static_cast<double>(worker_count);
  if (!needs_fine_balance(worker_load)) return {};
  const auto is_hot = [&](NodeId router) {
    return load.router_events[router] > kMaxWholeLoad * worker_load;
  };
  std::vector<bool> has_hot_neighbor(graph.get_router_count());
  for (const RouterEdge& edge : graph.get_edges()) {
    if (edge.min_delay_ns < kShortLinkNs && (is_hot(edge.router_a) || is_hot(edge.router_b)))
      has_hot_neighbor[edge.router_a] = has_hot_neighbor[edge.router_b] = true;
  }
  std::vector<RouterDivision> divisions;
  for (NodeId router = 0; router < graph.get_router_count(); ++router) {
    if (is_hot(router) || has_hot_neighbor[router]) divisions.push_back({router});
  }

  const UnitMap units = graph.number_units(divisions);
  std::erase_if(divisions,
                [&](const auto& division) { return !units.is_divided(division.router); });
  const std::vector<double> loads = get_unit_loads(graph.get_plan(), load, units);
  for (RouterDivision& division : divisions) {
    const bool is_satellite = graph.is_satellite(division.router);
    units.for_each_unit(division.router, [&](UnitId unit) {
      const bool may_detach =
          is_satellite ? units.get_kind(unit) == UnitKind::kDownlink : graph.allows_zero_delay();
      if (may_detach && loads[unit] > kMaxWholeLoad * worker_load)
        division.detachments.push_back({units.get_slot(unit), 1});
    });
  }
  count_groups(graph, kGroupLoad * worker_load, divisions);
  return divisions;
}

void add_short_link_loads(const RouterGraph& graph, const UnitMap& units, std::span<double> loads,
                          const std::function<bool(UnitId, UnitId)>& are_together) {
  // About the length of a busy worker's bucket.
  constexpr TimeNs kMaxDelayNs = 20 * kMicrosecond;
  constexpr double kAddedHopCost = 2.5;
  const EpochPlan& plan = graph.get_plan();
  for (const auto& [router_a, router_b, link, delay_ns] : graph.get_edges()) {
    if (delay_ns > kMaxDelayNs || plan.has_terminal(plan.links[link]) ||
        !(units.is_divided(router_a) || units.is_divided(router_b)))
      continue;
    const UnitId unit = units.find_transmitter_unit(plan, router_a, router_b);
    if (are_together(unit, units.find_transmitter_unit(plan, router_b, router_a)))
      loads[unit] += kAddedHopCost * graph.get_load().link_packets[link];
  }
}

}  // namespace orbitwarp
