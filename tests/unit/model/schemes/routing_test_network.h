#pragma once

#include <map>

#include "model/plan/routes/route_planner.h"

namespace orbitwarp {

/// By (node_a, node_b), with node_a < node_b.
using LinkDelays = std::map<std::pair<NodeId, NodeId>, TimeNs>;

/// Runs a RoutePlanner on listed links instead of orbits. Terminal `i` is served by satellite `i`
/// (previously by satellite 0), and every site receives a flow, so every router is a target.
class RoutingTestNetwork {
 public:
  RoutingTestNetwork(const std::string& scheme, NodeId satellite_count, NodeId gateway_count = 0);

  void set_option(const std::string& name, const OptionValue& value);

  void plan_next_epoch(LinkDelays delays);
  /// Sets a counter of the last planned epoch.
  void set_sent_bytes(NodeId from, NodeId to, std::uint64_t bytes);
  /// Sets the demand of the last planned epoch.
  void set_created_bytes(FlowId flow, unsigned direction, std::uint64_t bytes) {
    created_bytes_by_epoch_.back().at(2 * flow + direction) = bytes;
  }
  /// Replaces the planner with a new one that has its saved state.
  void restart_planner();

  /// Returns kNoNode if there is none.
  NodeId get_next_hop(NodeId router, NodeId target) const;
  /// The neighbor that the Forwarder picks. Queue delays are by port, and zero if omitted.
  NodeId forward_packet(ForwardingRequest request, std::vector<TimeNs> queue_delays_ns = {});
  /// The routers that the packets from the source of `flow` visit, after the first.
  std::vector<NodeId> list_hops(FlowId flow) const;
  const EpochPlan& get_plan() const { return plan_; }

  /// May be changed before the first epoch.
  Scenario scenario;
  unsigned thread_count = 1;

 private:
  LinkIndex find_link(NodeId node_a, NodeId node_b) const;
  void set_links(const LinkDelays& delays);
  NodeId get_neighbor(NodeId router, PortIndex port) const;

  std::unique_ptr<Ephemeris> ephemeris_;
  std::unique_ptr<RoutePlanner> planner_;
  Arena arena_{1 << 26};
  EpochPlan plan_;
  std::vector<std::vector<LinkCounters>> counters_by_epoch_;
  std::vector<std::vector<std::uint64_t>> created_bytes_by_epoch_;
  std::map<NodeId, std::vector<std::byte>> node_states_;
};

}  // namespace orbitwarp
