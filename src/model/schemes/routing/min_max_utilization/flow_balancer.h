#pragma once

#include <vector>

#include "link_prices.h"

namespace orbitwarp::traffic_engineering {

struct BalancerSettings {
  double min_utilization = 0;
  double max_penalty_ns = 0;
  /// Scales the limits on rounds and on work.
  double effort = 1;
};

/// Distributes the demands of one epoch over paths, by column generation. Each round searches the
/// cheapest paths under the LinkPrices in parallel, and then moves flows to cheaper paths in a
/// fixed order, so the result does not depend on the number of threads. See
/// journal/traffic-engineering.md.
class FlowBalancer {
 public:
  /// Starts with all flows on the next hops of `context`.
  FlowBalancer(const RoutingContext& context, const BalancerSettings& settings);

  void balance_flows();
  /// Adds the paths of each demand that does not follow the next hops.
  void add_paths(RoutingContext& context) const;

 private:
  struct Path {
    /// Empty for the *rejection*, which holds the flows that the network cannot carry.
    LinkPath links;
    std::uint32_t flow_count = 0;
    bool follows_next_hops = false;
  };

  /// One Demand, whose flows count as equal.
  struct Commodity {
    /// Its end that is not the root of its group.
    NodeId leaf = 0;
    std::uint32_t flow_count = 0;
    double bytes_per_flow = 0;
    std::vector<Path> paths{};
    double shortest_delay_ns = 0;
  };

  /// The commodities that one PathTree serves.
  struct Group {
    NodeId root = 0;
    bool is_root_ingress = false;
    std::vector<Commodity> commodities{};
    /// The cost of its bytes beyond the shortest delay, summed over the rounds since its last
    /// search.
    double priority = 0;
    /// The links that its tasks have visited in this round.
    std::size_t work = 0;
  };

  void group_demands();
  void trace_next_hops(Group& group) const;
  /// Calls `task(group)` on the planner's threads.
  void visit_groups(std::span<Group* const> groups, void (FlowBalancer::*task)(Group&) const) const;
  double get_rejection_cost(const Commodity& commodity, double rejected_count) const;
  double get_cost(const Commodity& commodity, const Path& path) const {
    return path.links.empty() ? get_rejection_cost(commodity, path.flow_count)
                              : prices_.get_path_cost(path.links);
  }
  void remove_unused_paths(Commodity& commodity) const;
  void update_priority(Group& group) const;
  void search_paths(Group& group) const;
  /// These return the bytes that have moved.
  double run_round();
  double move_flows(Commodity& commodity);
  double move_flows(const Commodity& commodity, Path& source, Path& destination);
  /// Sets `result` to the links of `path` that `other_path` lacks.
  void subtract_path(const LinkPath& path, const LinkPath& other_path, LinkPath& result);

  const RoutingContext& context_;
  BalancerSettings settings_;
  LinkGraph graph_;
  LinkPrices prices_;
  std::vector<Group> groups_;
  /// Sorted by priority in each round.
  std::vector<Group*> ranked_groups_;
  double total_bytes_ = 0;
  /// In visits of a link. Unlike the wall clock, it is the same on every machine.
  double work_ = 0;
  /// By link. All are 0 between calls of subtract_path.
  std::vector<std::uint8_t> link_flags_;
  LinkPath released_links_;
  LinkPath acquired_links_;
};

}  // namespace orbitwarp::traffic_engineering
