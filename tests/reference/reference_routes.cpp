#include "reference_routes.h"

namespace orbitwarp::reference {

EpochRoutes::EpochRoutes(const Scenario& scenario, const EpochPlan& plan,
                         const IsKnownDown& is_known_down)
    : plan_(plan), relay_count_(scenario.get_relay_count()) {
  if (!is_known_down) return;
  const NodeId router_count = scenario.get_router_count();
  std::set<TimeNs> times_ns;
  for (const Downtime& failure : scenario.failures)
    times_ns.insert({failure.start_ns + failure.detection_ns, failure.stop_ns});

  Revision last;
  for (auto time = times_ns.begin(); time != times_ns.end() && *time < plan.end_ns; ++time) {
    Revision revision;
    for (NodeId router = 0; router < router_count; ++router) {
      for (const Port& port : plan.get_ports(router)) {
        if (is_known_down(router, port.neighbor, *time) || is_unused_backup(plan, port, *time))
          revision.down_links.emplace(router, port.neighbor);
      }
    }
    if (revision.down_links != last.down_links) last = revisions_[*time] = revision;
  }
}

NodeId EpochRoutes::get_next_hop(NodeId router, NodeId target, TimeNs time_ns) const {
  const auto later_revision = revisions_.upper_bound(time_ns);
  if (later_revision == revisions_.begin()) return get_initial_next_hop(router, target);
  const Revision& revision = std::prev(later_revision)->second;
  const bool may_shorten_path = !plan_.gateway_backups.empty() && !plan_.revisions.has_custom_hops;
  if (!may_shorten_path && is_path_intact(revision, router, target))
    return get_initial_next_hop(router, target);

  const auto& distances = find_distances(revision, target);
  for (const auto [neighbor, link] : plan_.get_ports(router)) {
    if (distances.contains(neighbor) && (neighbor < relay_count_ || neighbor == target) &&
        !revision.down_links.contains({router, neighbor}) &&
        distances.at(neighbor) + get_weight(router, neighbor) == distances.at(router)) {
      return neighbor;
    }
  }
  return kNoNode;
}

bool EpochRoutes::are_links_up(std::span<const NodeId> routers, TimeNs time_ns) const {
  const auto later_revision = revisions_.upper_bound(time_ns);
  return later_revision == revisions_.begin() ||
         std::ranges::adjacent_find(routers, [&](NodeId from, NodeId to) {
           return std::prev(later_revision)->second.down_links.contains({from, to});
         }) == routers.end();
}

NodeId EpochRoutes::get_initial_next_hop(NodeId router, NodeId target) const {
  const PortIndex port = plan_.routes.get_next_port(router, plan_.routes.columns[target]);
  return port == kNoPort ? kNoNode : plan_.get_ports(router)[port].neighbor;
}

Weight EpochRoutes::get_weight(NodeId from, NodeId to) const {
  const Port& port = *std::ranges::find(plan_.get_ports(from), to, &Port::neighbor);
  const Weight weight = plan_.routes.forwarding_ports[&port - plan_.ports.data()].weight;
  return weight > 0 ? weight : plan_.links[port.link].midpoint_delay_ns;
}

bool EpochRoutes::is_path_intact(const Revision& revision, NodeId router, NodeId target) const {
  for (NodeId hop = 0; hop < plan_.routes.router_count && router != kNoNode; ++hop) {
    const NodeId next_hop = get_initial_next_hop(router, target);
    if (revision.down_links.contains({router, next_hop})) return false;
    router = next_hop;
  }
  return true;
}

const EpochRoutes::Distances& EpochRoutes::find_distances(const Revision& revision,
                                                          NodeId target) const {
  Distances& distances = revision.distances[target];
  std::set<std::pair<Distances::mapped_type, NodeId>> queue = {{0, target}};
  while (!queue.empty()) {
    const auto [distance, router] = queue.extract(queue.begin()).value();
    if (!distances.emplace(router, distance).second) continue;
    if (router >= relay_count_ && router != target) continue;
    for (const auto [neighbor, link] : plan_.get_ports(router)) {
      if (!revision.down_links.contains({neighbor, router}))
        queue.emplace(distance + get_weight(neighbor, router), neighbor);
    }
  }
  return distances;
}

}  // namespace orbitwarp::reference
