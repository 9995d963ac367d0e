#include "network/control_packets.h"

#include "base/random.h"
#include "orbitwarp/distributed.h"
#include "scenario/limits.h"

namespace orbitwarp {

static_assert(kMaxFlows <= kFirstControlFlow);
static_assert(kControlHeaderBytes + kMaxControlContentBytes == kMaxPacketBytes);

void ControlPackets::send_message(NodeId sender, Transmitter& transmitter, TimeNs now_ns,
                                  ByteView content) {
  const std::uint16_t size_bytes = kControlHeaderBytes + content.size();
  if (state_.options.records_output) state_.recorder.record_control_packet(size_bytes);
  Event& packet = state_.queue.store({.time_ns = now_ns,
                                      .created_ns = now_ns,
                                      .node = sender,
                                      .destination = transmitter.receiver,
                                      .kind = EventKind::kControlOffer,
                                      .size_bytes = size_bytes,
                                      .has_attachment = true});
  state_.attachments.get_attachment(packet) = content;

  const LinkClass& link_class = state_.model.link_classes[transmitter.link_class];
  const TimeNs setup_end_ns = state_.start_ns + link_class.setup_ns;
  if (now_ns >= setup_end_ns || !transmitter.is_new) return offer_packet(packet, transmitter);
  if (!link_class.hold_during_setup || setup_end_ns >= state_.end_ns ||
      state_.model.failures.find_next_failure_ns(sender, now_ns) <= setup_end_ns) {
    return state_.queue.release(packet);
  }
  packet.time_ns = setup_end_ns;
  packet.key = make_control_key(sender, held_packet_count_++);
  state_.queue.schedule(packet);
}

void ControlPackets::offer_held_packet(Event& packet) {
  offer_packet(packet, *state_.transmitters.find_transmitter(packet.node, packet.destination));
}

void ControlPackets::offer_packet(Event& packet, Transmitter& transmitter) {
  const LinkClass& link_class = state_.model.link_classes[transmitter.link_class];
  const TimeNs now_ns = packet.time_ns;
  const TimeNs wait_ns = transmitter.get_wait_ns(now_ns);
  if (wait_ns > link_class.max_wait_ns) return state_.queue.release(packet);
  const TimeNs send_ns = now_ns + wait_ns + link_class.serialization_ns[packet.size_bytes];
  transmitter.busy_until_ns = send_ns;

  const FailureSchedule& failures = state_.model.failures;
  const auto draw_loss = [&] {
    return to_unit_interval(draw_random_bits(state_.model.scenario.seed,
                                             RandomPurpose::kControlLoss, packet.node, send_ns,
                                             packet.destination)[0]);
  };
  if (failures.find_next_failure_ns(packet.node, now_ns) <= send_ns ||
      failures.get_links().is_failed_during(packet.node, packet.destination, now_ns, send_ns) ||
      (link_class.loss_probability > 0 && draw_loss() < link_class.loss_probability)) {
    return state_.queue.release(packet);
  }
  packet.time_ns = send_ns;
  // Unlike a counter, this id does not depend on the past, so time ranges can converge.
  packet.key = make_control_key(packet.node, send_ns);
  transmit_packet(packet, transmitter);
}

void ControlPackets::transmit_packet(Event& packet, const Transmitter& transmitter) {
  if (packet.time_ns >= state_.end_ns) return defer_packet(packet);
  packet.time_ns += state_.transmitters.get_delay_ns(transmitter, packet.time_ns);
  packet.node = packet.destination;
  packet.kind = EventKind::kControlArrival;
  if (packet.time_ns >= state_.end_ns) return defer_packet(packet);
  if (transmitter.is_local) return state_.queue.schedule(packet);
  propagator_.export_packet(packet, transmitter);
}

ByteView ControlPackets::receive_message(const Event& packet) {
  // The agent may send while it reads, which can move the attachments.
  received_content_.swap(state_.attachments.get_attachment(packet));
  state_.load.count_events(std::span(&packet, 1), [](const Event& event) { return event.node; });
  if (state_.options.records_output) {
    state_.recorder.record_control_arrival(hash_control_arrival(
        packet.get_control_sender(), packet.node, packet.size_bytes, packet.time_ns));
  }
  return received_content_;
}

void ControlPackets::defer_packet(const Event& packet) {
  deferred_packets_.emplace_back(packet, state_.attachments.get_attachment(packet));
  state_.queue.release(packet);
}

void ControlPackets::save_snapshots(SnapshotWriter& writer) {
  for (const auto& deferred : deferred_packets_) {
    writer.write_record(deferred.first.node, SnapshotKind::kControlPacket, [&](Bytes& payload) {
      append_value(payload, deferred.first);
      payload += deferred.second;
    });
  }
  deferred_packets_.clear();
  held_packet_count_ = 0;
}

void ControlPackets::restore_snapshot(ByteReader& payload) {
  Event& packet = state_.queue.store(payload.read_value<Event>());
  state_.attachments.get_attachment(packet) = payload.get_remaining();
  if (packet.kind == EventKind::kControlArrival) {
    return packet.time_ns < state_.end_ns ? state_.queue.schedule(packet) : defer_packet(packet);
  }
  const Transmitter* transmitter =
      state_.transmitters.find_transmitter(packet.node, packet.destination);
  if (transmitter == nullptr) return state_.queue.release(packet);
  transmit_packet(packet, *transmitter);
}

}  // namespace orbitwarp
