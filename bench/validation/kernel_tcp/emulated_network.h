#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <vector>

#include "model/plan/planner.h"
#include "model/scenario/link_traces.h"

namespace orbitwarp {

/// Carries opaque packets over a scenario's links, queues and routes, cheaply enough for real time.
/// It follows docs/packet-rules.md without failures, route update delays and handover options. Of
/// docs/access-link.md, it has only the traces, whose queues it does not carry over a handover.
class EmulatedNetwork {
 public:
  /// `direction` is that of the endpoint that receives `content`.
  using Deliver =
      std::function<void(TimeNs now_ns, FlowId flow, unsigned direction, ByteView content)>;

  /// Marks a packet that waits longer than `threshold_ns` in a queue.
  struct EcnMarker {
    TimeNs threshold_ns = kInfiniteTime;
    /// Returns false, and changes nothing, unless the packet is ECN-capable.
    bool (*mark_packet)(Bytes& content) = nullptr;
  };
  struct QueueTotals {
    std::uint64_t packet_count = 0;
    std::uint64_t mark_count = 0;
    TimeNs wait_ns = 0;
  };

  /// The scenario must outlive the network.
  EmulatedNetwork(const Scenario& scenario, EcnMarker marker, Deliver deliver);

  /// The totals of the packets from the flows' sources, on the links without a trace.
  const QueueTotals& get_queue_totals() const { return queue_totals_; }

  /// Requires that no event after `now_ns` has run. The packet enters at `send_ns`.
  void send_packet(TimeNs now_ns, TimeNs send_ns, FlowId flow, unsigned direction,
                   std::uint16_t size_bytes, ByteView content);
  /// Delivers empty content to the endpoint at `time_ns`, after the packets of its flow.
  void schedule_timer(TimeNs time_ns, FlowId flow, unsigned direction);
  /// The time of the next event, or kInfiniteTime.
  TimeNs get_next_time_ns() const { return events_.empty() ? kInfiniteTime : events_[0].time_ns; }
  /// Runs the events up to and including `time_ns`, which must be before the scenario's end.
  void run_through(TimeNs time_ns);

 private:
  struct Packet {
    FlowId flow = 0;
    PacketId id = 0;
    NodeId node = 0;
    /// Set while the packet is queued across an epoch boundary.
    NodeId next_hop = kNoNode;
    std::uint16_t size_bytes = 0;
    std::uint8_t hop_count = 0;
    Bytes content;
  };

  struct Event {
    TimeNs time_ns = 0;
    std::unique_ptr<Packet> packet;
    /// Held packets precede the other events of their time, in the order in which they were held.
    std::uint64_t hold_ordinal = UINT64_MAX;
  };

  static bool is_after(const Event& left, const Event& right);

  bool is_terminal(NodeId node) const { return node >= scenario_.get_router_count(); }
  NodeId get_target(NodeId site) const;
  const LinkParameters& get_parameters(LinkIndex link, NodeId sender) const;
  std::size_t get_direction_index(LinkIndex link, NodeId sender) const;
  NodeId get_receiver(LinkIndex link, NodeId sender) const;
  /// kNoLink if there is none.
  LinkIndex find_link(NodeId from, NodeId to) const;
  /// kNoLink if there is no route.
  LinkIndex choose_link(const Event& event);

  void start_next_epoch();
  void schedule_event(Event event);
  void route_packet(Event event);
  void enqueue_packet(Event event, LinkIndex link);
  /// Returns `send_ns`, or nothing if the queue is full.
  std::optional<TimeNs> reserve_transmitter(const Event& event, LinkIndex link);
  void transmit_packet(Event event, LinkIndex link);

  const Scenario& scenario_;
  EcnMarker marker_;
  Deliver deliver_;
  QueueTotals queue_totals_;
  Ephemeris ephemeris_;
  Planner planner_;
  Arena arena_{std::size_t{8} << 30};
  EpochPlan plan_;
  /// Planned by another thread, so that a boundary does not stall the packets.
  std::future<EpochPlan> next_plan_;

  /// A heap with the earliest event first.
  std::vector<Event> events_;
  std::uint64_t held_packet_count_ = 0;
  /// By `2 * flow + direction`.
  std::vector<PacketId> packet_counts_;
  /// By link direction.
  std::vector<TimeNs> busy_until_ns_;
  std::vector<LinkCounters> counters_;
  /// By satellite, for the transmitter that its terminals share.
  std::vector<TimeNs> downlink_busy_until_ns_;
  /// By sender and receiver: RateTrace::get_work when the last queued bit leaves.
  std::map<std::pair<NodeId, NodeId>, RateTrace::Work> busy_works_;
  std::vector<std::byte> forwarder_states_;
  std::vector<TimeNs> queue_delays_ns_;
};

}  // namespace orbitwarp
