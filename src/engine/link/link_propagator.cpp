#include "engine/link/link_propagator.h"

#include <numeric>

#include "base/random.h"
#include "engine/link/control_ordinal.h"

namespace orbitwarp {
namespace {

static_assert(RandomBatch::kLaneCount == HopBatch::kCapacity);

/// The `hop` of `packet` and the nodes are arguments, since it may be at either end of the link.
HopRecord make_hop_record(const Event& packet, const Transmission& transmission, TimeNs arrive_ns,
                          NodeId receiver, std::uint32_t hop) {
  return {packet.get_packet(),
          transmission.enqueue_ns,
          transmission.send_ns,
          arrive_ns,
          packet.get_flow(),
          transmission.peer,
          receiver,
          static_cast<std::uint16_t>(packet.size_bytes),
          static_cast<std::uint8_t>(hop)};
}

}  // namespace

void LinkPropagator::begin_epoch() {
  sorted_batch_.start_ns = copied_batch_.start_ns = state_.start_ns;
  sorted_batch_.end_ns = copied_batch_.end_ns = state_.end_ns;
  std::iota(copy_addresses_.begin(), copy_addresses_.end(), copies_.data());
  copy_transmitters_.fill(state_.transmitters.get_array());
  sorted_batch_.later_events = copied_batch_.later_events = copies_.data();
  sorted_batch_.transmitter_array = state_.transmitters.get_array();
  copied_batch_.transmitter_array = sorted_batch_.transmitter_array;
  sorted_batch_.queue_table = state_.model.queue_table.data();
  copied_batch_.packets = copy_addresses_.data();
  copied_batch_.transmitters = copy_transmitters_.data();
}

void LinkPropagator::send_packet(const Event& packet, Transmitter& transmitter, TimeNs send_ns) {
  const std::size_t hop = copy_count_;
  const bool leaves_in_epoch = send_ns < state_.end_ns;
  const bool needs_checks = transmitter.has_flag(LinkEnd::kNeedsChecks);
  // That flag covers only this epoch. A stored control packet does not have its `enqueue_ns`.
  const bool may_meet_failure =
      leaves_in_epoch ? needs_checks || packet.time_ns < state_.start_ns : !packet.is_flow_packet();
  if (may_meet_failure && state_.model.failures.get_links().is_failed_during(
                              packet.node, transmitter.link.receiver, packet.time_ns,
                              std::min(send_ns, state_.end_ns - 1))) {
    return scheduler_.schedule_drop(packet, send_ns, Outcome::kLinkDown);
  }
  if (needs_checks && leaves_in_epoch) {
    copied_batch_.arrive_ns[hop] = send_ns + state_.transmitters.get_delay_ns(transmitter, send_ns);
    copied_batch_.known_arrivals |= HopMask{1} << hop;
    earliest_arrival_ns_ = std::min(earliest_arrival_ns_, copied_batch_.arrive_ns[hop]);
  }
  state_.transmitters.add_sent_bytes(transmitter, packet.size_bytes);
  copies_[hop] = packet;
  copy_transmitters_[hop] = &transmitter;
  copied_batch_.send_ns[hop] = send_ns;
  if (++copy_count_ == HopBatch::kCapacity) propagate_copies();
}

void LinkPropagator::drop_lost_packets(HopBatch& batch) {
  const std::uint64_t seed = state_.model.scenario.seed;
  HopBatch::Column<double> probabilities;
  const HopMask lossy_hops = state_.access_links.find_lossy_hops(batch, probabilities);
  if (lossy_hops == 0) return;
  for_each_hop(lossy_hops, [&](std::size_t hop) {
    const Event& packet = *batch.packets[hop];
    loss_draws_.set_counter(hop, packet.get_flow(), packet.get_packet(), packet.hop_count);
  });
  loss_draws_.draw_bits(seed, RandomPurpose::kLinkLoss, std::bit_width(lossy_hops));
  for_each_hop(lossy_hops, [&](std::size_t hop) {
    const Event& packet = *batch.packets[hop];
    Transmitter& transmitter = *batch.transmitters[hop];
    const TimeNs send_ns = batch.send_ns[hop];
    const std::uint64_t bits =
        packet.is_flow_packet() ? loss_draws_.get_bits(hop)
                                : draw_random_bits(seed, RandomPurpose::kControlLoss, packet.node,
                                                   get_control_loss_index(packet, send_ns),
                                                   transmitter.link.receiver)[0];
    if (to_unit_interval(bits) >= probabilities[hop] || send_ns >= state_.end_ns) [[likely]] {
      return;
    }
    if (packet.is_flow_packet()) state_.transmitters.count_drop(transmitter);
    state_.transmitters.subtract_sent_bytes(transmitter, packet.size_bytes);
    scheduler_.schedule_drop(packet, send_ns, Outcome::kLinkLoss);
    batch.accepted ^= HopMask{1} << hop;
  });
}

void LinkPropagator::defer_hop(const HopBatch& batch, std::size_t hop) {
  const Event& packet = *batch.packets[hop];
  Transmitter& transmitter = *batch.transmitters[hop];
  const TimeNs send_ns = batch.send_ns[hop];
  if (send_ns < state_.end_ns) {
    Event arrival;
    batch.copy_arrival(hop, arrival);
    return scheduler_.defer_packet(
        arrival, {packet.time_ns, send_ns, packet.node, PacketPhase::kPropagating});
  }
  state_.transmitters.subtract_sent_bytes(transmitter, packet.size_bytes);
  scheduler_.defer_packet(
      packet, {packet.time_ns, send_ns, transmitter.link.receiver, PacketPhase::kQueued});
}

ORBITWARP_HOT_LOOP void LinkPropagator::record_hops(const HopBatch& batch,
                                                    const HopResults& results) {
  packet_event_count_ += std::popcount(results.packet_events);
  state_.recorder.count_hops(std::popcount(results.packet_events), results.digest);
  for_each_hop(results.sampled, [&](std::size_t hop) {
    const Event& packet = *batch.packets[hop];
    state_.recorder.save_hop(
        make_hop_record(packet, {packet.time_ns, batch.send_ns[hop], packet.node},
                        batch.arrive_ns[hop], batch.links[hop].receiver, packet.hop_count));
  });
  for_each_hop(results.delivered, [&](std::size_t hop) {
    const Event& packet = *batch.packets[hop];
    packet_ends_.deliver_udp_packet(packet, batch.arrive_ns[hop], packet.hop_count + 1);
  });
}

void LinkPropagator::propagate_batch(HopBatch& batch) {
  if (has_link_loss_) drop_lost_packets(batch);
  const HopResults results =
      kernel_.complete_hops(batch, state_.options.records_output, state_.queue);
  for_each_hop(batch.accepted & ~results.arrived, [&](std::size_t hop) { defer_hop(batch, hop); });
  state_.load.count_events(std::popcount(batch.accepted), [&](std::size_t ordinal) {
    HopMask hops = batch.accepted;
    for (; ordinal > 0; --ordinal) hops &= hops - 1;
    return batch.packets[std::countr_zero(hops)]->node;
  });
  if (state_.options.records_output) record_hops(batch, results);
  if (results.exported != 0)
    exchange_.export_arrivals(batch, results.exported, results.exported_deliveries);
  batch.accepted = batch.known_arrivals = 0;
}

void LinkPropagator::propagate_copies() {
  kernel_.load_hops(copied_batch_, copy_count_, 0);
  copied_batch_.accepted = ~HopMask{0} >> (HopBatch::kCapacity - std::exchange(copy_count_, 0));
  propagate_batch(copied_batch_);
  earliest_arrival_ns_ = kInfiniteTime;
}

void LinkPropagator::propagate_packets() {
  if (sorted_batch_.accepted != 0) propagate_batch(sorted_batch_);
  if (copy_count_ > 0) propagate_copies();
}

HopMask LinkPropagator::load_sorted_batch(std::span<Event* const> events,
                                          Transmitter* const* transmitters,
                                          std::uint32_t stop_flags) {
  if (sorted_batch_.accepted != 0) propagate_batch(sorted_batch_);
  sorted_batch_.packets = events.data();
  sorted_batch_.transmitters = transmitters;
  const HopMask stopped_hops = kernel_.load_hops(sorted_batch_, events.size(), stop_flags);
  const HopMask loaded_hops = ~HopMask{0} >> (HopBatch::kCapacity - events.size());
  for_each_hop(loaded_hops & ~stopped_hops & ~sorted_batch_.local_hops, [&](std::size_t hop) {
    prefetch(&state_.transmitters.get_receiver_row(*transmitters[hop]));
  });
  return stopped_hops;
}

void LinkPropagator::resume_propagation(const Event& packet, const Transmission& transmission) {
  if (packet.time_ns >= state_.end_ns) return scheduler_.defer_packet(packet, transmission);
  if (state_.options.records_output) {
    ++packet_event_count_;
    state_.recorder.record_hop(
        make_hop_record(packet, transmission, packet.time_ns, packet.node, packet.hop_count - 1),
        packet.is_hop_sampled);
  }
  // Every partition that runs the receiver has its own copy of the snapshot.
  scheduler_.schedule_arrival(packet);
}

}  // namespace orbitwarp
