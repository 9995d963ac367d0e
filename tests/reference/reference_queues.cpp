#include "reference_queues.h"

namespace orbitwarp::reference {

DisciplinedQueues::DisciplinedQueues(const Scenario& scenario, Network& network,
                                     const TimeNs& now_ns, Steps steps)
    : scenario_(scenario), network_(network), now_ns_(now_ns), steps_(std::move(steps)) {
  network.disciplines.count_stored_bytes = [this](NodeId from, NodeId to) {
    const auto queue = queues_.find({from, to, 0});
    return queue == queues_.end() ? 0 : queue->second.count_bytes();
  };
  network.disciplines.prepare_offer = [this](NodeId from, NodeId to) {
    if (network_.find_disciplined_queue(from, to)) prepare_offer(from, to);
  };
}

std::vector<WaitingPacket> DisciplinedQueues::start_epoch() {
  if (queues_.empty()) return {};
  std::vector<WaitingPacket> removed_packets;
  for (auto& [id, queue] : queues_) {
    const auto is_removed = [&, id = id](const WaitingPacket& waiting) {
      const NodeId from = waiting.packet.last_node;
      return network_.find_link(from, waiting.to) == nullptr ||
             network_.find_disciplined_queue(from, waiting.to) != id ||
             network_.restarts_link(from, waiting.to);
    };
    std::ranges::copy(queue.remove_packets(is_removed), std::back_inserter(removed_packets));
    if (queue.count_bytes() > 0) schedule_service(id, now_ns_);
  }
  std::set<std::optional<QueueId>> used_ids;
  for (const auto& [ends, link] : network_.get_epochs().back().links) {
    used_ids.insert(network_.find_disciplined_queue(ends.first, ends.second));
    used_ids.insert(network_.find_disciplined_queue(ends.second, ends.first));
  }
  std::erase_if(queues_, [&](const auto& entry) { return !used_ids.contains(entry.first); });
  return removed_packets;
}

bool DisciplinedQueues::prepare_offer(NodeId from, NodeId to) {
  const QueueId id = network_.find_disciplined_queue(from, to).value();
  Discipline& queue =
      queues_.try_emplace(id, scenario_, network_.get_link_settings(from, to).queue).first->second;
  if (!network_.find_schedule(from, to)) serve_queue(id);
  if (queue.count_bytes() > 0 || network_.get_ready_ns(from, to, now_ns_) > now_ns_) return false;
  queue.end_busy_period();
  return true;
}

void DisciplinedQueues::offer_packet(const Packet& packet, NodeId to) {
  const NodeId from = packet.last_node;
  if (prepare_offer(from, to)) return transmit_packet({packet, to, now_ns_});
  const QueueId id = network_.find_disciplined_queue(from, to).value();
  const bool was_empty = queues_.at(id).count_bytes() == 0;
  queues_.at(id).enqueue_packet(
      {packet, to, now_ns_}, network_.get_stored_limit_bytes(from, to, now_ns_),
      [&](const WaitingPacket& dropped) {
        steps_.end_packet(dropped.packet,
                          network_.count_overflow(dropped.packet, dropped.to, now_ns_));
      });
  if (was_empty) serve_queue(id);
}

void DisciplinedQueues::serve_queue(QueueId id) {
  if (!queues_.contains(id)) return;
  Discipline& queue = queues_.at(id);
  const NodeId from = std::get<0>(id);
  if (network_.has_failed(from, now_ns_)) {
    for (const WaitingPacket& waiting : queue.remove_packets([](const auto&) { return true; }))
      steps_.end_packet(waiting.packet, Outcome::kNodeFailed);
  }
  const auto drop = [&](const WaitingPacket& dropped) {
    ++network_.get_counters(from, dropped.to).drops;
    steps_.end_packet(dropped.packet, Outcome::kAqmDrop);
  };
  while (const WaitingPacket* const waiting = queue.find_any_packet()) {
    const TimeNs ready_ns = network_.get_ready_ns(from, waiting->to, now_ns_);
    if (ready_ns > now_ns_)
      return schedule_service(id, std::min(ready_ns, network_.get_next_failure_ns(from, now_ns_)));
    transmit_packet(queue.dequeue_packet(now_ns_, drop, steps_.mark_packet));
  }
}

void DisciplinedQueues::schedule_service(QueueId id, TimeNs time_ns) {
  if (!pending_services_.emplace(id, time_ns).second) return;
  steps_.schedule_event(time_ns, std::get<0>(id), kDequeueRank, std::get<1>(id), [=, this] {
    pending_services_.erase({id, time_ns});
    serve_queue(id);
  });
}

void DisciplinedQueues::transmit_packet(const WaitingPacket& waiting) {
  const Packet& packet = waiting.packet;
  steps_.queue_packet(waiting,
                      network_.transmit_packet(packet.last_node, waiting.to, packet.size_bytes,
                                               waiting.enqueue_ns, now_ns_));
}

}  // namespace orbitwarp::reference
