#pragma once

#include <optional>

#include "model/plan/links/link_plan.h"
#include "model/plan/routes/path_table_builder.h"
#include "model/plan/routes/revision_list.h"
#include "model/plan/routes/shortest_paths.h"

namespace orbitwarp {

/// The engine's side of the RoutingContext of one epoch. Throws Error for each invalid argument.
class EpochRoutingContext final : public RoutingContext {
 public:
  struct Inputs {
    const Scenario& scenario;
    const Ephemeris& ephemeris;
    const LinkPlan& links;
    std::span<const NodeId> targets;
    /// Two per link of epoch k - 2, or empty.
    std::span<const LinkCounters> counters;
    /// By link of epoch k - 1: its index in epoch k - 2. Read only if there are counters.
    std::span<const LinkIndex> counted_links;
    std::span<const Demand> demands;
    bool allows_paths = true;
    bool needs_distances = false;
    unsigned thread_count = 1;
    /// May be null.
    SearchHistory* history = nullptr;
  };

  EpochRoutingContext(const Inputs& inputs, Arena& arena);

  /// The routes that the scheme has planned.
  const RouteTable& get_route_table() { return get_or_create_routes().table; }
  /// The revisions of those routes.
  RevisionList plan_revisions();
  /// Throws Error if the scheme has added paths, but planned no next hops.
  PathTable build_path_table() const;
  std::span<const std::byte> get_planned_bytes() const { return planned_bytes_; }

  Epoch get_epoch() const override { return inputs_.links.epoch; }
  TimeNs get_start_ns() const override { return inputs_.links.start_ns; }
  TimeNs get_epoch_ns() const override { return inputs_.scenario.epoch_ns; }
  NodeId get_satellite_count() const override { return inputs_.scenario.get_satellite_count(); }
  NodeId get_router_count() const override { return graph_.get_router_count(); }
  bool can_relay(NodeId router) const override { return router < graph_.relay_count; }
  std::span<const NodeId> get_targets() const override { return inputs_.targets; }
  std::vector<DirectedLink> get_links(NodeId router) const override;
  Vector3 get_position(NodeId router, TimeNs time_ns) const override;
  RandomStream create_random_stream(std::uint32_t subject) const override;
  void run_in_parallel(std::size_t task_count,
                       const std::function<void(std::size_t)>& task) const override;
  std::span<const NodeId> get_terminal_satellites() const override {
    return inputs_.links.primary_satellites;
  }
  std::span<const Demand> get_demands() const override { return inputs_.demands; }
  void plan_shortest_paths(const std::function<Weight(const DirectedLink&)>& get_weight) override;
  NodeId get_next_hop(NodeId router, NodeId target) const override;
  void set_next_hop(NodeId router, NodeId target, NodeId next_hop) override;
  void add_path(std::span<const NodeId> routers, double weight) override;
  void set_planned_bytes(std::span<const std::byte> bytes) override;

 private:
  void validate_router(NodeId router) const;
  LinkCounters get_counters(const Link& link, NodeId sender) const;
  DirectedLink describe_link(NodeId router, const Port& port) const;
  std::uint32_t get_column(const RouteTable& table, NodeId target) const;
  PortIndex find_port(NodeId router, NodeId target, NodeId next_hop) const;
  MutableRouteTable& get_or_create_routes();

  Inputs inputs_;
  Arena& arena_;
  std::span<ForwardingPort> ports_;
  PortGraph graph_;
  std::optional<MutableRouteTable> routes_;
  /// True if `routes_` is the unmodified result of plan_shortest_paths.
  bool has_shortest_paths_ = false;
  PathTableBuilder paths_{inputs_.scenario, inputs_.links};
  std::span<const std::byte> planned_bytes_;
  bool has_planned_bytes_ = false;
};

}  // namespace orbitwarp
