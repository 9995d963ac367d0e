#pragma once

#include <tuple>
#include <vector>

#include "model/plan/epoch_plan.h"

namespace orbitwarp {

/// The routes of every revision of one epoch. For a revision without a table, it searches each
/// route on demand, in memory that does not depend on the number of revisions. Not thread-safe.
class RevisedRoutes final : DistanceSearch {
 public:
  /// Precedes the other calls. `plan` must outlive them.
  void select_plan(const EpochPlan& plan) {
    plan_ = &plan;
    if (std::exchange(epoch_, plan.epoch) != plan.epoch) cache_.clear();
  }

  /// Null if `revision` has no table.
  const RouteTable* find_table(std::uint32_t revision) const {
    return revision == 0 ? &plan_->routes : plan_->revisions.revisions[revision - 1].table;
  }

  /// Returns kNoPort if there is no next hop.
  PortIndex get_next_port(std::uint32_t revision, NodeId router, NodeId target) const {
    const RouteTable* const table = find_table(revision);
    return table != nullptr ? table->get_next_port(router, table->columns[target])
                            : find_next_port(revision, router, target);
  }

  TargetDistances get_distances(std::uint32_t revision, NodeId target) const {
    if (const RouteTable* const table = find_table(revision))
      return table->get_distances(table->columns[target]);
    if (plan_->routes.distance_low_words.empty()) return {nullptr, nullptr};
    return {*this, revision, target};
  }

  /// The result is valid until the next call.
  std::span<const ForwardingPort> get_ports(std::uint32_t revision, NodeId router) const {
    const RouteTable* const table = find_table(revision);
    return table != nullptr ? select_ports(*table, router) : copy_ports(revision, router);
  }

 private:
  /// Holds the weight of any path, even above kMaxWeight.
  using PathWeight = __int128_t;

  /// The start of a shortest path, ties to the lowest port.
  struct Route {
    /// kMaxWeight + 1 if there is no path, or if it weighs more than kMaxWeight.
    Weight distance = kMaxWeight + 1;
    PortIndex port = kNoPort;
  };

  struct CacheEntry {
    /// 0 in an empty entry.
    std::uint64_t key = 0;
    Route route;
  };

  /// A path in the search: its weight plus a lower bound of the rest, its first port, that bound,
  /// and its last router.
  using Path = std::tuple<PathWeight, PortIndex, Weight, NodeId>;

  std::span<const ForwardingPort> select_ports(const RouteTable& table, NodeId router) const {
    const std::uint32_t first_port = plan_->first_port[router];
    return table.forwarding_ports.subspan(first_port, plan_->first_port[router + 1] - first_port);
  }
  bool is_port_up(std::uint32_t revision, NodeId router, PortIndex port) const {
    return plan_->revisions.is_port_up(revision, plan_->first_port[router] + port);
  }

  std::span<const ForwardingPort> copy_ports(std::uint32_t revision, NodeId router) const;
  PortIndex find_next_port(std::uint32_t revision, NodeId router, NodeId target) const;
  Weight find_distance(std::uint32_t revision, NodeId router, NodeId target) const override;
  /// True if the next hops of `table` from `router` on use no port that is down.
  bool is_path_intact(const RouteTable& table, std::uint32_t revision, NodeId router,
                      NodeId target) const;
  Route find_route(std::uint32_t revision, NodeId router, NodeId target) const;
  Route search_route(std::uint32_t revision, NodeId source, NodeId target) const;

  const EpochPlan* plan_ = nullptr;
  Epoch epoch_ = 0;

  // None of these can change a result.
  /// Direct-mapped, and empty until the first search of the epoch.
  mutable std::vector<CacheEntry> cache_;
  mutable std::vector<ForwardingPort> ports_;
  /// A min-heap.
  mutable std::vector<Path> frontier_;
  /// By router: the number of the last search that settled it.
  mutable std::vector<std::uint64_t> settling_searches_;
  mutable std::uint64_t search_count_ = 0;
};

}  // namespace orbitwarp
