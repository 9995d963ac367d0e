#include "tools/explain/drop_groups.h"

#include <algorithm>

namespace orbitwarp {
namespace {

/// Bounds the memory for the packets that wait for the queues of their nodes to be read.
constexpr std::size_t kMaxBatchSize = 1 << 20;

FlowAtNode get_origin(const PacketRecord& packet) {
  return {packet.flow, packet.packet % 2 == 1, packet.last_node};
}

}  // namespace

bool can_be_next_node(const Scenario& catalog, const FlowAtNode& origin, NodeId neighbor) {
  return catalog.get_node_kind(neighbor) != NodeKind::kTerminal ||
         neighbor == get_packet_destination(catalog.flows[origin.flow], origin.is_reverse);
}

std::vector<DropGroup> DropGroupReader::read_groups(Epoch epoch, FlowRange flows) const {
  DropsByClass classes;
  std::vector<PacketRecord> batch;
  auto packets = reader_.read_rows<PacketRecord>({epoch, epoch + 1}, flows);
  for (; packets.has_row(); packets.advance()) {
    const PacketRecord& packet = packets.get_row();
    if (packet.outcome == Outcome::kLinkDown || packet.outcome == Outcome::kLinkLoss) {
      batch.push_back(packet);
      if (batch.size() == kMaxBatchSize) add_queued_drops(std::exchange(batch, {}), epoch, classes);
    } else if (packet.outcome != Outcome::kDelivered) {
      add_drop(packet, {}, classes);
    }
  }
  if (!batch.empty()) add_queued_drops(batch, epoch, classes);
  std::vector<DropGroup> groups;
  groups.reserve(classes.size());
  for (const auto& [key, totals] : classes) groups.push_back({key, totals});
  return groups;
}

void DropGroupReader::add_drop(const PacketRecord& packet, std::vector<DropCandidate> candidates,
                               DropsByClass& classes) const {
  DropClass key{.origin = get_origin(packet),
                .reason = packet.outcome,
                .failure_change_count = downtimes_.count_failure_changes(packet.ended_ns),
                .candidates = std::move(candidates)};
  if (is_queue_drop(packet.outcome) || packet.outcome == Outcome::kLinkSetup)
    key.route_period = route_periods_.find_period(packet.ended_ns, packet.ended_ns);
  classes[std::move(key)].merge(
      {.packet_count = 1, .first_ns = packet.ended_ns, .last_ns = packet.ended_ns});
}

void DropGroupReader::add_queued_drops(std::span<const PacketRecord> packets, Epoch epoch,
                                       DropsByClass& classes) const {
  std::vector<bool> has_drops(catalog_.get_node_count());
  for (const PacketRecord& packet : packets) has_drops[packet.last_node] = true;
  const Epoch first_epoch = std::max<Epoch>(epoch, 1) - 1;
  const QueuePeriodsBySender recent_queues =
      read_queue_periods(reader_, {first_epoch, epoch + 1},
                         [&](NodeId sender, TimeNs) -> bool { return has_drops[sender]; });
  for (const PacketRecord& packet : packets) {
    std::vector<DropCandidate> candidates;
    add_candidates(packet, epoch, recent_queues, candidates);
    if (packet.created_ns < catalog_.get_boundary_ns(first_epoch))
      add_candidates(packet, epoch, get_long_queues(), candidates);
    add_drop(packet, std::move(candidates), classes);
  }
}

void DropGroupReader::add_candidates(const PacketRecord& packet, Epoch epoch,
                                     const QueuePeriodsBySender& queues,
                                     std::vector<DropCandidate>& candidates) const {
  const NodeId node = packet.last_node;
  for (auto [entry, end] = queues.equal_range(node); entry != end; ++entry) {
    const QueuePeriod& queue = entry->second;
    const std::optional enqueue_times = queue.bound_enqueue_time(packet);
    if (!enqueue_times || !can_be_next_node(catalog_, get_origin(packet), queue.neighbor)) continue;
    const bool is_removed = queue.removal_epoch && *queue.removal_epoch <= epoch;
    const std::optional downtime =
        is_removed ? downtimes_.find_link_exclusion(node, queue.neighbor, *queue.removal_epoch)
                   : downtimes_.find_link_failure(node, queue.neighbor, enqueue_times->first_ns,
                                                  packet.ended_ns);
    const bool is_possible_cause =
        packet.outcome == Outcome::kLinkDown ? is_removed || downtime : !is_removed;
    if (!is_possible_cause) continue;
    const DropCandidate candidate{
        queue.neighbor, queue.transmitter, downtime,
        route_periods_.find_period(enqueue_times->first_ns, enqueue_times->last_ns)};
    // A queue can be both recent and long.
    const auto duplicate = std::ranges::find_if(candidates, [&](const DropCandidate& other) {
      return other.transmitter == candidate.transmitter && other.downtime == downtime;
    });
    if (duplicate == candidates.end()) {
      candidates.push_back(candidate);
    } else if (duplicate->route_period != candidate.route_period) {
      duplicate->route_period.reset();
    }
  }
}

const QueuePeriodsBySender& DropGroupReader::get_long_queues() const {
  const std::scoped_lock lock(mutex_);
  if (!long_queues_) {
    long_queues_ = read_queue_periods(
        reader_, {0, reader_.get_epoch_count()},
        [&](NodeId, TimeNs max_sojourn_ns) { return max_sojourn_ns > catalog_.epoch_ns; });
  }
  return *long_queues_;
}

}  // namespace orbitwarp
