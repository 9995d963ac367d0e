#include "parallel/placement/partitioner.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/random.h"
#include "parallel/placement/crossing_load.h"
#include "parallel/placement/hot_routers.h"

namespace orbitwarp {
namespace {

/// Satellites move too little in a shorter time to repay a new partition of a light load.
constexpr TimeNs kRepartitionIntervalNs = 5 * kSecond;
/// A partition also expires after this load per worker, which takes about a second. Within seconds,
/// it can lose 40% of its lookahead, or miss a surge.
constexpr double kRepartitionWorkerLoad = 4e7;

RouterGroups make_single_groups(const RouterGraph& graph, std::span<const NodeId> routers) {
  RouterGroups result{std::vector(graph.get_router_count(), RouterGroups::kNoGroup)};
  for (const NodeId router : routers) {
    result.groups[router] = result.loads.size();
    result.loads.push_back(graph.get_load().router_events[router]);
  }
  return result;
}

/// By group: the previous part of its busiest router that had one, or else kNoPart. Empty if
/// `previous_parts` is.
std::vector<std::uint32_t> find_previous_group_parts(
    const RouterGraph& graph, const RouterGroups& groups,
    std::span<const std::uint32_t> previous_parts) {
  if (previous_parts.empty()) return {};
  std::vector<std::uint32_t> parts(groups.loads.size(), kNoPart);
  std::vector<double> max_loads(parts.size());
  for (NodeId router = 0; router < previous_parts.size(); ++router) {
    const std::uint32_t group = groups.groups[router];
    const double load = graph.get_load().router_events[router];
    if (group == RouterGroups::kNoGroup || previous_parts[router] == kNoPart ||
        load <= max_loads[group])
      continue;
    max_loads[group] = load;
    parts[group] = previous_parts[router];
  }
  return parts;
}

}  // namespace

Partitioner::Partitioner(PartitionMode mode, std::vector<std::uint32_t> part_sizes,
                         PartResources resources)
    : mode_(mode), part_sizes_(std::move(part_sizes)), resources_(resources) {}

const std::vector<std::uint32_t>& Partitioner::update(const RouterGraph& graph,
                                                      std::span<const NodeId> routers,
                                                      bool needs_lookahead) {
  if (!parts_.empty() && std::ranges::equal(routers, routers_) &&
      needs_lookahead == needs_lookahead_ && !is_outdated(graph))
    return parts_;
  needs_lookahead_ = needs_lookahead;
  routers_.assign(routers.begin(), routers.end());
  const std::vector<std::uint32_t> previous_parts = take_previous_parts(graph);
  parts_.assign(graph.get_router_count(), kNoPart);
  for (const NodeId router : routers_) parts_[router] = 0;
  if (part_sizes_.size() == 1) return parts_;

  assign_routers(graph, previous_parts);
  supply_satellites(graph);
  if (mode_ == PartitionMode::kDynamic && !previous_parts.empty()) relabel_parts(previous_parts);
  if (mode_ == PartitionMode::kDynamic) {
    const double lifetime_ns = kSecond * kRepartitionWorkerLoad / compute_worker_load(graph);
    expiry_ns_ = graph.get_plan().start_ns +
                 static_cast<TimeNs>(std::min<double>(lifetime_ns, kRepartitionIntervalNs));
  }
  computed_lookahead_ns_ = graph.get_min_cut_delay_ns(parts_);
  return parts_;
}

std::vector<std::uint32_t> Partitioner::take_previous_parts(const RouterGraph& graph) {
  const std::span<const NodeId> extra_routers = graph.get_extra_routers();
  const auto previous_extra_routers =
      std::exchange(extra_routers_, {extra_routers.begin(), extra_routers.end()});
  std::vector<std::uint32_t> parts = std::exchange(parts_, {});
  if (parts.empty()) return parts;
  // The extra vertices of a router follow each other in the same order.
  const std::size_t router_count = parts.size() - previous_extra_routers.size();
  std::multimap<NodeId, std::uint32_t> extra_parts;
  for (std::size_t index = 0; index < previous_extra_routers.size(); ++index)
    extra_parts.emplace(previous_extra_routers[index], parts[router_count + index]);
  parts.resize(router_count);
  for (const NodeId router : extra_routers) {
    const auto [first, last] = extra_parts.equal_range(router);
    parts.push_back(first == last ? kNoPart : extra_parts.extract(first).mapped());
  }
  return parts;
}

bool Partitioner::is_outdated(const RouterGraph& graph) const {
  if (part_sizes_.size() == 1) return false;
  if (mode_ != PartitionMode::kDynamic) return mode_ == PartitionMode::kRandom;
  const TimeNs required_lookahead_ns =
      computed_lookahead_ns_ >= kShortLinkNs ? kShortLinkNs : computed_lookahead_ns_ / 2;
  return graph.get_cut_number() != 0 || graph.get_plan().start_ns >= expiry_ns_ ||
         graph.get_min_cut_delay_ns(parts_) < required_lookahead_ns;
}

double Partitioner::compute_worker_load(const RouterGraph& graph) const {
  double load = 0;
  for (const NodeId router : routers_) load += graph.get_load().router_events[router];
  return load / std::reduce(part_sizes_.begin(), part_sizes_.end());
}

void Partitioner::deal_routers(const RouterGraph& graph) {
  // Consecutive satellites are an arc of an orbit, whose links stay within the part.
  const std::size_t arc_length =
      std::clamp<std::size_t>(routers_.size() / part_sizes_.size() / 32, 1, 32);
  std::vector<double> relative_loads(part_sizes_.size());
  std::uint32_t part = 0;
  for (const NodeId router : routers_) {
    if (router % arc_length == 0 || !graph.is_satellite(router))
      part = std::ranges::min_element(relative_loads) - relative_loads.begin();
    parts_[router] = part;
    relative_loads[part] += graph.get_load().router_events[router] / speeds_[part];
  }
}

void Partitioner::assign_routers(const RouterGraph& graph,
                                 std::span<const std::uint32_t> previous_parts) {
  if (is_scattered_) return deal_routers(graph);
  const std::size_t part_count = part_sizes_.size();
  if (mode_ == PartitionMode::kById) {
    for (std::size_t index = 0; index < routers_.size(); ++index) {
      parts_[routers_[index]] = index * part_count / routers_.size();
    }
    return;
  }
  const RouterGroups groups = needs_lookahead_
                                  ? contract_short_links(graph, routers_, part_count, resources_)
                                  : make_single_groups(graph, routers_);
  std::vector<std::uint32_t> group_parts;
  if (mode_ == PartitionMode::kRandom) {
    for (std::uint32_t group = 0; group < groups.loads.size(); ++group) {
      const auto bits =
          draw_random_bits(part_count, RandomPurpose::kPartition, group,
                           graph.get_plan().epoch + (std::uint64_t{graph.get_cut_number()} << 32));
      group_parts.push_back(to_bounded_integer(bits[0], part_count));
    }
  } else {
    GroupPartitioner::ResizeParts resize_parts;
    if (mode_ == PartitionMode::kDynamic && needs_lookahead_ &&
        needs_fine_balance(compute_worker_load(graph))) {
      resize_parts = [&](std::span<const std::uint32_t> parts) {
        for (const NodeId router : routers_) parts_[router] = parts[groups.groups[router]];
        return compute_capacities(graph, parts_, speeds_, resources_.are_machines);
      };
    }
    group_parts = group_partitioner_.partition_groups(
        graph, groups, speeds_, find_previous_group_parts(graph, groups, previous_parts),
        needs_lookahead_, resize_parts);
  }
  for (const NodeId router : routers_) parts_[router] = group_parts[groups.groups[router]];
}

/// Moves satellites to the parts that have too few, choosing those whose links are cheapest to cut.
void Partitioner::supply_satellites(const RouterGraph& graph) {
  std::vector<NodeId> satellites;
  std::vector<std::int64_t> deficits(part_sizes_.begin(), part_sizes_.end());
  for (const NodeId router : routers_) {
    if (!graph.is_satellite(router)) break;
    satellites.push_back(router);
    --deficits[parts_[router]];
  }
  if (std::ranges::max(deficits) <= 0) return;

  std::vector<TimeNs> shortest_links_ns(graph.get_router_count(), 2 * kShortLinkNs);
  for (const RouterEdge& edge : graph.get_edges()) {
    for (const NodeId router : {edge.router_a, edge.router_b}) {
      shortest_links_ns[router] = std::min(shortest_links_ns[router], edge.min_delay_ns);
    }
  }
  const std::vector<double>& loads = graph.get_load().router_events;
  std::vector<double> part_loads(deficits.size());
  for (const NodeId router : routers_) part_loads[parts_[router]] += loads[router];
  const double mean_load = std::reduce(part_loads.begin(), part_loads.end()) / part_loads.size();
  // An idle part takes the busiest satellites, and one that a ground station fills the idlest.
  for (const bool is_filled : {false, true}) {
    std::ranges::sort(satellites, std::greater(), [&](NodeId satellite) {
      return std::pair(shortest_links_ns[satellite],
                       is_filled ? -loads[satellite] : loads[satellite]);
    });
    auto satellite = satellites.begin();
    for (std::uint32_t part = 0; part < deficits.size(); ++part) {
      if ((part_loads[part] > mean_load / 2) != is_filled) continue;
      for (; deficits[part] > 0 && satellite != satellites.end(); ++satellite) {
        if (deficits[parts_[*satellite]] >= 0) continue;
        ++deficits[std::exchange(parts_[*satellite], part)];
        --deficits[part];
      }
    }
  }
}

/// Renumbers parts of equal size and speed so that many routers keep their previous part.
void Partitioner::relabel_parts(std::span<const std::uint32_t> previous_parts) {
  using PartAndLabel = std::pair<std::uint32_t, std::uint32_t>;
  std::map<PartAndLabel, std::uint32_t> router_counts;
  for (const NodeId router : routers_) {
    if (previous_parts[router] != kNoPart)
      ++router_counts[{parts_[router], previous_parts[router]}];
  }
  std::vector<std::pair<PartAndLabel, std::uint32_t>> overlaps(router_counts.begin(),
                                                               router_counts.end());
  std::ranges::sort(overlaps, std::greater(), [](const auto& overlap) { return overlap.second; });

  std::vector<std::uint32_t> labels(part_sizes_.size());
  std::iota(labels.begin(), labels.end(), 0);
  std::vector<bool> is_final(labels.size());
  for (const auto& overlap : overlaps) {
    const auto [part, label] = overlap.first;
    if (is_final[part] || part_sizes_[part] != part_sizes_[label] ||
        speeds_[part] != speeds_[label])
      continue;
    const std::size_t holder = std::ranges::find(labels, label) - labels.begin();
    if (is_final[holder]) continue;
    std::swap(labels[part], labels[holder]);
    is_final[part] = true;
  }
  for (const NodeId router : routers_) parts_[router] = labels[parts_[router]];
}

}  // namespace orbitwarp
