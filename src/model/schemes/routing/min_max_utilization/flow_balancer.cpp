#include "flow_balancer.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace orbitwarp::traffic_engineering {
namespace {

constexpr double kMaxRoundCount = 200;
constexpr double kMaxWork = 4e8;
/// Limits the searches of one round, so that a large network still gets several rounds.
constexpr std::size_t kSearchedLinksPerRound = 20'000'000;
constexpr std::size_t kMinSearchCount = 16;
constexpr int kPassesPerRound = 4;
/// The work of a sequential visit, relative to one that the threads share.
constexpr double kSequentialWork = 2;
/// A path must be cheaper by this factor to attract flows.
constexpr double kCostTolerance = 0.999;
/// The search ends after a round that moves less than this share of all bytes.
constexpr double kMinMovedShare = 1e-4;

}  // namespace

FlowBalancer::FlowBalancer(const RoutingContext& context, const BalancerSettings& settings)
    : context_(context),
      settings_(settings),
      graph_(context),
      prices_(graph_, settings.max_penalty_ns),
      link_flags_(graph_.links.size()) {
  group_demands();
  for (Group& group : groups_) ranked_groups_.push_back(&group);
  visit_groups(ranked_groups_, &FlowBalancer::trace_next_hops);
  for (const Group& group : groups_) {
    for (const Commodity& commodity : group.commodities) {
      const Path& path = commodity.paths.front();
      prices_.add_bytes(path.links, commodity.bytes_per_flow * path.flow_count);
      total_bytes_ += commodity.bytes_per_flow * path.flow_count;
    }
  }
}

/// The root of a demand is the end that has more demands, such as a gateway.
void FlowBalancer::group_demands() {
  // By `2 * router + is_ingress`.
  std::vector<std::uint32_t> demand_counts(2 * std::size_t{graph_.get_router_count()});
  for (const Demand& demand : context_.get_demands()) {
    ++demand_counts[2 * demand.ingress + 1];
    ++demand_counts[2 * demand.target];
  }
  groups_.resize(demand_counts.size());
  for (const auto& [ingress, target, bytes, flow_count] : context_.get_demands()) {
    if (ingress == target) continue;
    const bool is_root_ingress = demand_counts[2 * ingress + 1] > demand_counts[2 * target];
    Group& group = groups_[is_root_ingress ? 2 * ingress + 1 : 2 * target];
    group.root = is_root_ingress ? ingress : target;
    group.is_root_ingress = is_root_ingress;
    group.commodities.push_back({is_root_ingress ? target : ingress,
                                 flow_count,
                                 static_cast<double>(bytes) / flow_count,
                                 {Path{{}, flow_count, true}}});
  }
  std::erase_if(groups_, [](const Group& group) { return group.commodities.empty(); });
}

/// Removes the commodities that have no route, or one that add_path would refuse.
void FlowBalancer::trace_next_hops(Group& group) const {
  for (Commodity& commodity : group.commodities) {
    const NodeId target = group.is_root_ingress ? commodity.leaf : group.root;
    LinkPath& links = commodity.paths.front().links;
    for (NodeId router = group.is_root_ingress ? group.root : commodity.leaf; router != target;) {
      const NodeId next_hop = context_.get_next_hop(router, target);
      if (next_hop == kNoNode || links.size() + 1 == kMaxPathRouters) {
        links.clear();
        break;
      }
      links.push_back(graph_.find_link(std::exchange(router, next_hop), next_hop));
      commodity.shortest_delay_ns += graph_.delays_ns[links.back()];
    }
  }
  std::erase_if(group.commodities,
                [](const Commodity& commodity) { return commodity.paths.front().links.empty(); });
}

void FlowBalancer::visit_groups(std::span<Group* const> groups,
                                void (FlowBalancer::*task)(Group&) const) const {
  context_.run_in_parallel(groups.size(),
                           [&](std::size_t index) { (this->*task)(*groups[index]); });
}

/// It grows with the rejected share, which spreads the rejections over the demands. The network
/// drops packets in proportion too, so it then comes closer to the plan.
double FlowBalancer::get_rejection_cost(const Commodity& commodity, double rejected_count) const {
  constexpr double kRejectionSlope = 4;
  return commodity.shortest_delay_ns +
         prices_.get_full_link_penalty() *
             (1 + kRejectionSlope * rejected_count / commodity.flow_count);
}

/// Also offers the rejection to each commodity that overloads a link, which needs no search.
void FlowBalancer::update_priority(Group& group) const {
  for (Commodity& commodity : group.commodities) {
    const double rejection_cost = get_rejection_cost(commodity, 0);
    bool is_overloaded = false;
    bool has_rejection = false;
    for (const Path& path : commodity.paths) {
      const double cost = get_cost(commodity, path);
      is_overloaded |= cost > rejection_cost;
      has_rejection |= path.links.empty();
      const double excess_cost = std::min(cost, rejection_cost) - commodity.shortest_delay_ns;
      group.priority += excess_cost * commodity.bytes_per_flow * path.flow_count;
      group.work += path.links.size();
    }
    if (is_overloaded && !has_rejection) commodity.paths.emplace_back();
  }
}

void FlowBalancer::search_paths(Group& group) const {
  // A visit in a search costs about this many visits along a path.
  constexpr std::size_t kSearchWork = 2;
  std::vector<NodeId> leaves;
  leaves.reserve(group.commodities.size());
  for (const Commodity& commodity : group.commodities) leaves.push_back(commodity.leaf);
  const PathTree tree(graph_, prices_.get_costs(), group.root, group.is_root_ingress, leaves);
  for (Commodity& commodity : group.commodities) {
    const double new_cost = tree.get_cost(commodity.leaf);
    const auto is_more_expensive = [&](const Path& path) {
      return new_cost < kCostTolerance * get_cost(commodity, path);
    };
    if (!std::ranges::all_of(commodity.paths, is_more_expensive)) continue;
    LinkPath links = tree.get_path(commodity.leaf);
    if (links.size() < kMaxPathRouters) commodity.paths.push_back({std::move(links)});
  }
  group.priority = 0;
  group.work += kSearchWork * tree.get_visited_link_count();
}

void FlowBalancer::subtract_path(const LinkPath& path, const LinkPath& other_path,
                                 LinkPath& result) {
  result.clear();
  for (const LinkId link : other_path) link_flags_[link] = 1;
  std::ranges::copy_if(path, std::back_inserter(result),
                       [&](LinkId link) { return link_flags_[link] == 0; });
  for (const LinkId link : other_path) link_flags_[link] = 0;
}

double FlowBalancer::move_flows(const Commodity& commodity, Path& source, Path& destination) {
  const double bytes_per_flow = commodity.bytes_per_flow;
  const auto predict_cost = [&](const Path& path, const LinkPath& own_links, double added_count) {
    return path.links.empty() ? get_rejection_cost(commodity, path.flow_count + added_count)
                              : prices_.predict_path_cost(own_links, added_count * bytes_per_flow);
  };
  subtract_path(source.links, destination.links, released_links_);
  subtract_path(destination.links, source.links, acquired_links_);
  // Compares the costs when half of the flow with that ordinal has moved.
  const auto is_beneficial = [&](std::uint32_t ordinal) {
    work_ += kSequentialWork * static_cast<double>(released_links_.size() + acquired_links_.size());
    return predict_cost(destination, acquired_links_, ordinal + 0.5) <
           predict_cost(source, released_links_, -(ordinal + 0.5));
  };
  if (!is_beneficial(0)) return 0;
  // Most moves are small, so the bound doubles before the bisection.
  std::uint32_t count = 1;
  std::uint32_t bound = 1;
  while (bound < source.flow_count && is_beneficial(bound)) {
    count = bound + 1;
    bound = std::min(2 * count, source.flow_count);
  }
  while (count < bound) {
    const std::uint32_t ordinal = count + (bound - count) / 2;
    if (is_beneficial(ordinal)) {
      count = ordinal + 1;
    } else {
      bound = ordinal;
    }
  }
  source.flow_count -= count;
  destination.flow_count += count;
  const double bytes = count * bytes_per_flow;
  prices_.add_bytes(released_links_, -bytes);
  prices_.add_bytes(acquired_links_, bytes);
  return bytes;
}

double FlowBalancer::move_flows(Commodity& commodity) {
  const auto measure_cost = [&](const Path& path) {
    work_ += kSequentialWork * static_cast<double>(path.links.size());
    return get_cost(commodity, path);
  };
  Path& cheapest = *std::ranges::min_element(commodity.paths, {}, measure_cost);
  double moved_bytes = 0;
  for (Path& path : commodity.paths) {
    if (&path != &cheapest && path.flow_count > 0 &&
        measure_cost(cheapest) < kCostTolerance * measure_cost(path))
      moved_bytes += move_flows(commodity, path, cheapest);
  }
  return moved_bytes;
}

/// Keeps the cheapest path with links if all flows are rejected.
void FlowBalancer::remove_unused_paths(Commodity& commodity) const {
  std::vector<Path>& paths = commodity.paths;
  const auto is_used = [](const Path& path) { return path.flow_count > 0; };
  auto first = paths.begin();
  if (std::ranges::none_of(
          paths, [&](const Path& path) { return is_used(path) && !path.links.empty(); })) {
    std::iter_swap(first++, std::ranges::min_element(paths, {}, [&](const Path& path) {
                     return std::pair(path.links.empty(), prices_.get_path_cost(path.links));
                   }));
  }
  paths.erase(std::remove_if(first, paths.end(), std::not_fn(is_used)), paths.end());
}

double FlowBalancer::run_round() {
  std::span<Group*> searched_groups = ranked_groups_;
  const std::size_t search_count =
      std::max(kMinSearchCount, kSearchedLinksPerRound / graph_.links.size());
  visit_groups(ranked_groups_, &FlowBalancer::update_priority);
  if (searched_groups.size() > search_count) {
    std::ranges::stable_sort(ranked_groups_, std::greater(), &Group::priority);
    searched_groups = searched_groups.first(search_count);
  }
  visit_groups(searched_groups, &FlowBalancer::search_paths);

  std::vector<Commodity*> split_commodities;
  for (Group& group : groups_) {
    work_ += static_cast<double>(std::exchange(group.work, 0));
    for (Commodity& commodity : group.commodities) {
      if (commodity.paths.size() > 1) split_commodities.push_back(&commodity);
    }
  }
  double moved_bytes = 0;
  std::vector<Commodity*> moving_commodities = split_commodities;
  for (int pass = 0; pass < kPassesPerRound; ++pass) {
    std::size_t moving_count = 0;
    for (Commodity* const commodity : moving_commodities) {
      const double bytes = move_flows(*commodity);
      moved_bytes += bytes;
      if (bytes > 0) moving_commodities[moving_count++] = commodity;
    }
    moving_commodities.resize(moving_count);
  }
  for (Commodity* commodity : split_commodities) remove_unused_paths(*commodity);
  return moved_bytes;
}

void FlowBalancer::balance_flows() {
  if (prices_.find_max_utilization() <= settings_.min_utilization) return;
  for (int round = 0;
       round < kMaxRoundCount * settings_.effort && work_ < kMaxWork * settings_.effort; ++round) {
    prices_.set_reference_utilization(
        std::clamp(prices_.find_max_utilization(), settings_.min_utilization, 1.0));
    if (run_round() < kMinMovedShare * total_bytes_) return;
  }
}

void FlowBalancer::add_paths(RoutingContext& context) const {
  std::size_t router_count = 0;
  for (const Group& group : groups_) {
    for (const Commodity& commodity : group.commodities) {
      if (commodity.paths.size() == 1 && commodity.paths.front().follows_next_hops) continue;
      for (const Path& path : commodity.paths) router_count += path.links.size() + 1;
      if (router_count > kMaxTotalPathRouters) return;
      // The rejected flows take the other paths, in proportion.
      for (const Path& path : commodity.paths) {
        if (!path.links.empty())
          context.add_path(graph_.list_routers(path.links), std::max(path.flow_count, 1U));
      }
    }
  }
}

}  // namespace orbitwarp::traffic_engineering
