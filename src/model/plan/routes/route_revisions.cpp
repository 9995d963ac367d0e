#include "model/plan/routes/route_revisions.h"

#include <map>
#include <numeric>

#include "base/grouped_values.h"
#include "base/parallel.h"
#include "model/scenario/limits.h"
#include "model/scenario/link_failures.h"
#include "model/scenario/revision_limits.h"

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

/// The ports that go down or up at one time.
struct PortChange {
  TimeNs time_ns = 0;
  std::vector<std::uint32_t> ports;
};

/// In time order.
std::vector<PortChange> list_port_changes(const Scenario& scenario, const LinkPlan& links) {
  std::map<TimeNs, std::vector<const Downtime*>> failures_by_time;
  for (const Downtime& failure : scenario.failures) {
    // The epoch has no link of a planned failure. One that was detected too late for that gives a
    // revision at or before the epoch's start.
    const TimeNs detected_ns = failure.get_detected_ns();
    if (scenario.is_failure_planned(failure, links.start_ns) || failure.stop_ns <= links.start_ns ||
        detected_ns >= std::min(links.end_ns, failure.stop_ns)) {
      continue;
    }
    failures_by_time[detected_ns].push_back(&failure);
    if (failure.stop_ns < links.end_ns) failures_by_time[failure.stop_ns].push_back(&failure);
  }
  if (failures_by_time.empty()) return {};

  const LinkFailures link_failures(scenario);
  std::vector<std::int32_t> failure_counts(links.ports.size());
  std::vector<bool> is_port_down(links.ports.size());
  // A backup counts as failed until the detection of the failure that it answers.
  std::multimap<TimeNs, std::uint32_t> backup_ports;
  for (const GatewayBackup& backup : links.gateway_backups) {
    for (const std::uint32_t port : links.find_link_ports(backup.link)) {
      backup_ports.emplace(backup.detected_ns, port);
      failure_counts[port] = 1;
      is_port_down[port] = true;
    }
  }
  std::vector<PortChange> changes;
  for (const auto& [time_ns, failures] : failures_by_time) {
    for (auto [entry, end] = backup_ports.equal_range(time_ns); entry != end; ++entry)
      --failure_counts[entry->second];
    for (const Downtime* failure : failures) {
      for (const std::uint32_t port : list_failed_ports(*failure, link_failures, links))
        failure_counts[port] += time_ns == failure->stop_ns ? -1 : 1;
    }
    PortChange change{time_ns, {}};
    for (std::uint32_t port = 0; port < failure_counts.size(); ++port) {
      if (is_port_down[port] == (failure_counts[port] > 0)) continue;
      is_port_down[port].flip();
      change.ports.push_back(port);
    }
    if (!change.ports.empty()) changes.push_back(std::move(change));
  }
  return changes;
}

/// By element of `changes`: whether it is among the `count` that last longest.
std::vector<bool> select_longest_revisions(std::span<const PortChange> changes, TimeNs end_ns,
                                           std::size_t count) {
  std::vector<std::size_t> indices(changes.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, std::greater(), [&](std::size_t index) {
    return (index + 1 < changes.size() ? changes[index + 1].time_ns : end_ns) -
           changes[index].time_ns;
  });
  indices.resize(std::min(count, indices.size()));
  std::vector<bool> is_selected(changes.size());
  for (const std::size_t index : indices) is_selected[index] = true;
  return is_selected;
}

/// The shortest paths in `graph`, with the columns of the planned routes.
MutableRouteTable search_table(const RevisionInputs& inputs, const PortGraph& graph,
                               bool keep_distances, Arena& arena) {
  const RouteTable& planned = inputs.planned;
  std::vector column_targets(planned.get_batch_count() * RouteTable::kBatchColumns, kNoNode);
  for (NodeId router = 0; router < planned.router_count; ++router) {
    if (planned.columns[router] != kNoColumn) column_targets[planned.columns[router]] = router;
  }
  return find_shortest_paths_by_column(
      graph, column_targets,
      {.keep_distances = keep_distances, .thread_count = inputs.thread_count}, arena);
}

/// Builds the routes that avoid the ports of `graph` that are down.
RouteTable revise_routes(const RevisionInputs& inputs, const PortGraph& graph, Arena& arena) {
  const RouteTable& planned = inputs.planned;
  MutableRouteTable revised =
      search_table(inputs, graph, !planned.distance_low_words.empty(), arena);
  // The search itself finds every shortest path again that is still intact, unless a backup gives a
  // shorter one.
  if (inputs.has_custom_hops) {
    run_in_parallel(
        planned.get_batch_count(), inputs.thread_count, [&](std::size_t batch, unsigned) {
          for (std::size_t lane = 0; lane < RouteTable::kBatchColumns; ++lane)
            keep_intact_paths(planned, graph, batch * RouteTable::kBatchColumns + lane, revised);
        });
  }
  return revised.table;
}

}  // namespace

RevisionList plan_route_revisions(const RevisionInputs& inputs, Arena& arena) {
  const LinkPlan& links = inputs.links;
  const std::vector<PortChange> changes = list_port_changes(inputs.scenario, links);
  if (changes.empty()) return {};

  const std::span planned_ports = inputs.planned.forwarding_ports;
  std::vector ports(planned_ports.begin(), planned_ports.end());
  for (std::size_t index = 0; index < ports.size(); ++index) {
    if (ports[index].weight == 0)
      ports[index].weight = links.links[links.ports[index].link].midpoint_delay_ns;
  }
  const auto copy_graph = [&] {
    return PortGraph{links.first_port, arena.copy(ports), inputs.scenario.get_relay_count()};
  };

  const auto revisions = arena.construct<RevisionList::Revision>(changes.size());
  RevisionList list{.revisions = revisions, .has_custom_hops = inputs.has_custom_hops};
  const std::vector<bool> has_table =
      select_longest_revisions(changes, links.end_ns, get_revision_table_limit(inputs.scenario));
  for (std::size_t index = 0; index < changes.size(); ++index) {
    for (const std::uint32_t port : changes[index].ports) ports[port].is_up = !ports[port].is_up;
    revisions[index].start_ns = changes[index].time_ns;
    if (!has_table[index]) continue;
    try {
      revisions[index].table =
          arena.construct<RouteTable>(1, revise_routes(inputs, copy_graph(), arena)).data();
    } catch (const PathWeightError&) {
      // The search on demand has wider sums, but a distance that a scheme reads must be a Weight.
      if (!inputs.planned.distance_low_words.empty()) throw;
    }
  }
  if (std::ranges::count(revisions, nullptr, &RevisionList::Revision::table) > 0) {
    for (ForwardingPort& port : ports) port.is_up = true;
    list.shortest_paths = search_table(inputs, copy_graph(), /*keep_distances=*/true, arena).table;
  }
  static_assert(2 * kMaxTables <= UINT16_MAX);
  const auto port_changes = group_values<std::uint16_t>(ports.size(), [&](auto emit) {
    for (std::uint32_t port = 0; port < planned_ports.size(); ++port) {
      if (!planned_ports[port].is_up) emit(port, 0);
    }
    for (std::size_t index = 0; index < changes.size(); ++index) {
      for (const std::uint32_t port : changes[index].ports) emit(port, index + 1);
    }
  });
  list.first_change = arena.copy(port_changes.offsets);
  list.port_changes = arena.copy(port_changes.values);
  return list;
}

}  // namespace orbitwarp
