#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/event.h"
#include "network/local_routes.h"
#include "network/transmitter_table.h"
#include "results/records.h"

namespace orbitwarp {

/// A transmitter, or the reason why there is none.
struct NextHop {
  Transmitter* transmitter = nullptr;
  Outcome drop_reason = Outcome::kNoRoute;
  /// The packet's target if the agent of the router decides. `transmitter` is then the planned one.
  NodeId agent_target = kNoNode;
};

/// Implements "Next hop" of docs/packet-rules.md for the nodes of one worker.
class NextHopSelector {
 public:
  NextHopSelector(const NetworkModel& model, TransmitterTable& transmitters);

  /// `previous_plan` is null unless route updates take time. The plans must outlive the epoch.
  void begin_epoch(const EpochPlan& plan, const EpochPlan* previous_plan,
                   std::span<const NodeId> nodes);

  /// The Event::column of a packet at `node` for `destination`.
  std::uint32_t find_column(NodeId node, NodeId destination) const;

  /// Only for a forwarder or a distributed scheme.
  NodeId get_target(std::uint32_t column) const { return targets_[column]; }

  /// From this time on, select_next_hop is get_planned_transmitter, unless a forwarder decides.
  TimeNs get_convergence_ns() const { return convergence_ns_; }

  /// The transmitter on the planned route of a packet with a routable column, or null.
  /// Free of branches, since the kinds of node alternate unpredictably.
  Transmitter* get_planned_transmitter(const Event& packet) const {
    const RouteLookup lookup = classify_node(packet);
    const std::uint32_t offset =
        (local_routes_.get_next_port(lookup.router, lookup.column) & lookup.transit_mask) |
        (TransmitterTable::kDownlinkOffset & lookup.target_mask);
    return offset == kNoPort ? nullptr : transmitters_.get_first(lookup.transmitter_node) + offset;
  }

  /// Starts loading what get_planned_transmitter will read.
  void prefetch_route(const Event& packet) const {
    if (!local_routes_.has_copy()) {
      if (model_.unconditional_forwarder == nullptr && packet.node < routes_.router_count)
        local_routes_.prefetch_shared_entry(packet.node, packet.column);
      transmitters_.prefetch_first(packet.node);
      return transmitters_.prefetch_first(packet.destination);
    }
    const RouteLookup lookup = classify_node(packet);
    local_routes_.prefetch_entry(lookup.router, lookup.column);
    transmitters_.prefetch_first(lookup.transmitter_node);
    transmitters_.prefetch_shared_downlink(packet.node & lookup.target_mask);
  }

  /// See LocalRoutes.
  void copy_routes_if_due(std::uint64_t lookup_count) {
    local_routes_.copy_rows_if_due(lookup_count);
  }

  /// Starts loading what select_next_hop will read if there is a forwarder.
  void prefetch_forwarder_input(const Event& packet) const;
  void prefetch_forwarder_input(NodeId router, std::uint32_t column) const;

  /// Like prefetch_route and get_planned_transmitter, but also valid before convergence. Only for
  /// schemes that decide nothing per packet. Null leaves the decision to select_next_hop.
  void prefetch_converging_route(const Event& packet) const;
  Transmitter* find_converging_transmitter(const Event& packet);

  /// The general case, for a packet that is not at its destination. May mark it as forwarded.
  NextHop select_next_hop(Event& packet);

  /// Saves the forwarding state of the routers among `nodes`.
  void save_snapshots(std::span<const NodeId> nodes, SnapshotWriter& writer) const;
  void restore_snapshot(NodeId router, ByteReader& payload);

 private:
  static std::uint32_t make_mask(bool condition) { return -static_cast<std::uint32_t>(condition); }

  struct RouteLookup {
    /// All ones at a router that is, or is not, the packet's target. Both are 0 at a terminal.
    std::uint32_t target_mask;
    std::uint32_t transit_mask;
    /// The entry of the route table: (0, 0), which stays in the cache, unless in transit.
    NodeId router;
    std::uint32_t column;
    /// The node under which the TransmitterTable keeps the transmitter.
    NodeId transmitter_node;
  };

  /// How a router that lacks an update of this epoch treats a packet.
  struct StaleRoute {
    /// The target in the previous epoch.
    NodeId target;
    bool uses_previous_routes;
  };

  RouteLookup classify_node(const Event& packet) const {
    const NodeId node = packet.node;
    const std::uint32_t column = packet.column;
    const std::uint32_t router_mask = make_mask(node < routes_.router_count);
    const std::uint32_t target_mask =
        make_mask(local_routes_.get_own_column(node & router_mask) == column) & router_mask;
    const std::uint32_t transit_mask = router_mask & ~target_mask;
    return {target_mask, transit_mask, node & transit_mask, column & transit_mask,
            (packet.destination & target_mask) | (node & ~target_mask)};
  }

  /// True at a router other than the packet's target.
  bool is_in_transit(const Event& packet) const {
    return packet.node < routes_.router_count &&
           local_routes_.get_own_column(packet.node) != packet.column;
  }
  bool has_route(NodeId router, NodeId target) const {
    return router == target || routes_.get_next_port(router, routes_.columns[target]) != kNoPort;
  }
  TimeNs draw_route_update_ns(NodeId router) const;
  std::optional<StaleRoute> find_stale_route(const Event& packet) const;
  NodeId get_standby_satellite(NodeId node) const;
  /// get_access_router, or a terminal's standby satellite while its primary link is in set-up.
  NodeId get_serving_router(NodeId node, TimeNs time_ns) const;
  NextHop follow_current_routes(Event& packet);
  NextHop follow_serving_links(Event& packet);
  NextHop follow_column(const Event& packet);
  /// A copy of `packet` with the column of `target`.
  Event redirect_packet(const Event& packet, NodeId target) const;
  NextHop follow_previous_routes(NodeId router, NodeId target);
  NextHop leave_old_target(Event& packet);
  Transmitter* call_forwarder(const Event& packet);
  std::span<std::byte> get_forwarding_state(NodeId router) const;

  const NetworkModel& model_;
  TransmitterTable& transmitters_;
  const EpochPlan* plan_ = nullptr;
  const EpochPlan* previous_plan_ = nullptr;
  RouteTable routes_;
  LocalRoutes local_routes_;
  TimeNs convergence_ns_ = 0;
  /// From this time on, no packet is routed onto a secondary link.
  TimeNs standby_end_ns_ = 0;
  /// By router of this worker. Valid before `convergence_ns_`.
  std::vector<TimeNs> route_update_times_ns_;

  std::size_t state_bytes_per_router_;
  /// The forwarding state by router. Only the pages of this worker's routers are touched.
  Arena state_arena_;
  std::span<std::byte> forwarding_states_;
  /// By column.
  std::vector<NodeId> targets_;
  std::vector<TimeNs> queue_delays_ns_;
};

}  // namespace orbitwarp
