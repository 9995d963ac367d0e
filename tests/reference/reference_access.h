// The packets on the links of terminals, as docs/access-link.md defines them: the ones that wait
// for a grant, and the ones that a boundary takes back.
#pragma once

#include <deque>

#include "reference_queues.h"

namespace orbitwarp::reference {

class AccessQueues {
 public:
  /// The steps of the simulator that follow those of this class.
  struct Steps {
    std::function<void(TimeNs, NodeId, EventRank, PacketId, std::function<void()>)> schedule_event;
    std::function<void(const Packet&)> route_packet;
    std::function<void(const Packet&, NodeId to, TimeNs enqueue_ns)> send_packet;
    std::function<void(const Packet&, Outcome)> end_packet;
    /// Sets CE. Returns false if the packet is not ECN-capable.
    std::function<bool(const Packet&)> mark_packet;
  };

  AccessQueues(const Scenario& scenario, Network& network, const TimeNs& now_ns, Steps steps)
      : scenario_(scenario), network_(network), now_ns_(now_ns), steps_(std::move(steps)) {}

  /// Follows Network::start_next_epoch.
  void start_epoch();
  /// Returns false if the packet is lost during a set-up, or finds its buffer full.
  bool admit_held_packet(const Packet& packet, NodeId to);
  /// Takes a packet for any link that is not in set-up.
  void offer_packet(const Packet& packet, NodeId to);

 private:
  using LinkId = std::pair<NodeId, NodeId>;

  /// Returns true if the packet's node fails in this epoch, after `after_ns` and by `send_ns`.
  bool drop_at_failure(const Packet& packet, TimeNs after_ns, TimeNs send_ns);
  void queue_packet(const WaitingPacket& waiting, TimeNs send_ns);
  /// Makes the requests of the current frame, and retries while packets wait.
  void request_grants(LinkId link);
  void schedule_request(LinkId link, TimeNs time_ns);

  const Scenario& scenario_;
  Network& network_;
  const TimeNs& now_ns_;
  Steps steps_;
  std::map<LinkId, std::deque<WaitingPacket>> stored_packets_;
  /// Those with a `send_ns`: by that time, their flow and id, and `enqueue_ns`.
  std::map<LinkId, std::map<std::tuple<TimeNs, FlowId, PacketId, TimeNs>, Packet>> queued_packets_;
  std::map<LinkId, std::int64_t> held_bytes_;
  DisciplinedQueues disciplined_queues_{
      scenario_,
      network_,
      now_ns_,
      {steps_.schedule_event, std::bind_front(&AccessQueues::queue_packet, this), steps_.end_packet,
       steps_.mark_packet}};
};

}  // namespace orbitwarp::reference
