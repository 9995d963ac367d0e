#pragma once

#include "engine/host/endpoint_driver.h"
#include "engine/link/link_propagator.h"

namespace orbitwarp {

/// Rules 5 to 7 of "At a node" in docs/packet-rules.md, for all kinds of packets.
class PacketQueues {
 public:
  PacketQueues(PartitionState& state, PacketScheduler& scheduler, LinkPropagator& propagator,
               EndpointDriver& driver)
      : state_(state), scheduler_(scheduler), propagator_(propagator), driver_(driver) {}

  /// Offers a packet at its time, which is that of the clock.
  void offer_packet(Event& packet, Transmitter& transmitter);

  /// `transmitters` is that of BucketRouter.
  void begin_bucket(Transmitter* const* transmitters, std::uint32_t stop_flags) {
    transmitters_ = transmitters;
    stop_flags_ = stop_flags;
    batch_end_ = 0;
  }

  /// Offers the sorted events before `limit_ns`, of which there must be one, to their transmitters,
  /// executes the calls among them, and advances the clock. It stops after a call with responses.
  /// Returns true if it stopped at an event that needs more than the queue rule: for one of the
  /// `stop_flags`, or for a decision of the routing scheme.
  bool enqueue_sorted_packets(TimeNs limit_ns) {
    const SortedEvents& sorted = state_.queue.get_sorted_events();
    if (sorted.is_call_next()) return fill_batches(limit_ns);
    const Transmitter& first = *transmitters_[sorted.position];
    return first.has_flag(stop_flags_) ||
           (state_.model.has_packet_decisions &&
            state_.transmitters.needs_decision(first, sorted.get_next_event().time_ns)) ||
           fill_batches(limit_ns);
  }

 private:
  /// Accepts the hops of the sorted batch from `hop` on, and returns the first one that it does
  /// not. It executes the calls between them, whose late events and responses lower `limit_ns`.
  std::size_t accept_hops(std::size_t batch_start, std::size_t hop, std::size_t end_hop,
                          TimeNs& limit_ns);
  template <bool kHasBypassLimits, bool kHasCellRates>
  std::size_t accept_hops(std::size_t batch_start, std::size_t hop, std::size_t end_hop,
                          TimeNs& limit_ns);
  std::size_t accept_cell_hops(std::size_t batch_start, std::size_t hop, std::size_t end_hop,
                               TimeNs& limit_ns);
  std::size_t accept_plain_hops(std::size_t batch_start, std::size_t hop, std::size_t end_hop,
                                TimeNs& limit_ns);
  bool fill_batches(TimeNs limit_ns);
  /// Returns false, having dropped the packet, if the queue is full.
  bool admit_packet(const Event& packet, Transmitter& transmitter, TimeNs wait_ns);
  void hold_packet(Event& packet, const LinkClass& link_class);

  PartitionState& state_;
  PacketScheduler& scheduler_;
  LinkPropagator& propagator_;
  EndpointDriver& driver_;
  Transmitter* const* transmitters_ = nullptr;
  std::uint32_t stop_flags_ = 0;
  /// The position after the last event in the sorted batch.
  std::size_t batch_end_ = 0;
  /// Orders the held control packets of a router. It reaches no snapshot and no other partition.
  PacketId held_packet_count_ = 0;
};

}  // namespace orbitwarp
