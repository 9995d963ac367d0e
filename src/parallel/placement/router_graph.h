#pragma once

#include <memory>
#include <numeric>
#include <optional>
#include <vector>

#include "engine/units/router_division.h"
#include "parallel/placement/load_prediction.h"

namespace orbitwarp {

inline constexpr std::uint32_t kNoPart = std::numeric_limits<std::uint32_t>::max();

/// A link between two routers, or a secondary link between a router and a terminal of another.
struct RouterEdge {
  NodeId router_a = 0;
  NodeId router_b = 0;
  LinkIndex link = 0;
  /// The least delay during the epoch.
  TimeNs min_delay_ns = 0;
};

/// The graph that placement divides: the routers of one epoch, each standing for its terminals too.
/// Its parts are computed on first use.
class RouterGraph {
 public:
  /// `process_count` is that of the whole run. More processes need a finer load prediction.
  RouterGraph(const Scenario& scenario, const Ephemeris& ephemeris, const EpochPlan& plan,
              std::size_t process_count, unsigned thread_count,
              std::span<const float> measured_rates_pps = {})
      : scenario_(scenario),
        ephemeris_(ephemeris),
        plan_(plan),
        process_count_(process_count),
        thread_count_(thread_count),
        measured_rates_pps_(measured_rates_pps) {}

  const EpochPlan& get_plan() const { return plan_; }
  /// 0 for the placement at the start of the epoch. Otherwise a number that differs between the
  /// placements at its cuts, each of which should divide the load anew.
  std::uint32_t get_cut_number() const { return cut_number_; }
  void set_cut_number(std::uint32_t number) { cut_number_ = number; }
  NodeId get_router_count() const { return scenario_.get_router_count() + extra_routers_.size(); }
  /// By vertex after the scenario's routers: the router that it is a part of.
  std::span<const NodeId> get_extra_routers() const { return extra_routers_; }
  std::vector<NodeId> list_routers() const {
    std::vector<NodeId> routers(get_router_count());
    std::iota(routers.begin(), routers.end(), 0);
    return routers;
  }
  bool is_satellite(NodeId router) const { return router < scenario_.get_satellite_count(); }

  Vector3 get_midpoint_position(NodeId router) const {
    if (const NodeId count = scenario_.get_router_count(); router >= count)
      router = extra_routers_[router - count];
    return ephemeris_.get_position(router, std::midpoint(plan_.start_ns, plan_.end_ns));
  }

  TimeNs get_min_delay_ns(LinkIndex link, TimeNs from_ns, TimeNs to_ns) const {
    return plan_.get_min_delay_ns(ephemeris_, plan_.links[link], from_ns, to_ns);
  }

  const std::vector<RouterEdge>& get_edges() const {
    if (edges_) return *edges_;
    edges_.emplace().reserve(plan_.ports.size() / 2);
    for (NodeId router = 0; router < get_router_count(); ++router) {
      for (const Port& port : plan_.get_ports(router)) {
        if (port.neighbor < router) continue;
        edges_->push_back({router, port.neighbor, port.link,
                           get_min_delay_ns(port.link, plan_.start_ns, plan_.end_ns)});
      }
    }
    for (std::size_t terminal = 0; terminal < plan_.secondary_links.size(); ++terminal) {
      const LinkIndex link = plan_.secondary_links[terminal];
      if (link == kNoLink) continue;
      edges_->push_back({plan_.links[link].node_a,
                         plan_.links[plan_.terminal_links[terminal]].node_a, link,
                         get_min_delay_ns(link, plan_.start_ns, plan_.end_ns)});
    }
    return *edges_;
  }

  /// The least delay of a link between two parts. `parts` is indexed by router, and may hold
  /// kNoPart.
  TimeNs get_min_cut_delay_ns(std::span<const std::uint32_t> parts) const {
    TimeNs min_delay_ns = kInfiniteTime;
    for (const RouterEdge& edge : get_edges()) {
      const auto [low, high] = std::minmax(parts[edge.router_a], parts[edge.router_b]);
      if (low != high && high != kNoPart) min_delay_ns = std::min(min_delay_ns, edge.min_delay_ns);
    }
    return min_delay_ns;
  }

  const PredictedLoad& get_load() const {
    if (!load_)
      load_ = predict_load(scenario_, plan_, process_count_, thread_count_, measured_rates_pps_);
    return *load_;
  }
  /// Spares get_load() the prediction.
  void set_load(PredictedLoad load) { load_ = std::move(load); }

  /// Lets placement divide routers into units. `allows_zero_delay` also lets it run an endpoint
  /// group in another worker than its parent.
  void allow_divisions(const NetworkModel& model, bool allows_zero_delay) {
    model_ = &model;
    allows_zero_delay_ = allows_zero_delay;
  }
  bool allows_divisions() const { return model_ != nullptr; }
  bool allows_zero_delay() const { return allows_zero_delay_; }
  /// Its allocations live as long as the graph.
  Arena& get_arena() const {
    constexpr std::size_t kArenaBytes = std::size_t{4} << 30;
    if (!arena_) arena_ = std::make_shared<Arena>(kArenaBytes);
    return *arena_;
  }
  UnitMap number_units(std::span<const RouterDivision> divisions) const {
    if (divisions.empty()) return {scenario_.get_router_count()};
    return orbitwarp::number_units(*model_, plan_, divisions, get_arena());
  }
  UnitMap divide_routers(std::span<const RouterDivision> divisions, Arena& arena) const {
    return divisions.empty() ? make_undivided_map(plan_, arena)
                             : orbitwarp::divide_routers(*model_, plan_, divisions, arena);
  }

  /// A graph for the Partitioner, in which parts of `extra_routers` are further routers. `loads`
  /// replaces PredictedLoad::router_events.
  RouterGraph make_derived_graph(std::vector<NodeId> extra_routers, std::vector<double> loads,
                                 std::vector<RouterEdge> edges) const {
    RouterGraph graph(scenario_, ephemeris_, plan_, process_count_, thread_count_);
    graph.extra_routers_ = std::move(extra_routers);
    graph.edges_ = std::move(edges);
    graph.load_ = {std::move(loads), get_load().link_packets, get_load().event_rate};
    return graph;
  }

 private:
  const Scenario& scenario_;
  const Ephemeris& ephemeris_;
  const EpochPlan& plan_;
  std::size_t process_count_;
  unsigned thread_count_;
  std::span<const float> measured_rates_pps_;
  std::uint32_t cut_number_ = 0;
  const NetworkModel* model_ = nullptr;
  bool allows_zero_delay_ = false;
  mutable std::shared_ptr<Arena> arena_;
  std::vector<NodeId> extra_routers_;
  mutable std::optional<std::vector<RouterEdge>> edges_;
  mutable std::optional<PredictedLoad> load_;
};

}  // namespace orbitwarp
