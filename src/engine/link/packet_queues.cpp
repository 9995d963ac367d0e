// The queue rule runs packet by packet: it is a tenth of a hop's instructions, and in this form
// several packets for one transmitter, and schemes that read queues, need no special case.
#include "engine/link/packet_queues.h"

#include "base/errors.h"
#include "engine/link/control_ordinal.h"

namespace orbitwarp {
namespace {

/// The loader limits the time of every queue but that of a cell, whose rate it does not know.
[[noreturn, gnu::cold, gnu::noinline]] void reject_queue_time_overflow(NodeId satellite) {
  throw InputError(
      "terminals.queue_bytes: the packets that satellite {} has queued for one cell take over the "
      "limit of {} s to send; decrease queue_bytes, or increase terminals.downlink_mbps",
      satellite, kInfiniteTime / kSecond);
}

}  // namespace

void PacketQueues::hold_packet(Event& packet, const Transmitter& transmitter, TimeNs setup_end_ns) {
  const LinkClass& link_class = state_.model.link_classes[transmitter.link.link_class];
  // Only the end of the run can precede that of a set-up.
  if (!link_class.hold_during_setup ||
      (!packet.is_flow_packet() && setup_end_ns >= state_.end_ns) ||
      !state_.access_links.admit_held_packet(packet, transmitter))
    return scheduler_.schedule_drop(packet, packet.time_ns, Outcome::kLinkSetup);
  if (packet.is_flow_packet())
    setup_backlogs_.add_held_packet(packet, transmitter, setup_end_ns - state_.start_ns);
  if (scheduler_.drop_at_failure(packet, setup_end_ns)) return;
  packet.time_ns = setup_end_ns;
  if (!packet.is_flow_packet()) packet.key = make_control_key(packet.node, held_packet_count_++);
  if (!packet.is_flow_packet() || setup_end_ns >= state_.end_ns)
    return scheduler_.schedule_packet(packet);
  // As separate events, the packets would run in the order of their flows, and the last flows would
  // take all the loss.
  open_held_list(packet).push_back(packet);
}

std::vector<Event>& PacketQueues::open_held_list(const Event& packet) {
  std::vector<Event>& packets = held_packets_[{packet.time_ns, NodeId{packet.node}}];
  if (packets.empty()) {
    state_.queue.schedule(
        make_node_timer(packet.time_ns, packet.node, NodeTimer::kTransmitterChange));
  }
  return packets;
}

void PacketQueues::suspend_held_packets() {
  for (const auto& [key, packets] : std::exchange(held_packets_, {})) {
    TimeNs index = 0;
    for (const Event& packet : packets)
      scheduler_.defer_packet(packet, {.enqueue_ns = index++, .phase = PacketPhase::kHeld});
  }
}

void PacketQueues::restore_held_packet(const Event& packet, const Transmission& transmission) {
  if (!packet.is_flow_packet()) {
    held_packet_count_ = std::max(held_packet_count_, packet.get_packet() + 1);
    return scheduler_.schedule_packet(packet);
  }
  std::vector<TimeNs>& indices = restored_indices_[{packet.time_ns, NodeId{packet.node}}];
  const auto position =
      std::ranges::upper_bound(indices, transmission.enqueue_ns) - indices.begin();
  indices.insert(indices.begin() + position, transmission.enqueue_ns);
  std::vector<Event>& packets = open_held_list(packet);
  packets.insert(packets.begin() + position, packet);
}

void PacketQueues::drop_at_full_queue(const Event& packet, const Transmitter& transmitter) {
  Outcome outcome = Outcome::kQueueFull;
  if (packet.is_flow_packet()) {
    state_.transmitters.count_drop(transmitter);
    outcome = setup_backlogs_.attribute_drop(packet, transmitter);
  }
  scheduler_.schedule_drop(packet, packet.time_ns, outcome);
}

inline bool PacketQueues::admit_packet(const Event& packet, Transmitter& transmitter,
                                       TimeNs wait_ns) {
  if (wait_ns <= static_cast<TimeNs>(transmitter.max_queue_ns)) return true;
  const TimeNs max_wait_ns = state_.transmitters.get_max_wait_ns(transmitter);
  if (wait_ns <= max_wait_ns) {
    transmitter.record_wait(wait_ns);
    return true;
  }
  if (max_wait_ns == kInfiniteTime) reject_queue_time_overflow(packet.node);
  drop_at_full_queue(packet, transmitter);
  return false;
}

void PacketQueues::offer_packet(Event& packet, Transmitter& transmitter) {
  const AccessLinks& access_links = state_.access_links;
  if (packet.time_ns < access_links.get_last_setup_end_ns() &&
      transmitter.has_flag(LinkEnd::kHasSetup)) {
    const TimeNs setup_end_ns = access_links.get_setup_end_ns(transmitter);
    if (packet.time_ns < setup_end_ns) return hold_packet(packet, transmitter, setup_end_ns);
  }
  if (transmitter.has_flag(LinkEnd::kHasAccessRules))
    return access_queues_.offer_packet(packet, transmitter);
  Transmitter& queue = state_.transmitters.get_queue(transmitter);
  if (!admit_packet(packet, transmitter, queue.get_wait_ns(packet.time_ns))) return;
  const QueueParameters parameters =
      state_.transmitters.get_queue_parameters(transmitter, packet.size_bytes);
  const TimeNs send_ns = queue.append_packet(packet.time_ns, parameters.get_time());
  if (transmitter.has_flag(LinkEnd::kNeedsChecks) && scheduler_.drop_at_failure(packet, send_ns)) {
    return;
  }
  if (!packet.is_flow_packet())
    packet.key = make_control_key(packet.node, make_control_ordinal(queue));
  propagator_.send_packet(packet, transmitter, send_ns);
}

[[gnu::noinline]] void PacketQueues::offer_sorted_hop(std::size_t hop, TimeNs& limit_ns) {
  const HopBatch& batch = propagator_.get_sorted_batch();
  access_queues_.offer_packet(*batch.packets[hop], *batch.transmitters[hop]);
  taken_hops_ |= HopMask{1} << hop;
  limit_ns =
      std::min({limit_ns, state_.queue.get_late_time_ns(), propagator_.get_earliest_arrival_ns()});
}

template <bool kHasBypassLimits, bool kHasAccessRules>
inline std::size_t PacketQueues::execute_batch(std::size_t batch_start, std::size_t hop,
                                               std::size_t end_hop, TimeNs& limit_ns) {
  HopBatch& batch = propagator_.get_sorted_batch();
  CalendarQueue& queue = state_.queue;
  const SortedCall* call = queue.get_sorted_events().next_call;
  for (TimeNs clock_ns = queue.get_clock_ns();;) {
    const std::size_t call_hop = call->hop_position - batch_start;
    TimeNs end_ns = limit_ns;
    Transmitter* const* const transmitters = batch.transmitters;
    for (const std::size_t stop_hop = std::min(call_hop, end_hop); hop < stop_hop; ++hop) {
      const TimeNs now_ns = batch.enqueue_ns[hop];
      if (now_ns >= end_ns || now_ns < clock_ns) [[unlikely]] {
        break;
      }
      Transmitter& transmitter = *transmitters[hop];
      if (kHasAccessRules && (batch.access_hops >> hop & 1) != 0) {
        if (kHasBypassLimits && state_.transmitters.needs_decision(transmitter, now_ns)) break;
        if (!access_queues_.try_accept_hop(batch, hop)) {
          offer_sorted_hop(hop, limit_ns);
          end_ns = limit_ns;
        }
        clock_ns = now_ns;
        continue;
      }
      Transmitter& shared = *batch.queues[hop];
      const QueueParameters& parameters = *batch.parameters[hop];
      const TimeNs wait_ns = shared.get_wait_ns(now_ns);
      if (kHasBypassLimits && wait_ns > state_.transmitters.get_bypass_limit_ns(transmitter)) break;
      // An earlier packet that waited as long has fitted the queue.
      const bool is_longest = wait_ns > static_cast<TimeNs>(transmitter.max_queue_ns);
      if (is_longest && wait_ns > parameters.safe_wait_ns) [[unlikely]] {
        break;
      }
      clock_ns = now_ns;
      batch.send_ns[hop] = shared.append_packet(now_ns, parameters.get_time());
      if (is_longest) [[unlikely]] {
        transmitter.max_queue_ns = wait_ns;
      }
      state_.transmitters.add_sent_bytes(transmitter,
                                         (batch.positions[hop] & kSizeMask) >> kSizeShift);
    }
    if (hop != call_hop || call->event->time_ns >= end_ns || call->event->time_ns < clock_ns)
        [[unlikely]] {
      queue.advance_clock(clock_ns);
      if (hop == call_hop) queue.check_causality(call->event->time_ns);
      queue.get_sorted_events().next_call = call;
      return hop;
    }
    queue.advance_clock(call->event->time_ns);
    driver_.execute_call(*call++);
    clock_ns = queue.get_clock_ns();
    if (driver_.has_responses() || queue.get_late_time_ns() < limit_ns) [[unlikely]] {
      limit_ns = driver_.has_responses() ? 0 : queue.get_late_time_ns();
    }
  }
}

ORBITWARP_HOT_LOOP std::size_t PacketQueues::execute_hops_and_calls(std::size_t batch_start,
                                                                    std::size_t hop,
                                                                    std::size_t end_hop,
                                                                    TimeNs& limit_ns) {
  end_hop = std::min<std::size_t>(end_hop, hop + std::countr_zero(stopped_hops_ >> hop));
  const bool has_decisions = state_.model.has_packet_decisions;
  if (access_queues_.is_used()) {
    return has_decisions ? execute_batch<true, true>(batch_start, hop, end_hop, limit_ns)
                         : execute_batch<false, true>(batch_start, hop, end_hop, limit_ns);
  }
  return has_decisions ? execute_batch<true, false>(batch_start, hop, end_hop, limit_ns)
                       : execute_batch<false, false>(batch_start, hop, end_hop, limit_ns);
}

bool PacketQueues::fill_batches(TimeNs limit_ns) {
  SortedEvents& sorted = state_.queue.get_sorted_events();
  HopBatch& batch = propagator_.get_sorted_batch();
  while (!sorted.is_empty()) {
    const std::size_t first_hop = sorted.position % HopBatch::kCapacity;
    const std::size_t batch_start = sorted.position - first_hop;
    if (sorted.position >= batch_end_ && sorted.position < sorted.events.size()) {
      batch_end_ = std::min(batch_start + HopBatch::kCapacity, sorted.events.size());
      stopped_hops_ = propagator_.load_sorted_batch(
          sorted.events.subspan(batch_start, batch_end_ - batch_start), transmitters_ + batch_start,
          stop_flags_);
      if (access_queues_.is_used()) access_queues_.prefetch_queues(batch, stopped_hops_);
      const Event* const chunk = state_.queue.get_later_chunk(batch_start / HopBatch::kCapacity);
      if (chunk != nullptr) batch.later_events = chunk;
    }
    const std::size_t end_hop = std::max(batch_end_, sorted.position) - batch_start;
    const std::size_t hop = execute_hops_and_calls(batch_start, first_hop, end_hop, limit_ns);
    if (hop > first_hop) batch.accepted |= (HopMask{2} << (hop - 1)) - (HopMask{1} << first_hop);
    batch.accepted &= ~std::exchange(taken_hops_, 0);
    sorted.position = batch_start + hop;
    if (sorted.is_call_next() || driver_.has_responses()) return false;
    if (hop == end_hop) continue;

    const Event& packet = sorted.get_next_event();
    Transmitter& transmitter = *batch.transmitters[hop];
    if (packet.time_ns >= limit_ns) return false;
    if (transmitter.has_flag(stop_flags_) ||
        state_.transmitters.needs_decision(transmitter, packet.time_ns)) {
      return true;
    }
    state_.queue.advance_clock(packet.time_ns);
    const TimeNs wait_ns = state_.transmitters.get_queue(transmitter).get_wait_ns(packet.time_ns);
    if (admit_packet(packet, transmitter, wait_ns)) return true;
    ++sorted.position;
  }
  return false;
}

}  // namespace orbitwarp
