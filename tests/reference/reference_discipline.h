// The order and the drops of one queue, as docs/queue-disciplines.md defines them. Unlike the
// engine, it keeps every flow queue forever, and CoDel pulls its packets as in RFC 8289.
#pragma once

#include <deque>
#include <list>

#include "reference_network.h"

namespace orbitwarp::reference {

struct WaitingPacket {
  Packet packet;
  NodeId to;
  TimeNs enqueue_ns;
};

class Discipline {
 public:
  using Visit = std::function<void(const WaitingPacket&)>;
  /// Returns false if the packet is not ECN-capable.
  using Mark = std::function<bool(const Packet&)>;

  Discipline(const Scenario& scenario, const QueueSettings& settings)
      : scenario_(scenario), settings_(settings) {}

  std::int64_t count_bytes() const;
  /// Null if the queue is empty.
  const WaitingPacket* find_any_packet() const;
  void enqueue_packet(const WaitingPacket& waiting, std::int64_t limit_bytes, const Visit& drop);
  /// The queue must not be empty.
  WaitingPacket dequeue_packet(TimeNs now_ns, const Visit& drop, const Mark& mark);
  /// A packet has found the queue empty and the link ready.
  void end_busy_period();
  /// Removes and returns the selected packets, in the order of their FIFOs' service.
  std::vector<WaitingPacket> remove_packets(
      const std::function<bool(const WaitingPacket&)>& select);

 private:
  struct Fifo {
    std::deque<WaitingPacket> packets;
    std::int64_t size_bytes = 0;
    std::int64_t credits = 0;
    std::optional<TimeNs> above_target_since_ns;
    bool is_dropping = false;
    TimeNs next_drop_ns = 0;
    std::int64_t count = 0;
    std::int64_t last_count = 0;

    WaitingPacket pop_packet();
    void leave_dropping_state();
  };

  struct Candidate {
    WaitingPacket waiting;
    bool may_drop;
  };

  std::vector<Fifo*> list_fifos();
  Candidate pop_candidate(Fifo& fifo, TimeNs now_ns) const;
  TimeNs apply_control_law(const Fifo& fifo, TimeNs time_ns) const;
  WaitingPacket dequeue_by_codel(Fifo& fifo, TimeNs now_ns, const Visit& drop, const Mark& mark);

  const Scenario& scenario_;
  QueueSettings settings_;
  /// By flow queue, or by the negative priority.
  std::map<std::int64_t, Fifo> fifos_;
  std::list<Fifo*> new_flows_;
  std::list<Fifo*> old_flows_;
};

}  // namespace orbitwarp::reference
