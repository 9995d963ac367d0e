#pragma once

#include <map>

#include "engine/host/endpoint_driver.h"
#include "engine/link/access_queues.h"
#include "engine/link/setup_backlogs.h"

namespace orbitwarp {

/// Rules 5 to 7 of "At a node" in docs/packet-rules.md, for all kinds of packets.
class PacketQueues {
 public:
  PacketQueues(PartitionState& state, PacketScheduler& scheduler, LinkPropagator& propagator,
               EndpointDriver& driver)
      : state_(state), scheduler_(scheduler), propagator_(propagator), driver_(driver) {}

  /// Follows AccessLinks::begin_epoch.
  void begin_epoch() {
    setup_backlogs_.begin_epoch();
    access_queues_.begin_epoch();
    restored_indices_.clear();
  }

  /// Offers a packet at its time, which is that of the clock.
  void offer_packet(Event& packet, Transmitter& transmitter);

  /// The packets of flows that `node` held until `time_ns`, in the order in which they came.
  std::vector<Event> take_held_packets(NodeId node, TimeNs time_ns) {
    return std::move(held_packets_.extract({time_ns, node}).mapped());
  }

  /// Passes the held packets of flows to PacketScheduler::defer_packet.
  void suspend_held_packets();
  /// Takes a packet in the phase kHeld, whose record may precede those of earlier packets.
  void restore_held_packet(const Event& packet, const Transmission& transmission);
  SetupBacklogs& get_setup_backlogs() { return setup_backlogs_; }
  AccessQueues& get_access_queues() { return access_queues_; }

  /// `transmitters` is that of BucketRouter.
  void begin_bucket(Transmitter* const* transmitters, std::uint32_t stop_flags) {
    transmitters_ = transmitters;
    stop_flags_ = stop_flags;
    batch_end_ = 0;
  }

  /// Offers the sorted events before `limit_ns`, of which there must be one, to their transmitters,
  /// executes the calls among them, and advances the clock. It stops after a call with responses.
  /// Returns true if it stopped at an event that needs more than the queue rule: for one of the
  /// `stop_flags`, for a decision of the routing scheme, or for a wait above
  /// `safe_wait_ns`.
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
  /// not. It also executes the calls between them, whose late events and responses lower
  /// `limit_ns`.
  template <bool kHasBypassLimits, bool kHasAccessRules>
  std::size_t execute_batch(std::size_t batch_start, std::size_t hop, std::size_t end_hop,
                            TimeNs& limit_ns);
  std::size_t execute_hops_and_calls(std::size_t batch_start, std::size_t hop, std::size_t end_hop,
                                     TimeNs& limit_ns);
  /// Passes a hop of the sorted batch to AccessQueues, whose timers and arrivals lower `limit_ns`.
  void offer_sorted_hop(std::size_t hop, TimeNs& limit_ns);
  bool fill_batches(TimeNs limit_ns);
  /// Returns false, having dropped the packet, if the queue is full.
  bool admit_packet(const Event& packet, Transmitter& transmitter, TimeNs wait_ns);
  void hold_packet(Event& packet, const Transmitter& transmitter, TimeNs setup_end_ns);
  /// The list to which a held packet of a flow belongs.
  std::vector<Event>& open_held_list(const Event& packet);
  void drop_at_full_queue(const Event& packet, const Transmitter& transmitter);

  PartitionState& state_;
  PacketScheduler& scheduler_;
  LinkPropagator& propagator_;
  EndpointDriver& driver_;
  AccessQueues access_queues_{state_, scheduler_, propagator_,
                              std::bind_front(&PacketQueues::drop_at_full_queue, this)};
  SetupBacklogs setup_backlogs_{state_.model.scenario, state_.transmitters};
  /// By the end of the set-up and the node. Each entry has a NodeTimer::kTransmitterChange.
  std::map<std::pair<TimeNs, NodeId>, std::vector<Event>> held_packets_;
  /// With the same keys: the stored indices of the packets that restore_held_packet has added.
  std::map<std::pair<TimeNs, NodeId>, std::vector<TimeNs>> restored_indices_;
  Transmitter* const* transmitters_ = nullptr;
  std::uint32_t stop_flags_ = 0;
  /// The position after the last event in the sorted batch.
  std::size_t batch_end_ = 0;
  /// Its hops with one of `stop_flags_`.
  HopMask stopped_hops_ = 0;
  /// Its hops that AccessQueues has taken.
  HopMask taken_hops_ = 0;
  /// Orders the held control packets of a router. No result depends on its value.
  PacketId held_packet_count_ = 0;
};

}  // namespace orbitwarp
