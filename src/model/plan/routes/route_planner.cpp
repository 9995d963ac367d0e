#include "model/plan/routes/route_planner.h"

#include "base/serialization.h"
#include "model/plan/routes/epoch_routing_context.h"
#include "model/plan/routes/scheme_forwarder.h"
#include "model/scenario/limits.h"
#include "model/scenario/revision_use.h"
#include "model/scenario/schedule.h"

namespace orbitwarp {
namespace {

/// The ids of the nodes whose flag is set, in ascending order.
std::vector<NodeId> list_flagged_nodes(const std::vector<std::uint8_t>& flags) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < flags.size(); ++node) {
    if (flags[node] != 0) nodes.push_back(node);
  }
  return nodes;
}

/// The sites to which packets are addressed. Echoes and ACKs travel to the source of their flow.
std::vector<NodeId> find_receivers(const Scenario& scenario) {
  std::vector<std::uint8_t> is_receiver(scenario.get_node_count());
  for (const Flow& flow : scenario.flows) {
    is_receiver[flow.destination] = 1;
    if (scenario.traffic[flow.table].protocol != Protocol::kUdp) is_receiver[flow.source] = 1;
  }
  return list_flagged_nodes(is_receiver);
}

}  // namespace

RoutePlanner::RoutePlanner(const Scenario& scenario, const Ephemeris& ephemeris,
                           const SchemeRegistry& registry, unsigned thread_count)
    : scenario_(scenario),
      ephemeris_(ephemeris),
      thread_count_(thread_count),
      receivers_(find_receivers(scenario)),
      registry_(registry),
      phases_(list_routing_phases(scenario), SchemeKind::kRouting, registry) {
  for (const SchemePhase& phase : phases_.get_phases()) {
    SchemeInstance instance = create_instance(phase);
    WorkerScheme& scheme = worker_schemes_.emplace_back();
    if (dynamic_cast<DistributedScheme*>(instance.scheme.get()) != nullptr) {
      scheme.distributed_scheme.reset(static_cast<DistributedScheme*>(instance.scheme.release()));
    } else {
      scheme.forwarder = create_forwarder(
          std::move(instance), scenario.get_relay_count() == scenario.get_router_count());
    }
  }
}

void RoutePlanner::select_scheme(Epoch epoch) {
  if (!phases_.select_epoch(epoch)) return;
  instance_ = create_instance(phases_.get_current());
  counted_links_.clear();
  recent_bytes_.clear();
  history_ = {};
}

bool RoutePlanner::needs_distances(Epoch epoch) const {
  const DistributedScheme* const scheme = get_distributed_scheme(epoch);
  return get_forwarder(epoch) != nullptr ||
         (scheme != nullptr && scheme->get_plan_use() >= PlanUse::kDistances);
}

bool RoutePlanner::needs_revisions() const {
  return scenario_.routing.replan && uses_route_revisions(*instance_.scheme);
}

std::vector<Demand> RoutePlanner::delay_demand(const LinkPlan& links, CreatedBytes created_bytes) {
  if (!instance_.description.needs_demand) return {};
  recent_bytes_.emplace_back(created_bytes.begin(), created_bytes.end());
  // `created_bytes` is already two epochs old.
  if (recent_bytes_.size() + 1 < scenario_.routing.demand_age) return {};
  std::vector<Demand> demands = aggregate_demands(scenario_, links, recent_bytes_.front());
  recent_bytes_.erase(recent_bytes_.begin());
  return demands;
}

PlannedRoutes RoutePlanner::plan_routes(const LinkPlan& links, Arena& arena,
                                        std::span<const LinkCounters> counters,
                                        CreatedBytes created_bytes) {
  const std::vector<NodeId> targets = find_targets(links);
  select_scheme(links.epoch);
  const bool has_measurements = phases_.get_current().has_measurements(links.epoch);
  const bool reads_counters = instance_.description.needs_link_counters;
  const std::vector<Demand> demands =
      delay_demand(links, has_measurements ? created_bytes : CreatedBytes());
  EpochRoutingContext context(
      {.scenario = scenario_,
       .ephemeris = ephemeris_,
       .links = links,
       .targets = targets,
       .counters = has_measurements && reads_counters ? counters : counters.first(0),
       .counted_links = counted_links_,
       .demands = demands,
       .allows_paths = get_distributed_scheme(links.epoch) == nullptr,
       .needs_distances = needs_distances(links.epoch),
       .thread_count = thread_count_,
       .history = scenario_.epoch_ns <= kMaxShortEpochNs ? &history_ : nullptr},
      arena);
  const PathTable paths = instance_.call_with_error_context(links.epoch, [&] {
    instance_.scheme->plan_routes(context);
    return context.build_path_table();
  });
  if (reads_counters) {
    counted_links_.resize(links.links.size());
    std::ranges::transform(links.links, counted_links_.begin(), &Link::previous_index);
  }
  return {context.get_route_table(), needs_revisions() ? context.plan_revisions() : RevisionList(),
          paths, context.get_planned_bytes()};
}

std::vector<NodeId> RoutePlanner::find_targets(const LinkPlan& links) const {
  const NodeId router_count = scenario_.get_router_count();
  std::vector<std::uint8_t> is_target(router_count);
  for (const NodeId receiver : receivers_) {
    if (receiver < router_count) {
      is_target[receiver] = 1;
      continue;
    }
    const NodeId primary_satellite = links.primary_satellites[receiver - router_count];
    if (primary_satellite != kNoNode) is_target[primary_satellite] = 1;
    const NodeId standby_satellite = links.get_standby_satellite(receiver - router_count);
    if (standby_satellite != kNoNode) is_target[standby_satellite] = 1;
    if (links.get_backup_start_ns(receiver) != kInfiniteTime)
      is_target[links.links[links.secondary_links[receiver - router_count]].node_a] = 1;
    if (scenario_.handover.location_update_ns == 0) continue;
    const NodeId previous_satellite = links.previous_satellites[receiver - router_count];
    if (previous_satellite != kNoNode) is_target[previous_satellite] = 1;
  }
  return list_flagged_nodes(is_target);
}

Bytes RoutePlanner::save_state() const {
  return serialize_values(counted_links_, instance_.save_state()) +
         (instance_.description.needs_demand ? serialize_values(recent_bytes_) : Bytes());
}

void RoutePlanner::restore_state(ByteView state) {
  Bytes scheme_state;
  if (instance_.description.needs_demand) {
    deserialize_values(state, counted_links_, scheme_state, recent_bytes_);
  } else {
    deserialize_values(state, counted_links_, scheme_state);
  }
  instance_.restore_state(scheme_state);
}

}  // namespace orbitwarp
