#pragma once

#include <map>
#include <span>
#include <vector>

#include "engine/forwarding/agent_context.h"
#include "orbitwarp/topology.h"

namespace orbitwarp {

/// Runs the agents of a DistributedScheme in the routers of one partition, by "Router agents" of
/// docs/packet-rules.md.
class RouterAgents {
 public:
  RouterAgents(PartitionState& state, PacketQueues& queues)
      : state_(state),
        router_count_(state.model.scenario.get_router_count()),
        control_packets_(state, queues) {}

  /// Follows begin_epoch of the members of PartitionState.
  void begin_epoch(const EpochPlan& plan, std::span<const NodeId> nodes);
  void restore_snapshot(NodeId router, ByteReader& payload);
  /// True from begin_epoch to resume_agents.
  bool is_suspended() const { return is_suspended_; }
  /// Follows the last snapshot, and precedes the first event of the epoch.
  void resume_agents();
  void save_snapshots(SnapshotWriter& writer, TimeNs time_ns);

  /// Takes a control packet or a NodeTimer::kAgentWakeup.
  void execute_event(Event& event);

  /// Asks the agent of a packet in transit, whose next hop in the plan is `planned` or null.
  /// Returns null if the agent drops the packet.
  Transmitter* choose_transmitter(Event& packet, const Transmitter* planned, NodeId target);

  // These two start loading, in this order, what choose_transmitter will read.
  void prefetch_addresses(NodeId router) const { prefetch(addresses_.data() + router); }
  void prefetch_router(NodeId router) const {
    const RouterAddresses& addresses = addresses_[router];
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
  /// Applies the failures as of the context's time. `begins_epoch` is true at the start of an
  /// epoch.
  void update_status(AgentHost& host, bool begins_epoch);
  /// Saves or restores what only a snapshot within an epoch holds.
  void archive_epoch_state(AgentHost& host, StateArchive& archive, bool is_restored);
  /// A port is down before this time, which is 0 unless its link is a GatewayBackup.
  TimeNs get_appearance_ns(const AgentHost& host, const RouterPort& port) const;
  /// Schedules update_status for when the router next fails or recovers, or learns that of a link.
  void schedule_status_update(const AgentHost& host);
  void report_link_changes(AgentHost& host);

  PartitionState& state_;
  NodeId router_count_;
  ControlPackets control_packets_;
  AgentContext context_{state_.model, state_.transmitters, state_.next_hops, control_packets_};
  bool is_suspended_ = false;
  LargeVector<AgentHost> hosts_;
  /// By router. Only the entries of this partition's routers are used.
  LargeVector<RouterAddresses> addresses_ = LargeVector<RouterAddresses>(router_count_);
  LargeVector<RouterPort> ports_;
  /// By router, from save_snapshots to resume_agents. Empty without
  /// PartitionOptions::retains_agents.
  std::map<NodeId, std::unique_ptr<RouterAgent>> retained_agents_;
};

}  // namespace orbitwarp
