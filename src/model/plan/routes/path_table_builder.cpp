#include "model/plan/routes/path_table_builder.h"

#include <algorithm>

#include "base/errors.h"
#include "base/grouped_values.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/random.h"

namespace orbitwarp {
namespace {

using Path = PathTable::Path;

/// By ingress, and then sorted by target. Both sorts are stable.
GroupedValues<Path> sort_paths(std::span<const Path> paths, NodeId router_count) {
  const auto group_paths = [&](std::span<const Path> unsorted, NodeId Path::*end) {
    return group_values<Path>(router_count, [&](auto emit) {
      for (const Path& path : unsorted) emit(path.*end, path);
    });
  };
  return group_paths(group_paths(paths, &Path::target).values, &Path::ingress);
}

/// The draw does not depend on the epoch, so a flow keeps its path while the weights are stable.
const Path& draw_path(std::span<const Path> paths, std::uint64_t seed, EndpointId endpoint) {
  if (paths.size() == 1) return paths.front();
  double total_weight = 0;
  for (const Path& path : paths) total_weight += path.weight;
  const auto bits = draw_random_bits(seed, RandomPurpose::kPathChoice, endpoint / 2, endpoint % 2);
  const double threshold = to_unit_interval(bits[0]) * total_weight;
  double cumulative_weight = 0;
  for (const Path& path : paths) {
    cumulative_weight += path.weight;
    if (threshold < cumulative_weight) return path;
  }
  return paths.back();
}

}  // namespace

void PathTableBuilder::validate_routers(std::span<const NodeId> routers) const {
  if (routers.size() < 2 || routers.size() > kMaxPathRouters)
    throw Error("a path has {} routers, expected 2 to {}", routers.size(), kMaxPathRouters);
  if (steps_.size() + routers.size() > kMaxTotalPathRouters)
    throw Error("the paths have more than {} routers in total", kMaxTotalPathRouters);
  for (std::size_t index = 0; index < routers.size(); ++index) {
    const NodeId router = routers[index];
    const bool is_last = index + 1 == routers.size();
    const char* const fault =
        router >= scenario_.get_router_count() ? "is not a satellite, gateway or server"
        : !is_last && router == routers.back() ? "is the target but not the last router"
        : !is_last && index > 0 && router >= scenario_.get_relay_count() ? "does not relay"
                                                                         : nullptr;
    if (fault != nullptr) {
      throw Error("the path from node {} to node {} contains node {}, which {}", routers.front(),
                  routers.back(), router, fault);
    }
  }
}

void PathTableBuilder::add_path(std::span<const NodeId> routers, double weight) {
  validate_routers(routers);
  const Path path{routers.front(), routers.back(), static_cast<std::uint32_t>(steps_.size()),
                  static_cast<std::uint32_t>(routers.size() - 1), weight};
  if (const bool is_in_range = weight >= 0 && weight <= kMaxPathWeight; !is_in_range) {
    throw Error("the path from node {} to node {} has weight {}, expected 0 to {}", path.ingress,
                path.target, weight, kMaxPathWeight);
  }
  for (std::size_t index = 0; index < path.link_count; ++index) {
    const std::span<const Port> ports = links_.get_ports(routers[index]);
    const auto port = std::ranges::lower_bound(ports, routers[index + 1], {}, &Port::neighbor);
    if (port == ports.end() || port->neighbor != routers[index + 1] ||
        links_.find_gateway_backup(port->link) != nullptr) {
      throw Error(
          "the path from node {} to node {} needs a link from node {} to node {}, which does not "
          "exist",
          path.ingress, path.target, routers[index], routers[index + 1]);
    }
    steps_.push_back({routers[index], static_cast<PortIndex>(port - ports.begin())});
  }
  steps_.push_back({path.target});
  if (weight > 0) paths_.push_back(path);
}

PathTable PathTableBuilder::build_table(Arena& arena, unsigned thread_count) const {
  if (paths_.empty()) return {};
  const NodeId router_count = scenario_.get_router_count();
  const GroupedValues<Path> sorted = sort_paths(paths_, router_count);
  const auto choose_path = [&](EndpointId endpoint, NodeId source,
                               NodeId destination) -> PathTable::Choice {
    const NodeId ingress = links_.get_access_router(source);
    if (ingress == kNoNode) return {};
    const std::span<const Path> paths = std::ranges::equal_range(
        sorted[ingress], links_.get_access_router(destination), {}, &Path::target);
    if (paths.empty()) return {};
    const Path& path = draw_path(paths, scenario_.seed, endpoint);
    return {path.first_step, static_cast<std::uint16_t>(path.link_count),
            static_cast<std::uint16_t>(source == ingress ? 0 : 1)};
  };
  const auto choices = arena.allocate<PathTable::Choice>(2 * scenario_.flows.size());
  constexpr std::size_t kFlowCostNs = 100;
  ThreadBudget(thread_count)
      .run_chunks(scenario_.flows.size(), kFlowCostNs, [&](std::size_t begin, std::size_t end) {
        for (std::size_t id = begin; id < end; ++id) {
          const Flow& flow = scenario_.flows[id];
          choices[2 * id] = choose_path(2 * id, flow.source, flow.destination);
          choices[2 * id + 1] = choose_path(2 * id + 1, flow.destination, flow.source);
        }
      });
  return {arena.copy(sorted.values), arena.copy(steps_), choices,
          hash_bytes(view_range_bytes(choices), hash_bytes(view_range_bytes(steps_)))};
}

}  // namespace orbitwarp
