#include "model/plan/routes/revised_routes.h"

#include <ranges>

#include "model/plan/routes/downstream_cache.h"
#include "model/plan/routes/shortest_paths.h"

namespace orbitwarp {

std::span<const ForwardingPort> RevisedRoutes::copy_ports(std::uint32_t revision,
                                                          NodeId router) const {
  const std::span ports = select_ports(plan_->revisions.shortest_paths, router);
  ports_.assign(ports.begin(), ports.end());
  for (PortIndex port = 0; port < ports_.size(); ++port)
    ports_[port].is_up = is_port_up(revision, router, port);
  return ports_;
}

PortIndex RevisedRoutes::find_next_port(std::uint32_t revision, NodeId router,
                                        NodeId target) const {
  if (plan_->revisions.has_custom_hops && is_path_intact(plan_->routes, revision, router, target))
    return plan_->routes.get_next_port(router, plan_->routes.columns[target]);
  return find_route(revision, router, target).port;
}

Weight RevisedRoutes::find_distance(std::uint32_t revision, NodeId router, NodeId target) const {
  const Route route = find_route(revision, router, target);
  if (route.port != kNoPort && route.distance > kMaxWeight) throw PathWeightError();
  return route.distance;
}

bool RevisedRoutes::is_path_intact(const RouteTable& table, std::uint32_t revision, NodeId router,
                                   NodeId target) const {
  const std::uint32_t column = table.columns[target];
  // A scheme's own next hops may loop.
  for (NodeId hop_count = 0; hop_count < table.router_count; ++hop_count) {
    const PortIndex port = table.get_next_port(router, column);
    if (port == kNoPort) break;
    if (!is_port_up(revision, router, port)) return false;
    router = plan_->get_ports(router)[port].neighbor;
  }
  return true;
}

RevisedRoutes::Route RevisedRoutes::find_route(std::uint32_t revision, NodeId router,
                                               NodeId target) const {
  if (router == target) return {.distance = 0};
  constexpr int kCacheBits = 16;
  cache_.resize(1 << kCacheBits);
  const RouteTable& table = plan_->revisions.shortest_paths;
  const std::uint32_t column = table.columns[target];
  const std::uint64_t key = DownstreamCache::make_key(revision, router, column);
  CacheEntry& entry = cache_[key * 0x9e3779b97f4a7c15 >> (64 - kCacheBits)];
  if (entry.key == key) return entry.route;

  const PortIndex port = table.get_next_port(router, column);
  if (port == kNoPort) return {};
  entry = {key, is_path_intact(table, revision, router, target)
                    ? Route{table.get_distances(column)[router], port}
                    : search_route(revision, router, target)};
  return entry.route;
}

// A*. The distances with all ports up are consistent lower bounds, so the
// search stays near the broken path.
RevisedRoutes::Route RevisedRoutes::search_route(std::uint32_t revision, NodeId source,
                                                 NodeId target) const {
  // The search would visit every router before it gave up on a failed target.
  if (std::ranges::none_of(std::views::iota(std::size_t{0}, plan_->get_ports(target).size()),
                           [&](PortIndex port) { return is_port_up(revision, target, port); })) {
    return {};
  }
  const RouteTable& table = plan_->revisions.shortest_paths;
  const TargetDistances bounds = table.get_distances(table.columns[target]);
  settling_searches_.resize(table.router_count);
  ++search_count_;
  frontier_.assign(1, {bounds[source], kNoPort, bounds[source], source});
  while (!frontier_.empty()) {
    std::ranges::pop_heap(frontier_, std::greater());
    const auto [total_weight, first_port, bound, router] = frontier_.back();
    frontier_.pop_back();
    if (std::exchange(settling_searches_[router], search_count_) == search_count_) continue;
    const PathWeight weight = total_weight - bound;
    if (router == target)
      return {static_cast<Weight>(std::min<PathWeight>(weight, kMaxWeight + 1)), first_port};

    const std::span ports = select_ports(table, router);
    for (PortIndex port = 0; port < ports.size(); ++port) {
      const NodeId neighbor = ports[port].neighbor;
      if (settling_searches_[neighbor] == search_count_ || !is_port_up(revision, router, port) ||
          (!ports[port].neighbor_can_relay && neighbor != target)) {
        continue;
      }
      frontier_.emplace_back(weight + ports[port].weight + bounds[neighbor],
                             router == source ? port : first_port, bounds[neighbor], neighbor);
      std::ranges::push_heap(frontier_, std::greater());
    }
  }
  return {};
}

}  // namespace orbitwarp
