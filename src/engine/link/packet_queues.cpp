// The queue rule runs packet by packet: it is a tenth of a hop's instructions, and in this form
// several packets for one transmitter, and schemes that read queues, need no special case.
#include "engine/link/packet_queues.h"

#include "base/errors.h"
#include "model/scenario/serialization_time.h"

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

void PacketQueues::hold_packet(Event& packet, const LinkClass& link_class) {
  const TimeNs setup_end_ns = state_.start_ns + link_class.setup_ns;
  // Only the end of the run can precede that of a set-up.
  if (!link_class.hold_during_setup || (!packet.is_flow_packet() && setup_end_ns >= state_.end_ns))
    return scheduler_.schedule_drop(packet, packet.time_ns, Outcome::kLinkSetup);
  if (scheduler_.drop_at_failure(packet, setup_end_ns)) return;
  packet.time_ns = setup_end_ns;
  if (!packet.is_flow_packet()) packet.key = make_control_key(packet.node, held_packet_count_++);
  scheduler_.schedule_packet(packet);
}

inline bool PacketQueues::admit_packet(const Event& packet, Transmitter& transmitter,
                                       TimeNs wait_ns) {
  if (wait_ns <= transmitter.max_queue_ns) return true;
  const TimeNs max_wait_ns =
      transmitter.has_flag(LinkEnd::kHasCellRate)
          ? state_.transmitters.get_cell_rate(transmitter).max_wait_ns
          : state_.model.link_classes[transmitter.link.link_class].max_wait_ns;
  if (wait_ns <= max_wait_ns) {
    if (packet.is_flow_packet()) transmitter.max_queue_ns = wait_ns;
    return true;
  }
  if (max_wait_ns == kInfiniteTime) reject_queue_time_overflow(packet.node);
  if (packet.is_flow_packet()) state_.transmitters.count_drop(transmitter);
  scheduler_.schedule_drop(packet, packet.time_ns, Outcome::kQueueFull);
  return false;
}

void PacketQueues::offer_packet(Event& packet, Transmitter& transmitter) {
  const LinkClass& link_class = state_.model.link_classes[transmitter.link.link_class];
  if (packet.time_ns < state_.start_ns + link_class.setup_ns &&
      transmitter.has_flag(LinkEnd::kHasSetup)) {
    return hold_packet(packet, link_class);
  }
  Transmitter& queue = state_.transmitters.get_queue(transmitter);
  const TimeNs wait_ns = queue.get_wait_ns(packet.time_ns);
  if (!admit_packet(packet, transmitter, wait_ns)) return;
  const TimeNs serialization_ns =
      transmitter.has_flag(LinkEnd::kHasCellRate)
          ? get_serialization_ns(packet.size_bytes,
                                 state_.transmitters.get_cell_rate(transmitter).rate_bps)
          : state_.model.serialization_ns[get_serialization_index(transmitter, packet)];
  const TimeNs send_ns = queue.busy_until_ns = packet.time_ns + wait_ns + serialization_ns;
  if (transmitter.has_flag(LinkEnd::kNeedsChecks) && scheduler_.drop_at_failure(packet, send_ns)) {
    return;
  }
  // Unlike a counter, this id does not depend on the past, so time ranges can converge.
  if (!packet.is_flow_packet()) packet.key = make_control_key(packet.node, send_ns);
  propagator_.send_packet(packet, transmitter, send_ns);
}

template <bool kHasBypassLimits, bool kHasCellRates>
inline std::size_t PacketQueues::accept_hops(std::size_t batch_start, std::size_t hop,
                                             std::size_t end_hop, TimeNs& shared_limit_ns) {
  HopBatch& batch = propagator_.get_sorted_batch();
  CalendarQueue& queue = state_.queue;
  const SortedCall* call = queue.get_sorted_events().next_call;
  TimeNs limit_ns = shared_limit_ns;
  for (;;) {
    const std::size_t call_hop = call->hop_position - batch_start;
    if (const std::size_t stop_hop = std::min(call_hop, end_hop); hop < stop_hop) {
      Transmitter* const* const transmitters = batch.transmitters;
      Transmitter* const queues = state_.transmitters.get_array();
      const TimeNs* const serialization_ns = state_.model.serialization_ns.data();
      TimeNs clock_ns = queue.get_clock_ns();
      do {
        const TimeNs now_ns = batch.enqueue_ns[hop];
        const auto [queue_index, serialization_index] = batch.queue_entries[hop];
        TimeNs& busy_until_ns = queues[queue_index].busy_until_ns;
        const TimeNs start_ns = std::max(busy_until_ns, now_ns);
        Transmitter& transmitter = *transmitters[hop];
        if (now_ns >= limit_ns || now_ns < clock_ns || start_ns > batch.latest_start_ns[hop] ||
            (kHasBypassLimits && start_ns - now_ns > state_.transmitters.get_bypass_limit_ns(
                                                         transmitter))) [[unlikely]] {
          break;
        }
        clock_ns = now_ns;
        batch.send_ns[hop] = busy_until_ns = start_ns + serialization_ns[serialization_index] +
                                             (kHasCellRates ? batch.cell_duration_ns[hop] : 0);
        if (kHasCellRates)
          transmitter.max_queue_ns = std::max(transmitter.max_queue_ns, start_ns - now_ns);
        transmitter.bytes_sent += (batch.positions[hop] & kSizeMask) >> kSizeShift;
      } while (++hop < stop_hop);
      queue.advance_clock(clock_ns);
    }
    if (hop != call_hop || call->event->time_ns >= limit_ns) [[unlikely]] {
      break;
    }
    queue.advance_clock(call->event->time_ns);
    driver_.execute_call(*call++);
    limit_ns = driver_.has_responses() ? 0 : std::min(limit_ns, queue.get_late_time_ns());
  }
  queue.get_sorted_events().next_call = call;
  shared_limit_ns = limit_ns;
  return hop;
}

ORBITWARP_HOT_LOOP std::size_t PacketQueues::accept_cell_hops(std::size_t batch_start,
                                                              std::size_t hop, std::size_t end_hop,
                                                              TimeNs& limit_ns) {
  return accept_hops<false, true>(batch_start, hop, end_hop, limit_ns);
}

ORBITWARP_HOT_LOOP std::size_t PacketQueues::accept_plain_hops(std::size_t batch_start,
                                                               std::size_t hop, std::size_t end_hop,
                                                               TimeNs& limit_ns) {
  return accept_hops<false, false>(batch_start, hop, end_hop, limit_ns);
}

inline std::size_t PacketQueues::accept_hops(std::size_t batch_start, std::size_t hop,
                                             std::size_t end_hop, TimeNs& limit_ns) {
  if (state_.model.has_packet_decisions)
    return accept_hops<true, true>(batch_start, hop, end_hop, limit_ns);
  return state_.transmitters.has_cell_rates()
             ? accept_cell_hops(batch_start, hop, end_hop, limit_ns)
             : accept_plain_hops(batch_start, hop, end_hop, limit_ns);
}

bool PacketQueues::fill_batches(TimeNs limit_ns) {
  SortedEvents& sorted = state_.queue.get_sorted_events();
  HopBatch& batch = propagator_.get_sorted_batch();
  while (!sorted.is_empty()) {
    const std::size_t first_hop = sorted.position % HopBatch::kCapacity;
    const std::size_t batch_start = sorted.position - first_hop;
    if (sorted.position >= batch_end_ && sorted.position < sorted.events.size()) {
      batch_end_ = std::min(batch_start + HopBatch::kCapacity, sorted.events.size());
      propagator_.load_sorted_batch(sorted.events.subspan(batch_start, batch_end_ - batch_start),
                                    transmitters_ + batch_start, stop_flags_);
      const Event* const chunk = state_.queue.get_later_chunk(batch_start / HopBatch::kCapacity);
      if (chunk != nullptr) batch.later_events = chunk;
    }
    const std::size_t end_hop = std::max(batch_end_, sorted.position) - batch_start;
    const std::size_t hop = accept_hops(batch_start, first_hop, end_hop, limit_ns);
    if (hop > first_hop) batch.accepted |= (HopMask{2} << (hop - 1)) - (HopMask{1} << first_hop);
    sorted.position = batch_start + hop;
    if (sorted.is_call_next() || driver_.has_responses()) return false;
    if (hop == end_hop) continue;

    const Event& packet = sorted.get_next_event();
    Transmitter& transmitter = *batch.transmitters[hop];
    if (packet.time_ns >= limit_ns) return false;
    if (batch.latest_start_ns[hop] < 0 ||
        state_.transmitters.needs_decision(transmitter, packet.time_ns)) {
      return true;
    }
    state_.queue.advance_clock(packet.time_ns);
    const TimeNs wait_ns = state_.transmitters.get_queue(transmitter).get_wait_ns(packet.time_ns);
    if (admit_packet(packet, transmitter, wait_ns)) {
      batch.latest_start_ns[hop] = kInfiniteTime;
    } else {
      ++sorted.position;
    }
  }
  return false;
}

}  // namespace orbitwarp
