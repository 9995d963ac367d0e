#include "reference_discipline.h"

#include <cmath>

#include "base/random.h"

namespace orbitwarp::reference {

WaitingPacket Discipline::Fifo::pop_packet() {
  const WaitingPacket waiting = packets.at(0);
  packets.pop_front();
  size_bytes -= waiting.packet.size_bytes;
  return waiting;
}

void Discipline::Fifo::leave_dropping_state() {
  above_target_since_ns.reset();
  is_dropping = false;
}

std::int64_t Discipline::count_bytes() const {
  std::int64_t size_bytes = 0;
  for (const auto& [key, fifo] : fifos_) size_bytes += fifo.size_bytes;
  return size_bytes;
}

const WaitingPacket* Discipline::find_any_packet() const {
  for (const auto& [key, fifo] : fifos_) {
    if (!fifo.packets.empty()) return &fifo.packets.front();
  }
  return nullptr;
}

std::vector<Discipline::Fifo*> Discipline::list_fifos() {
  std::vector<Fifo*> fifos(new_flows_.begin(), new_flows_.end());
  fifos.insert(fifos.end(), old_flows_.begin(), old_flows_.end());
  if (settings_.discipline == QueueDiscipline::kFqCodel) return fifos;
  for (auto& [key, fifo] : fifos_) fifos.push_back(&fifo);
  return fifos;
}

void Discipline::enqueue_packet(const WaitingPacket& waiting, std::int64_t limit_bytes,
                                const Visit& drop) {
  const Packet& packet = waiting.packet;
  const auto append_to = [&](std::int64_t key) -> Fifo& {
    fifos_[key].packets.push_back(waiting);
    fifos_[key].size_bytes += packet.size_bytes;
    return fifos_[key];
  };
  if (settings_.discipline == QueueDiscipline::kDropFront) {
    for (Fifo& fifo = append_to(0); fifo.size_bytes > limit_bytes;) drop(fifo.pop_packet());
    return;
  }
  if (settings_.discipline != QueueDiscipline::kFqCodel) {
    const int priority = scenario_.traffic[scenario_.flows[packet.flow].table].priority;
    const int key = settings_.discipline == QueueDiscipline::kPriority ? -priority : 0;
    if (fifos_[key].size_bytes + packet.size_bytes > limit_bytes) return drop(waiting);
    append_to(key);
    return;
  }

  const auto bits =
      draw_random_bits(scenario_.seed, RandomPurpose::kFlowQueue, packet.flow, packet.packet % 2);
  Fifo& fifo = append_to(to_bounded_integer(bits[0], settings_.flow_queue_count));
  if (std::ranges::count(list_fifos(), &fifo) == 0) {
    fifo.credits = settings_.quantum_bytes;
    new_flows_.push_back(&fifo);
  }
  while (count_bytes() > limit_bytes) {
    Fifo& longest = std::ranges::max_element(fifos_, {}, [](const auto& entry) {
                      return entry.second.size_bytes;
                    })->second;
    const std::int64_t old_bytes = longest.size_bytes;
    for (int count = 0; count < 64 && 2 * longest.size_bytes > old_bytes; ++count)
      drop(longest.pop_packet());
  }
}

Discipline::Candidate Discipline::pop_candidate(Fifo& fifo, TimeNs now_ns) const {
  const WaitingPacket waiting = fifo.pop_packet();
  const int mtu_bytes = std::max<int>(1500, waiting.packet.size_bytes);
  if (now_ns - waiting.enqueue_ns < settings_.target_ns || fifo.size_bytes <= mtu_bytes) {
    fifo.above_target_since_ns.reset();
    return {waiting, false};
  }
  const TimeNs since_ns = fifo.above_target_since_ns.value_or(now_ns);
  fifo.above_target_since_ns = since_ns;
  return {waiting, now_ns - since_ns >= settings_.interval_ns};
}

TimeNs Discipline::apply_control_law(const Fifo& fifo, TimeNs time_ns) const {
  return time_ns + static_cast<TimeNs>(settings_.interval_ns / std::sqrt(fifo.count));
}

WaitingPacket Discipline::dequeue_by_codel(Fifo& fifo, TimeNs now_ns, const Visit& drop,
                                           const Mark& mark) {
  Candidate candidate = pop_candidate(fifo, now_ns);
  // Returns true if it has marked the candidate, and otherwise replaces it.
  const auto signal_congestion = [&] {
    if (settings_.marks_ecn && mark(candidate.waiting.packet)) return true;
    drop(candidate.waiting);
    candidate = pop_candidate(fifo, now_ns);
    return false;
  };
  if (!candidate.may_drop) {
    fifo.is_dropping = false;
  } else if (!fifo.is_dropping) {
    signal_congestion();
    fifo.is_dropping = true;
    const std::int64_t added_count = fifo.count - fifo.last_count;
    const bool is_recent = now_ns - fifo.next_drop_ns < 16 * settings_.interval_ns;
    fifo.last_count = fifo.count = added_count > 1 && is_recent ? added_count : 1;
    fifo.next_drop_ns = apply_control_law(fifo, now_ns);
  } else {
    for (bool is_marked = false; fifo.is_dropping && !is_marked && now_ns >= fifo.next_drop_ns;) {
      is_marked = signal_congestion();
      ++fifo.count;
      fifo.is_dropping = candidate.may_drop;
      if (fifo.is_dropping) fifo.next_drop_ns = apply_control_law(fifo, fifo.next_drop_ns);
    }
  }
  return candidate.waiting;
}

WaitingPacket Discipline::dequeue_packet(TimeNs now_ns, const Visit& drop, const Mark& mark) {
  if (settings_.discipline == QueueDiscipline::kCodel)
    return dequeue_by_codel(fifos_.at(0), now_ns, drop, mark);
  if (settings_.discipline != QueueDiscipline::kFqCodel) {
    const std::vector fifos = list_fifos();
    return (*std::ranges::find_if(fifos, &Fifo::size_bytes))->pop_packet();
  }
  std::list<Fifo*>& flows = new_flows_.empty() ? old_flows_ : new_flows_;
  Fifo& fifo = *flows.front();
  if (fifo.credits > 0 && !fifo.packets.empty()) {
    const WaitingPacket waiting = dequeue_by_codel(fifo, now_ns, drop, mark);
    fifo.credits -= waiting.packet.size_bytes;
    return waiting;
  }
  flows.pop_front();
  if (fifo.credits <= 0) {
    fifo.credits += settings_.quantum_bytes;
    old_flows_.push_back(&fifo);
  } else {
    fifo.leave_dropping_state();
    if (&flows == &new_flows_) old_flows_.push_back(&fifo);
  }
  return dequeue_packet(now_ns, drop, mark);
}

void Discipline::end_busy_period() {
  for (Fifo* fifo : list_fifos()) fifo->leave_dropping_state();
  new_flows_.clear();
  old_flows_.clear();
}

std::vector<WaitingPacket> Discipline::remove_packets(
    const std::function<bool(const WaitingPacket&)>& select) {
  std::vector<WaitingPacket> removed;
  for (Fifo* fifo : list_fifos()) {
    for (const WaitingPacket& waiting : std::exchange(fifo->packets, {})) {
      if (select(waiting)) {
        removed.push_back(waiting);
        fifo->size_bytes -= waiting.packet.size_bytes;
      } else {
        fifo->packets.push_back(waiting);
      }
    }
  }
  return removed;
}

}  // namespace orbitwarp::reference
