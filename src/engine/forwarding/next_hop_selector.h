#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/core/event.h"
#include "engine/forwarding/local_routes.h"
#include "engine/forwarding/route_transitions.h"
#include "engine/link/transmitter_table.h"
#include "model/plan/routes/path_lookup.h"
#include "model/plan/routes/revised_routes.h"
#include "model/plan/routes/route_target.h"
#include "results/trace/records.h"

namespace orbitwarp {

/// A transmitter, or the reason why there is none.
struct NextHop {
  Transmitter* transmitter = nullptr;
  Outcome drop_reason = Outcome::kNoRoute;
  /// The packet's target if the agent of the router decides. `transmitter` is then the planned one.
  NodeId agent_target = kNoNode;
};

/// A next hop as far as the plan gives it. It needs no state of the node.
struct PlannedHop {
  /// A terminal's primary uplink is its port 0.
  PortIndex port = kNoPort;
  /// Without a port: the other end of a terminal's link, or kNoNode.
  NodeId receiver = kNoNode;
  Outcome drop_reason = Outcome::kNoRoute;
  /// The packet's target if the routing scheme decides. With a forwarder, `port` is not set.
  NodeId decision_target = kNoNode;
};

inline PacketPosition get_packet_position(const Event& packet, NodeId target) {
  return {packet.node, target, get_sending_endpoint(packet.get_flow(), packet.get_packet()),
          packet.hop_count};
}

/// Implements "Next hop" of docs/packet-rules.md for the nodes of one worker.
class NextHopSelector {
 public:
  NextHopSelector(const NetworkModel& model, TransmitterTable& transmitters);

  /// `previous_plan` is null unless the routes of a boundary are delayed. The plans must outlive
  /// the epoch. Without `predicts_hops`, predict_hop is not called.
  void begin_epoch(const EpochPlan& plan, const EpochPlan* previous_plan,
                   std::span<const NodeId> nodes, bool predicts_hops);

  /// True while select_next_hop is get_planned_transmitter, unless a forwarder decides.
  bool is_converged(TimeNs time_ns) const { return transitions_.is_converged(time_ns); }

  /// True while the routes of trace_routes are those of select_next_hop, unless a forwarder
  /// decides. A revision keeps each planned path that has no failed link, but a scheme may not.
  bool follows_source_routes(TimeNs time_ns) const {
    const bool has_scheme_hops =
        model_.forwarder != nullptr || model_.distributed_scheme != nullptr;
    return has_scheme_hops ? is_converged(time_ns) : time_ns >= transitions_.convergence_ns;
  }

  /// The revision of this epoch's routes that `router` has received by `time_ns`.
  std::uint32_t get_router_revision(NodeId router, TimeNs time_ns) const {
    if (time_ns < transitions_.first_revision_ns) return 0;
    return plan_->revisions.find_revision(time_ns - route_lags_[router].update_ns);
  }
  const RevisedRoutes& get_revised_routes() const { return revised_routes_; }

  /// The router at which the current routes to the destination of `packet` end, or kNoNode.
  NodeId get_target(const Event& packet) const {
    return get_access_router(*plan_, packet.get_destination());
  }

  void prefetch_target(const Event& packet) const {
    prefetch_access_router(*plan_, routes_.router_count, packet.get_destination());
    prefetch_weighted_path(*plan_, get_sending_endpoint(packet.get_flow(), packet.get_packet()));
  }

  /// True at a router other than `target`.
  bool is_in_transit(const Event& packet, NodeId target) const {
    return packet.node < routes_.router_count && packet.node != target;
  }

  /// The transmitter on the planned route to `target`, or null.
  Transmitter* get_planned_transmitter(const Event& packet, NodeId target) const {
    if (packet.node == target) return transmitters_.get_downlink(packet.get_destination());
    Transmitter* const first = transmitters_.get_first(packet.node);
    if (packet.node >= routes_.router_count)
      return has_route(get_access_router(*plan_, packet.node), target) ? first : nullptr;
    const PortIndex port =
        apply_weighted_path(*plan_, get_packet_position(packet, target),
                            local_routes_.get_next_port(packet.node, routes_.columns[target]));
    return port == kNoPort ? nullptr : first + port;
  }

  /// Starts loading the routes that select_next_hop will read.
  void prefetch_route(const Event& packet) const {
    if (!is_converged(packet.time_ns)) return prefetch_converging_route(packet);
    prefetch_planned_route(packet.node, get_target(packet));
  }

  /// See LocalRoutes.
  void copy_routes_if_due(std::uint64_t lookup_count) {
    local_routes_.copy_rows_if_due(lookup_count);
  }

  /// Starts loading what call_forwarder will read.
  void prefetch_forwarder_input(NodeId router, NodeId target) const;
  /// For a packet in transit. Returns null if the forwarder drops it.
  Transmitter* call_forwarder(const Event& packet, NodeId target);

  /// The result of select_next_hop unless is_converged, or null if that changes the packet. Only
  /// for schemes without a forwarder or agents.
  Transmitter* find_converging_transmitter(const Event& packet);

  /// The general case, for a packet that is not at its destination. May mark it as forwarded.
  NextHop select_next_hop(Event& packet);
  /// The same hop, at a router of any worker. The routing scheme must not decide for each packet.
  PlannedHop predict_hop(Event packet);

  /// Saves the forwarding state of the routers among `nodes`.
  void save_snapshots(std::span<const NodeId> nodes, SnapshotWriter& writer) const;
  void restore_snapshot(NodeId router, ByteReader& payload);

 private:
  /// How a router that lacks an update of this epoch treats a packet.
  struct StaleRoute {
    /// The target in the previous epoch.
    NodeId target;
    bool uses_previous_routes;
  };

  /// How long the routes of an epoch take to reach a router.
  struct RouteLags {
    TimeNs boundary_ns = 0;
    /// For each revision.
    TimeNs update_ns = 0;
  };

  bool has_route(NodeId router, NodeId target) const {
    return router == target ||
           (router != kNoNode && routes_.get_next_port(router, routes_.columns[target]) != kNoPort);
  }
  void prefetch_planned_route(NodeId node, NodeId target) const {
    if (node < routes_.router_count && target != kNoNode)
      local_routes_.prefetch_entry(node, routes_.columns[target]);
  }
  void prefetch_converging_route(const Event& packet) const;
  RouteLags draw_route_lags(NodeId router, Epoch epoch) const;
  std::optional<StaleRoute> find_stale_route(const Event& packet) const;
  NodeId get_standby_satellite(NodeId node) const;
  /// True if the node of `packet` knows that `node`, which may be itself, has moved to its backup.
  bool uses_backup(const Event& packet, NodeId node) const;
  /// get_access_router, a terminal's backup, or its standby satellite while its primary link is in
  /// set-up.
  NodeId get_serving_router(const Event& packet, NodeId node) const;
  /// May mark `packet` as forwarded.
  PlannedHop find_planned_hop(Event& packet);
  PlannedHop follow_current_routes(const Event& packet);
  PlannedHop follow_serving_links(const Event& packet);
  PlannedHop follow_route(const Event& packet, NodeId target);
  PlannedHop follow_previous_routes(const Event& packet, NodeId target);
  PlannedHop leave_old_target(Event& packet);
  /// Takes the queue delays from `queue_delays_ns_`.
  PortIndex choose_port(const Event& packet, NodeId target);
  std::span<std::byte> get_forwarding_state(NodeId router) const;

  const NetworkModel& model_;
  TransmitterTable& transmitters_;
  const EpochPlan* plan_ = nullptr;
  const EpochPlan* previous_plan_ = nullptr;
  RouteTable routes_;
  LocalRoutes local_routes_;
  RevisedRoutes revised_routes_;
  RevisedRoutes previous_routes_;
  RouteTransitions transitions_;
  /// By router that this worker routes for. Valid unless is_converged.
  std::vector<RouteLags> route_lags_;

  std::size_t state_bytes_per_router_;
  /// The forwarding state by router. Only the pages of this worker's routers are touched.
  Arena state_arena_;
  std::span<std::byte> forwarding_states_;
  std::vector<TimeNs> queue_delays_ns_;
};

}  // namespace orbitwarp
