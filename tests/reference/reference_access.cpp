#include "reference_access.h"

#include "base/random.h"

namespace orbitwarp::reference {

void AccessQueues::start_epoch() {
  held_bytes_.clear();
  std::map<LinkId, std::vector<Packet>> recalled_packets;
  const auto has_traces = [&](LinkId link) {
    return scenario_.find_traces(std::max(link.first, link.second)) != nullptr;
  };
  for (auto& [link, packets] : queued_packets_) {
    const auto [from, to] = link;
    std::erase_if(packets, [&](const auto& entry) {
      return drop_at_failure(entry.second, now_ns_ - 1, std::get<0>(entry.first));
    });
    if (std::max(from, to) < scenario_.get_router_count()) continue;
    std::erase_if(packets, [&, link = link](const auto& entry) {
      const bool has_link =
          network_.has_link_since(link.first, link.second, std::get<3>(entry.first));
      const bool is_recalled = has_traces(link)
                                   ? !has_link
                                   : has_link && network_.restarts_link(link.first, link.second);
      if (is_recalled) recalled_packets[link].push_back(entry.second);
      return is_recalled;
    });
  }
  std::vector<WaitingPacket> removed_packets = disciplined_queues_.start_epoch();
  for (auto& [link, packets] : stored_packets_) {
    const auto [from, to] = link;
    if (network_.find_link(from, to) == nullptr || !network_.find_schedule(from, to) ||
        network_.restarts_link(from, to))
      std::ranges::copy(std::exchange(packets, {}), std::back_inserter(removed_packets));
  }
  for (const WaitingPacket& waiting : removed_packets) {
    const LinkId link(waiting.packet.last_node, waiting.to);
    const auto [from, to] = link;
    const NodeId first_terminal = scenario_.get_router_count();
    if (network_.find_link(from, to) != nullptr || has_traces(link) ||
        (from >= first_terminal && network_.get_direction_settings(from, to).schedule) ||
        (to >= first_terminal && scenario_.handover.forward)) {
      recalled_packets[link].push_back(waiting.packet);
    } else {
      steps_.end_packet(waiting.packet, Outcome::kLinkDown);
    }
  }
  for (auto& [link, packets] : recalled_packets) {
    const auto [from, to] = link;
    for (Packet& packet : packets) {
      if (from < to && network_.find_link(from, to) == nullptr)
        packet.forwarded_epoch = network_.get_epoch();
      steps_.schedule_event(now_ns_, from, kDequeueRank, to,
                            [this, packet] { steps_.route_packet(packet); });
    }
  }
}

bool AccessQueues::admit_held_packet(const Packet& packet, NodeId to) {
  const DirectionSettings& settings = network_.get_direction_settings(packet.last_node, to);
  const auto bits = draw_random_bits(scenario_.seed, RandomPurpose::kInterruptionLoss, packet.flow,
                                     packet.packet, packet.hop_count);
  std::int64_t& held_bytes = held_bytes_[{packet.last_node, to}];
  if (to_unit_interval(bits[0]) < settings.interruption_loss_probability ||
      held_bytes + packet.size_bytes > settings.interruption_buffer_bytes.value_or(INT64_MAX)) {
    return false;
  }
  held_bytes += packet.size_bytes;
  return true;
}

void AccessQueues::offer_packet(const Packet& packet, NodeId to) {
  const NodeId from = packet.last_node;
  if (network_.find_disciplined_queue(from, to))
    return disciplined_queues_.offer_packet(packet, to);
  const std::optional schedule = network_.find_schedule(from, to);
  std::deque<WaitingPacket>& stored = stored_packets_[{from, to}];
  if (stored.empty()) {
    const std::optional send_ns =
        schedule ? network_.request_grant(from, to, packet.size_bytes, now_ns_, now_ns_)
                 : network_.enqueue_packet(from, to, packet.size_bytes, now_ns_);
    if (send_ns) return queue_packet({packet, to, now_ns_}, *send_ns);
  }
  std::int64_t size_bytes = packet.size_bytes;
  for (const WaitingPacket& waiting : stored) size_bytes += waiting.packet.size_bytes;
  if (!schedule || size_bytes > network_.get_link_rate(from, to, now_ns_).queue_bytes)
    return steps_.end_packet(packet, network_.count_overflow(packet, to, now_ns_));
  stored.push_back({packet, to, now_ns_});
  if (stored.size() == 1) request_grants({from, to});
}

void AccessQueues::request_grants(LinkId link) {
  const auto [from, to] = link;
  std::deque<WaitingPacket>& stored = stored_packets_[link];
  for (; !stored.empty(); stored.pop_front()) {
    const WaitingPacket& waiting = stored.front();
    if (network_.has_failed(from, now_ns_)) {
      steps_.end_packet(waiting.packet, Outcome::kNodeFailed);
    } else if (const std::optional send_ns = network_.request_grant(
                   from, to, waiting.packet.size_bytes, waiting.enqueue_ns, now_ns_)) {
      queue_packet(waiting, *send_ns);
    } else {
      const TimeNs retry_ns = network_.get_ready_ns(from, to, now_ns_);
      return schedule_request(link,
                              std::min(retry_ns, network_.get_next_failure_ns(from, now_ns_)));
    }
  }
}

void AccessQueues::schedule_request(LinkId link, TimeNs time_ns) {
  steps_.schedule_event(time_ns, link.first, kDequeueRank, link.second,
                        [this, link] { request_grants(link); });
}

bool AccessQueues::drop_at_failure(const Packet& packet, TimeNs after_ns, TimeNs send_ns) {
  const TimeNs failure_ns = network_.get_next_failure_ns(packet.last_node, after_ns);
  if (failure_ns > send_ns || failure_ns / scenario_.epoch_ns > network_.get_epoch()) return false;
  steps_.schedule_event(failure_ns, packet.last_node, packet.flow, packet.packet,
                        [=, this] { steps_.end_packet(packet, Outcome::kNodeFailed); });
  return true;
}

void AccessQueues::queue_packet(const WaitingPacket& waiting, TimeNs send_ns) {
  const NodeId to = waiting.to;
  const Packet& packet = waiting.packet;
  const NodeId from = packet.last_node;
  if (drop_at_failure(packet, now_ns_, send_ns)) return;
  const std::tuple key(send_ns, packet.flow, packet.packet, waiting.enqueue_ns);
  queued_packets_[{from, to}][key] = packet;
  steps_.schedule_event(send_ns, from, packet.flow, packet.packet, [=, this] {
    if (queued_packets_[{from, to}].erase(key) > 0)
      steps_.send_packet(packet, to, std::get<3>(key));
  });
}

}  // namespace orbitwarp::reference
