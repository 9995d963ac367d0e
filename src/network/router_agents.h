#pragma once

#include <span>
#include <vector>

#include "network/agent_context.h"
#include "orbitwarp/topology.h"

namespace orbitwarp {

/// Runs the agents of a DistributedScheme in the routers of one partition, by "Router agents" of
/// docs/packet-rules.md.
class RouterAgents {
 public:
  RouterAgents(PartitionState& state, LinkPropagator& propagator)
      : state_(state),
        router_count_(state.model.scenario.get_router_count()),
        control_packets_(state, propagator) {}

  /// Follows begin_epoch of the members of PartitionState.
  void begin_epoch(const EpochPlan& plan, std::span<const NodeId> nodes);
  /// Takes a record of kind kRouterAgent or kControlPacket.
  void restore_snapshot(const SnapshotRecord& record);
  /// True from begin_epoch to resume_agents.
  bool is_suspended() const { return is_suspended_; }
  /// Follows the last snapshot, and precedes the first event of the epoch.
  void resume_agents();
  void save_snapshots(SnapshotWriter& writer);

  /// Takes an event of kind kControlOffer, kControlArrival or kAgentWakeup.
  void execute_event(Event& event);

  /// NextHopSelector::select_next_hop, followed by the choice of the router's agent.
  NextHop select_next_hop(Event& packet);

  /// The same in an epoch without failures, for a packet whose next hop in the current plan is
  /// `planned`. Returns null if the agent drops the packet.
  Transmitter* redirect_packet(Event& packet, Transmitter& planned) {
    const bool is_idle = planned.busy_until_ns <= packet.time_ns;
    if (is_idle && !planned.needs_agent && !packet.has_routing_header) return &planned;
    if (std::max<NodeId>(packet.node, planned.receiver) >= router_count_) return &planned;
    return choose_transmitter(packet, &planned, state_.next_hops.get_target(packet.column));
  }

  /// False if the epoch started with every bypass limit at kNoBypass.
  bool has_bypass() const { return has_bypass_; }

  // The two stages of loading what the agent of `node` needs. Router 0 stands in for the terminals.
  void prefetch_addresses(NodeId node) const {
    prefetch(&addresses_[node * (node < router_count_)]);
  }
  void prefetch_router(NodeId node) const {
    const RouterAddresses& addresses = addresses_[node * (node < router_count_)];
    if (addresses.agent == nullptr) return;
    prefetch(addresses.host);
    prefetch(addresses.agent);
    prefetch(addresses.ports);
    prefetch(addresses.ports + kMaxLasersPerSatellite / 2);
    prefetch(addresses.ports + kMaxLasersPerSatellite - 1);
    for (std::size_t port = 0; port < kMaxLasersPerSatellite; ++port)
      prefetch(addresses.transmitters + port);
  }

 private:
  /// What choose_transmitter reads of a router.
  struct RouterAddresses {
    AgentHost* host = nullptr;
    const RouterAgent* agent = nullptr;
    const RouterPort* ports = nullptr;
    const Transmitter* transmitters = nullptr;
  };

  AgentHost& get_host(NodeId router) { return *addresses_[router].host; }

  /// Runs `call_agent` with the context at `host`, and then schedules the host's next wakeup.
  void run_callbacks(AgentHost& host, TimeNs now_ns, auto call_agent);
  void schedule_wakeup(AgentHost& host);
  void update_status_if_due(AgentHost& host, TimeNs now_ns);
  /// Applies the failures as of the context's time. `is_resumed` is true at the start of an epoch.
  void update_status(AgentHost& host, bool is_resumed);
  void report_link_changes(AgentHost& host);

  Transmitter* choose_transmitter(Event& packet, Transmitter* planned, NodeId target);
  PacketHeader read_header(const Event& packet);
  void write_header(Event& packet, const PacketHeader& header);

  PartitionState& state_;
  NodeId router_count_;
  ControlPackets control_packets_;
  AgentContext context_{state_.model, control_packets_};
  bool is_suspended_ = false;
  bool has_bypass_ = false;
  LargeVector<AgentHost> hosts_;
  /// By router. Only the entries of this partition's routers are used.
  LargeVector<RouterAddresses> addresses_ = LargeVector<RouterAddresses>(router_count_);
  LargeVector<RouterPort> ports_;
};

}  // namespace orbitwarp
