#pragma once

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
  NodeId get_router_count() const { return scenario_.get_router_count(); }
  std::vector<NodeId> list_routers() const {
    std::vector<NodeId> routers(get_router_count());
    std::iota(routers.begin(), routers.end(), 0);
    return routers;
  }
  bool is_satellite(NodeId router) const { return router < scenario_.get_satellite_count(); }

  Vector3 get_midpoint_position(NodeId router) const {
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
  /// The result lives as long as the graph.
  UnitMap number_units(std::span<const RouterDivision> divisions) const {
    constexpr std::size_t kArenaBytes = std::size_t{1} << 30;
    if (!arena_) arena_.emplace(kArenaBytes);
    return orbitwarp::number_units(*model_, plan_, divisions, *arena_);
  }
  UnitMap divide_routers(std::span<const RouterDivision> divisions, Arena& arena) const {
    return divisions.empty() ? make_undivided_map(plan_, arena)
                             : orbitwarp::divide_routers(*model_, plan_, divisions, arena);
  }

 private:
  const Scenario& scenario_;
  const Ephemeris& ephemeris_;
  const EpochPlan& plan_;
  std::size_t process_count_;
  unsigned thread_count_;
  std::span<const float> measured_rates_pps_;
  const NetworkModel* model_ = nullptr;
  bool allows_zero_delay_ = false;
  mutable std::optional<Arena> arena_;
  mutable std::optional<std::vector<RouterEdge>> edges_;
  mutable std::optional<PredictedLoad> load_;
};

}  // namespace orbitwarp
