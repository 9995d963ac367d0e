#pragma once

#include "engine/forwarding/bucket_router.h"
#include "engine/link/packet_queues.h"

namespace orbitwarp {

/// Executes the events of a partition in order, bucket by bucket.
class EventLoop {
 public:
  EventLoop(PartitionState& state, PacketQueues& queues, LinkPropagator& propagator,
            PacketExchange& exchange, PacketEndBuffer& packet_ends, EndpointDriver& driver)
      : router_(state),
        model_(state.model),
        state_(state),
        queues_(queues),
        propagator_(propagator),
        exchange_(exchange),
        packet_ends_(packet_ends),
        driver_(driver) {}

  /// Called when a distributed routing scheme starts.
  void set_agents(RouterAgents& agents) {
    agents_ = &agents;
    router_.set_agents(agents);
  }

  /// Follows begin_epoch of the members of PartitionState.
  void begin_epoch(std::span<const NodeId> nodes);
  void execute_until(TimeNs bound_ns);

 private:
  void schedule_failures(std::span<const NodeId> nodes);
  /// Executes the events of the open bucket that precede `bound_ns`.
  void execute_bucket(TimeNs bound_ns);
  /// `planned` is a result of BucketRouter.
  void execute_event(Event& event, Transmitter& planned);
  void dispatch_event(Event& event);
  void expire_transmitter_timer(const Event& timer);
  /// The rules of "At a node" in docs/packet-rules.md, for a packet with and without a planned hop.
  void forward_packet(Event& packet, Transmitter& planned);
  void process_packet(Event& packet);
  void route_responses();

  BucketRouter router_;
  const NetworkModel& model_;
  PartitionState& state_;
  PacketQueues& queues_;
  LinkPropagator& propagator_;
  PacketExchange& exchange_;
  PacketEndBuffer& packet_ends_;
  EndpointDriver& driver_;
  RouterAgents* agents_ = nullptr;
};

}  // namespace orbitwarp
