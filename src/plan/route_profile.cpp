#include "plan/route_profile.h"

#include <algorithm>
#include <numeric>
#include <unordered_set>

#include "base/parallel.h"
#include "plan/plan_capacity.h"
#include "plan/planner.h"
#include "plan/routes/route_walk.h"

namespace orbitwarp {
namespace {

constexpr int kSampleCount = 512;

/// The flows of evenly spaced packets. A busy flow appears several times.
std::vector<Flow> sample_flows(const Scenario& scenario) {
  std::vector<double> cumulative_counts(scenario.flows.size());
  std::transform_inclusive_scan(
      scenario.flows.begin(), scenario.flows.end(), cumulative_counts.begin(), std::plus(),
      [&](const Flow& flow) { return estimate_packet_count(scenario, flow); });
  std::vector<Flow> flows;
  for (int index = 0; index < kSampleCount && !scenario.flows.empty(); ++index) {
    const double count = (index + 0.5) / kSampleCount * cumulative_counts.back();
    flows.push_back(scenario.flows[std::ranges::lower_bound(cumulative_counts, count) -
                                   cumulative_counts.begin()]);
  }
  return flows;
}

/// The hops that a packet of `flow` makes until it is delivered or dropped.
int count_hops(const EpochPlan& plan, const Flow& flow) {
  int hop_count = 0;
  const RouteEnd end =
      walk_route(plan, flow.source, flow.destination, [&](NodeId, const Port&) { ++hop_count; });
  if (end == RouteEnd::kNoRoute && hop_count == 0) return 0;
  const NodeId router_count = plan.routes.router_count;
  return hop_count + int{flow.source >= router_count} +
         int{end == RouteEnd::kTarget && flow.destination >= router_count};
}

}  // namespace

RouteProfile measure_route_profile(const Scenario& scenario) {
  Scenario sampled = scenario;
  sampled.flows = sample_flows(scenario);
  const Ephemeris ephemeris(sampled);
  Arena arena(get_plan_capacity_bytes(scenario));
  const EpochPlan plan =
      Planner(sampled, ephemeris, count_available_cores()).plan_next_epoch(arena, {});

  double hop_count = 0;
  for (const Flow& flow : sampled.flows) hop_count += count_hops(plan, flow);
  std::unordered_set<NodeId> targets;
  for (const Flow& flow : scenario.flows) {
    targets.insert(get_access_router(plan, flow.destination));
    if (scenario.traffic[flow.table].protocol != Protocol::kUdp)
      targets.insert(get_access_router(plan, flow.source));
  }
  targets.erase(kNoNode);
  return {hop_count / kSampleCount, targets.size()};
}

}  // namespace orbitwarp
