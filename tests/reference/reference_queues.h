// The links with a queue discipline. Each stored packet leaves in an event of its own time.
#pragma once

#include <set>

#include "reference_agents.h"
#include "reference_discipline.h"

namespace orbitwarp::reference {

class DisciplinedQueues {
 public:
  /// The steps of the simulator that follow those of this class.
  struct Steps {
    std::function<void(TimeNs, NodeId, EventRank, PacketId, std::function<void()>)> schedule_event;
    std::function<void(const WaitingPacket&, TimeNs send_ns)> queue_packet;
    std::function<void(const Packet&, Outcome)> end_packet;
    Discipline::Mark mark_packet;
  };

  DisciplinedQueues(const Scenario& scenario, Network& network, const TimeNs& now_ns, Steps steps);

  /// Follows Network::start_next_epoch. Returns the packets that the boundary takes out of their
  /// queues.
  std::vector<WaitingPacket> start_epoch();
  void offer_packet(const Packet& packet, NodeId to);

 private:
  using QueueId = Network::QueueId;

  /// Returns true if a packet that is offered now skips the discipline.
  bool prepare_offer(NodeId from, NodeId to);
  /// Sends the packets that are due now, and schedules the next call.
  void serve_queue(QueueId id);
  void schedule_service(QueueId id, TimeNs time_ns);
  void transmit_packet(const WaitingPacket& waiting);

  const Scenario& scenario_;
  Network& network_;
  const TimeNs& now_ns_;
  Steps steps_;
  std::map<QueueId, Discipline> queues_;
  std::set<std::pair<QueueId, TimeNs>> pending_services_;
};

}  // namespace orbitwarp::reference
