// The second half of a hop, for a batch of sent packets. Each step is a short loop of its own, so
// that the processor overlaps many packets. See journal/source-routes.md.
#include "network/link_propagator.h"

#include "base/instruction_set.h"
#include "base/random.h"

namespace orbitwarp {
namespace {

/// `packet` is the arrival.
HopRecord make_hop_record(const Event& packet, const Transmission& transmission) {
  return {packet.get_packet(),
          transmission.enqueue_ns,
          transmission.send_ns,
          packet.time_ns,
          packet.get_flow(),
          transmission.peer,
          packet.node,
          packet.size_bytes,
          static_cast<std::uint8_t>(packet.hop_count - 1)};
}

}  // namespace

void LinkPropagator::send_packet(Event& packet, Transmitter& transmitter, TimeNs enqueue_ns,
                                 TimeNs send_ns) {
  if (send_ns >= state_.end_ns) {
    return scheduler_.defer_packet(
        packet, {enqueue_ns, send_ns, transmitter.receiver, PacketPhase::kQueued});
  }
  if (state_.model.failures.get_links().is_failed_during(packet.node, transmitter.receiver,
                                                         enqueue_ns, send_ns)) {
    return scheduler_.schedule_drop(packet, send_ns, Outcome::kLinkDown);
  }
  add_sent_packet(packet, transmitter, enqueue_ns, send_ns);
  if (send_ns + state_.transmitters.get_delay_ns(transmitter, send_ns) <
      state_.queue.get_bucket_end_ns())
    propagate_packets();
}

[[gnu::noinline]] std::span<LinkPropagator::SentPacket> LinkPropagator::drop_lost_packets(
    std::span<SentPacket> packets) {
  for (std::size_t index = 0; index < packets.size(); ++index) {
    const Event& packet = *packets[index].packet;
    loss_draws_.set_counter(index, packet.get_flow(), packet.get_packet(), packet.hop_count);
  }
  loss_draws_.draw_bits(state_.model.scenario.seed, RandomPurpose::kLinkLoss, packets.size());
  std::size_t kept_count = packets.size();
  for (std::size_t index = packets.size(); index-- > 0;) {
    SentPacket& sent = packets[index];
    if (to_unit_interval(loss_draws_.get_bits(index)) <
        state_.model.link_classes[sent.transmitter->link_class].loss_probability) [[unlikely]] {
      // The end of a packet affects no other event, so it is recorded without waiting for its time.
      state_.transmitters.count_drop(*sent.transmitter);
      sent.packet->time_ns = sent.transmission.send_ns;
      packet_ends_.end_packet(*sent.packet, Outcome::kLinkLoss);
      sent = packets[--kept_count];
    }
  }
  return packets.first(kept_count);
}

ORBITWARP_HOT_LOOP std::span<LinkPropagator::SentPacket> LinkPropagator::compute_arrivals(
    std::span<SentPacket> packets) {
  const TimeNs start_ns = state_.start_ns;
  SentPacket* end = packets.data() + packets.size();
  for (SentPacket* sent = packets.data(); sent != end; ++sent) {
    Event& packet = *sent->packet;
    Transmitter& transmitter = *sent->transmitter;
    const TimeNs send_ns = sent->transmission.send_ns;
    TimeNs arrive_ns = send_ns;
    if (transmitter.needs_checks) [[unlikely]] {
      arrive_ns += state_.transmitters.get_delay_ns(transmitter, send_ns);
    } else {
      arrive_ns += transmitter.curve.get_long_delay_ns(send_ns - start_ns);
    }
    transmitter.bytes_sent += packet.size_bytes;
    sent->transmission.peer = packet.node;
    packet.time_ns = arrive_ns;
    packet.node = transmitter.receiver;
    ++packet.hop_count;
    packet.kind = EventKind::kArrival;
    if (arrive_ns >= state_.end_ns) [[unlikely]] {
      sent->transmission.phase = PacketPhase::kPropagating;
      scheduler_.defer_packet(packet, sent->transmission);
      *sent-- = *--end;
    }
  }
  return {packets.data(), end};
}

ORBITWARP_HOT_LOOP void LinkPropagator::record_hops(std::span<const SentPacket> packets) {
  packet_event_count_ += packets.size();
  state_.recorder.record_hops(
      packets,
      [](const SentPacket& sent) { return make_hop_record(*sent.packet, sent.transmission); },
      [](const SentPacket& sent) { return sent.packet->is_hop_sampled; });
}

ORBITWARP_HOT_LOOP void LinkPropagator::schedule_arrivals(std::span<const SentPacket> packets) {
  // Two lists replace a branch that could not be predicted.
  std::array<const Event*, kMaxSentPackets> local_packets;
  std::array<const SentPacket*, kMaxSentPackets> exported_packets;
  std::size_t local_count = 0;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    local_packets[local_count] = packets[index].packet;
    exported_packets[index - local_count] = &packets[index];
    local_count += packets[index].transmitter->is_local ? 1 : 0;
  }
  for (const Event* packet : std::span(local_packets).first(local_count))
    state_.queue.schedule(*packet);
  for (const SentPacket* sent : std::span(exported_packets).first(packets.size() - local_count)) {
    export_packet(*sent->packet, *sent->transmitter);
  }
}

void LinkPropagator::propagate_packets() {
  std::span<SentPacket> packets(sent_packets_.data(),
                                std::exchange(sent_end_, sent_packets_.data()));
  if (has_link_loss_) packets = drop_lost_packets(packets);
  packets = compute_arrivals(packets);
  state_.load.count_events(packets, [](const SentPacket& sent) { return sent.transmission.peer; });
  if (state_.options.records_output) record_hops(packets);
  schedule_arrivals(packets);
}

void LinkPropagator::resume_propagation(Event& packet, const Transmission& transmission) {
  if (packet.time_ns >= state_.end_ns) return scheduler_.defer_packet(packet, transmission);
  const SentPacket sent{&packet, nullptr, transmission};
  if (state_.options.records_output) record_hops({&sent, 1});
  // Every partition that runs the receiver has its own copy of the snapshot.
  state_.queue.schedule(packet);
}

void LinkPropagator::import_attachment(const Event& event) {
  if (event.kind == EventKind::kFragment) return state_.attachments.import_fragment(event);
  state_.attachments.attach_fragments(schedule_imported_packet(event));
}

void LinkPropagator::export_packet(Event& packet, const Transmitter& transmitter) {
  earliest_export_ns_ = std::min(earliest_export_ns_, packet.time_ns);
  for (const ReceiverIndex receiver : state_.transmitters.get_receivers(transmitter)) {
    if (receiver == kOwnPartition) return state_.queue.schedule(packet);
    if (packet.has_attachment) [[unlikely]] {
      state_.attachments.export_fragments(packet, receiver, outbox_);
    }
    outbox_.add(receiver, view_bytes(packet));
  }
  transfer_balance_ += hash_arrival(packet);
  state_.queue.release(packet);
}

}  // namespace orbitwarp
