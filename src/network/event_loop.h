#pragma once

#include "network/link_propagator.h"
#include "network/packet_end_buffer.h"
#include "network/router_agents.h"

namespace orbitwarp {

/// Executes the events of a partition in order: the path of a packet through a node, up to the
/// queue of a transmitter.
class EventLoop {
 public:
  /// `agents` is null unless the routing scheme is distributed.
  EventLoop(PartitionState& state, PacketScheduler& scheduler, LinkPropagator& propagator,
            PacketEndBuffer& packet_ends, RouterAgents* agents)
      : model_(state.model),
        state_(state),
        scheduler_(scheduler),
        propagator_(propagator),
        packet_ends_(packet_ends),
        agents_(agents) {}

  /// Follows begin_epoch of the members of PartitionState.
  void begin_epoch(std::span<const NodeId> nodes);
  void execute_until(TimeNs bound_ns);

 private:
  void schedule_failures(std::span<const NodeId> nodes);
  /// The stages are those of CalendarQueue::execute_until.
  void run_pipeline(TimeNs bound_ns, auto preload, auto resolve, auto execute);
  void run_event_loop(TimeNs bound_ns);
  /// For the time in which routers may lack the updates of this epoch.
  void run_converging_loop(TimeNs bound_ns);
  /// For a forwarder that decides only at a planned port that is busy.
  void run_busy_port_loop(TimeNs bound_ns);
  /// For agents that decide for every packet.
  void run_agent_loop(TimeNs bound_ns);
  bool is_sender_failed(const Event& packet, const Transmitter& transmitter) const;
  void preload_event(const Event& event) const;
  /// Returns the transmitter on the planned route of a packet, or null for any other event.
  Transmitter* resolve_event(const Event& event);

  // Each function that takes a mutable event schedules or releases it.
  void execute_event(Event& event, Transmitter* planned);
  void dispatch_event(Event& event, Transmitter* planned);
  void redirect_packet(Event& packet, Transmitter& planned);
  /// The packet keeps its source route only if it takes the transmitter `planned`.
  void process_packet(Event& packet, const Transmitter* planned = nullptr);
  void deliver_packet(Event& packet);
  void route_responses(std::span<const Event> responses);
  void offer_packet(Event& packet, Transmitter& transmitter);
  void enqueue_packet(Event& packet, Transmitter& transmitter);
  void send_unless_failed(Event& packet, Transmitter& transmitter, TimeNs send_ns);

  const NetworkModel& model_;
  PartitionState& state_;
  PacketScheduler& scheduler_;
  LinkPropagator& propagator_;
  PacketEndBuffer& packet_ends_;
  RouterAgents* agents_;
  /// From this time on, only the failure of its node precedes the planned route of a packet.
  TimeNs planned_route_start_ns_ = 0;
  /// From this time on, such a packet also needs nothing but enqueue_packet.
  TimeNs fast_path_start_ns_ = 0;
  /// Replaces `planned_route_start_ns_` if there are agents.
  TimeNs redirection_start_ns_ = kInfiniteTime;
  TimeNs converging_loop_end_ns_ = 0;
  std::uint64_t route_lookup_count_ = 0;
};

}  // namespace orbitwarp
