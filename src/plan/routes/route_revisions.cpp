#include "plan/routes/route_revisions.h"

#include "base/parallel.h"
#include "scenario/link_failures.h"
#include "scenario/revision_limits.h"

namespace orbitwarp {
namespace {

/// The indices of the ports of both directions.
std::vector<std::uint32_t> list_failed_ports(const Downtime& failure,
                                             const LinkFailures& link_failures,
                                             const LinkPlan& links) {
  const NodeId router_count = links.first_port.size() - 1;
  std::vector<bool> is_failed(router_count);
  for (const NodeId node : failure.nodes) {
    if (node < router_count) is_failed[node] = true;
  }
  std::vector<std::uint32_t> ports;
  for (NodeId router = 0; router < router_count; ++router) {
    for (const Port& port : links.get_ports(router)) {
      if (is_failed[router] || is_failed[port.neighbor] ||
          link_failures.includes_link(failure, router, port.neighbor)) {
        ports.push_back(&port - links.ports.data());
      }
    }
  }
  return ports;
}

/// Copies the entries of `column` whose path in `planned` uses no port that is down.
void keep_intact_paths(const RouteTable& planned, const PortGraph& graph, std::uint32_t column,
                       MutableRouteTable& revised) {
  enum class PathState : std::uint8_t { kUnknown, kIntact, kBroken };
  std::vector states(planned.router_count, PathState::kUnknown);
  std::vector<NodeId> path;
  for (NodeId source = 0; source < planned.router_count; ++source) {
    path.clear();
    NodeId router = source;
    while (states[router] == PathState::kUnknown) {
      path.push_back(router);
      const PortIndex port = planned.get_next_port(router, column);
      const bool is_broken = port != kNoPort && !graph.get_ports(router)[port].is_up;
      states[router] = is_broken ? PathState::kBroken : PathState::kIntact;
      if (port != kNoPort && !is_broken) router = graph.get_ports(router)[port].neighbor;
    }
    for (const NodeId visited_router : path) states[visited_router] = states[router];
    if (states[source] == PathState::kIntact)
      revised.set_next_port(source, column, planned.get_next_port(source, column));
  }
}

}  // namespace

std::vector<KnownLinks> schedule_revisions(const Scenario& scenario, const LinkPlan& links) {
  const LinkFailures link_failures(scenario);
  std::vector<std::pair<const Downtime*, std::vector<std::uint32_t>>> failed_ports;
  std::vector<TimeNs> change_times_ns;
  for (const Downtime& failure : scenario.failures) {
    // The epoch has no link of a failure that was detected by its start.
    const TimeNs detected_ns = failure.get_detected_ns();
    if (detected_ns <= links.start_ns || detected_ns >= std::min(links.end_ns, failure.stop_ns))
      continue;
    failed_ports.emplace_back(&failure, list_failed_ports(failure, link_failures, links));
    change_times_ns.insert(change_times_ns.end(), {detected_ns, failure.stop_ns});
  }
  if (change_times_ns.empty()) return {};
  std::ranges::sort(change_times_ns);

  const std::vector all_ports_up(links.ports.size(), true);
  std::vector<KnownLinks> revisions;
  for (const TimeNs change_ns : change_times_ns) {
    if (!revisions.empty() && change_ns <= revisions.back().start_ns) continue;
    const TimeNs min_offset_ns = get_min_revision_offset_ns(scenario, revisions.size() + 1);
    KnownLinks known{std::max(change_ns, links.start_ns + min_offset_ns), all_ports_up};
    if (known.start_ns >= links.end_ns) break;
    for (const auto& [failure, ports] : failed_ports) {
      if (!failure->is_detected(known.start_ns)) continue;
      for (const std::uint32_t port : ports) known.is_port_up[port] = false;
    }
    if (known.is_port_up != (revisions.empty() ? all_ports_up : revisions.back().is_port_up))
      revisions.push_back(std::move(known));
  }
  return revisions;
}

RouteTable revise_routes(const RouteTable& planned, bool has_custom_hops, const PortGraph& graph,
                         unsigned thread_count, Arena& arena) {
  std::vector column_targets(planned.get_batch_count() * RouteTable::kBatchColumns, kNoNode);
  for (NodeId router = 0; router < planned.router_count; ++router) {
    if (planned.columns[router] != kNoColumn) column_targets[planned.columns[router]] = router;
  }
  MutableRouteTable revised = find_shortest_paths_by_column(
      graph, column_targets,
      {.keep_distances = !planned.distance_low_words.empty(), .thread_count = thread_count}, arena);
  // The search itself finds every shortest path again that is still intact.
  if (has_custom_hops) {
    run_in_parallel(planned.get_batch_count(), thread_count, [&](std::size_t batch, unsigned) {
      for (std::size_t lane = 0; lane < RouteTable::kBatchColumns; ++lane)
        keep_intact_paths(planned, graph, batch * RouteTable::kBatchColumns + lane, revised);
    });
  }
  return revised.table;
}

}  // namespace orbitwarp
