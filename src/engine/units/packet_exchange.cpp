#include "engine/units/packet_exchange.h"

namespace orbitwarp {
namespace {

std::uint64_t hash_arrival(const Event& packet, TimeNs arrive_ns, NodeId receiver) {
  constexpr std::uint64_t kOddMultiplier = 0x9E3779B97F4A7C15;
  return ((arrive_ns * kOddMultiplier + packet.created_ns) * kOddMultiplier + receiver) ^
         packet.key;
}

}  // namespace

UnitId PacketExchange::find_unit(const Event& packet) {
  const UnitMap& map = state_.units.get_map();
  const NodeId node = packet.node;
  if (!map.is_divided(node)) return map.get_node_unit(node);
  if (packet.is_at_destination())
    return map.get_endpoint_unit(node, get_receiving_endpoint_id(packet.key));
  // The base drops a packet that has no next hop. A failure is left to the unit of that hop.
  if (packet.hop_count == kMaxHopCount) return node;
  const PlannedHop hop = state_.next_hops.predict_hop(packet);
  if (hop.port != kNoPort) return map.get_port_unit(node, hop.port);
  if (hop.receiver == kNoNode) return node;
  const UnitId unit = map.find_transmitter_unit(state_.transmitters.get_plan(), node, hop.receiver);
  return unit == kNoUnit ? node : unit;
}

inline void PacketExchange::copy_to_outbox(const HopBatch& batch, std::size_t hop,
                                           ReceiverIndex receiver) {
  auto* const arrival = reinterpret_cast<Event*>(outbox_.allocate(receiver, sizeof(Event)));
  prefetch(arrival + 1);
  batch.copy_arrival(hop, *arrival);
}

inline void PacketExchange::export_packet(const Event& packet, const LinkReceivers& receivers) {
  const auto send = [&](ReceiverIndex receiver) {
    if (receiver == kNoReceiver) return;
    if (packet.has_attachment()) state_.attachments.export_fragments(packet, receiver, outbox_);
    outbox_.add(receiver, view_bytes(packet));
  };
  std::ranges::for_each(receivers.others, send);
  std::ranges::for_each(state_.units.get_further_receivers(receivers), send);
  earliest_export_ns_ = std::min(earliest_export_ns_, packet.time_ns);
  if (receivers.includes_sender) return;
  transfer_balance_ += hash_arrival(packet, packet.time_ns, packet.node);
  state_.attachments.release(packet);
}

ORBITWARP_HOT_LOOP HopMask PacketExchange::add_slots(const HopBatch& batch, HopMask hops,
                                                     EntryIndices& entries) {
  HopBatch::Column<std::uint8_t> codes;
  HopMask local = 0;
  for_each_hop(hops, [&](std::size_t hop) {
    const Event& packet = *batch.packets[hop];
    codes[hop] = packet.get_route_code(packet.hop_count + 1) |
                 (state_.next_hops.follows_source_routes(batch.arrive_ns[hop]) ? 0 : kEndCode);
    const ReceiverRow& row = state_.transmitters.get_receiver_row(*batch.transmitters[hop]);
    local |= HopMask{row.local_codes >> codes[hop] & 1U} << hop;
  });
  const UnitMap& map = state_.units.get_map();
  HopMask deliveries = 0;
  HopMask downlinks = 0;
  HopMask unrouted = 0;
  for_each_hop(hops & ~local, [&](std::size_t hop) {
    const std::uint32_t code = codes[hop];
    const ReceiverRow& row = state_.transmitters.get_receiver_row(*batch.transmitters[hop]);
    entries[hop] +=
        (code + 1) * static_cast<std::uint32_t>(row.has_port_units & (code < kDownlinkCode));
    deliveries |=
        static_cast<HopMask>(batch.packets[hop]->get_destination() == batch.links[hop].receiver)
        << hop;
    downlinks |= static_cast<HopMask>(code == kDownlinkCode) << hop;
    unrouted |= static_cast<HopMask>(code == kEndCode) << hop;
  });
  for_each_hop(deliveries, [&](std::size_t hop) {
    entries[hop] += map.endpoint_slots[get_receiving_endpoint_id(batch.packets[hop]->key)];
  });
  for_each_hop(downlinks, [&](std::size_t hop) {
    entries[hop] += map.downlink_slots[batch.packets[hop]->get_destination() - map.router_count];
  });
  for_each_hop(unrouted & ~deliveries, [&](std::size_t hop) {
    Event arrival;
    batch.copy_arrival(hop, arrival);
    entries[hop] += map.get_slot(find_unit(arrival));
  });
  return local;
}

ORBITWARP_HOT_LOOP HopMask PacketExchange::export_to_only_receivers(const HopBatch& batch,
                                                                    HopMask hops) {
  HopMask remaining = 0;
  TimeNs earliest_ns = earliest_export_ns_;
  std::uint64_t balance = transfer_balance_;
  for_each_hop(hops, [&](std::size_t hop) {
    const Event& packet = *batch.packets[hop];
    const ReceiverIndex receiver =
        state_.transmitters.get_receiver_row(*batch.transmitters[hop]).only_receiver;
    if (receiver == ReceiverRow::kNoOnlyReceiver || packet.has_routing_header ||
        packet.kind == EventKind::kControlPacket) [[unlikely]] {
      remaining |= HopMask{1} << hop;
      return;
    }
    earliest_ns = std::min(earliest_ns, batch.arrive_ns[hop]);
    balance += hash_arrival(packet, batch.arrive_ns[hop], batch.links[hop].receiver);
    copy_to_outbox(batch, hop, receiver);
  });
  earliest_export_ns_ = earliest_ns;
  transfer_balance_ = balance;
  return remaining;
}

ORBITWARP_HOT_LOOP void PacketExchange::export_to_receiver_lists(const HopBatch& batch,
                                                                 HopMask hops, HopMask deliveries) {
  // The kinds of links alternate unpredictably, so each kind gets a loop instead of a branch.
  EntryIndices entries;
  HopMask divided = 0;
  for_each_hop(hops, [&](std::size_t hop) {
    const ReceiverRow& row = state_.transmitters.get_receiver_row(*batch.transmitters[hop]);
    entries[hop] = row.first_index;
    divided |= static_cast<HopMask>(row.depends_on_slot) << hop;
  });
  HopMask kept = divided == 0 ? 0 : add_slots(batch, divided, entries);

  HopBatch::Column<std::array<ReceiverIndex, 2>> others;
  std::array<HopMask, 2> sent{};
  for_each_hop(hops & ~kept, [&](std::size_t hop) {
    const Event& packet = *batch.packets[hop];
    const LinkReceivers& receivers = state_.units.get_receivers(entries[hop]);
    const auto kept_bit = static_cast<HopMask>(receivers.includes_sender);
    kept |= kept_bit << hop;
    if (packet.has_attachment() || receivers.further_count > 0) [[unlikely]] {
      Event arrival;
      batch.copy_arrival(hop, arrival);
      return export_packet(arrival, receivers);
    }
    earliest_export_ns_ = std::min(earliest_export_ns_, batch.arrive_ns[hop]);
    others[hop] = receivers.others;
    sent[0] |= static_cast<HopMask>(receivers.others[0] != kNoReceiver) << hop;
    sent[1] |= static_cast<HopMask>(receivers.others[1] != kNoReceiver) << hop;
    transfer_balance_ +=
        hash_arrival(packet, batch.arrive_ns[hop], batch.links[hop].receiver) & (kept_bit - 1);
  });
  for_each_hop(sent[0], [&](std::size_t hop) { copy_to_outbox(batch, hop, others[hop][0]); });
  for_each_hop(sent[1], [&](std::size_t hop) { copy_to_outbox(batch, hop, others[hop][1]); });
  if (kept == 0) return;
  kernel_.schedule_arrivals(batch, kept & ~deliveries, state_.queue);
  for_each_hop(kept & deliveries, [&](std::size_t hop) {
    Event arrival;
    batch.copy_arrival(hop, arrival);
    scheduler_.schedule_arrival(arrival);
  });
}

void PacketExchange::export_arrivals(const HopBatch& batch, HopMask hops, HopMask deliveries) {
  hops = export_to_only_receivers(batch, hops);
  if (hops != 0) export_to_receiver_lists(batch, hops, deliveries);
}

bool PacketExchange::export_created_packet(const Event& packet, std::uint16_t export_index,
                                           std::uint64_t cause_key) {
  const LinkReceivers& receivers = state_.units.get_export_receivers(export_index);
  if (packet.time_ns > state_.queue.get_clock_ns()) [[likely]] {
    export_packet(packet, receivers);
  } else {
    Event response = packet;
    response.is_response = true;
    response.created_ns = cause_key & kTimerPacketId;
    export_packet(response, receivers);
  }
  return receivers.includes_sender;
}

[[gnu::noinline]] void PacketExchange::import_response(Event packet) {
  const std::uint64_t cause_key = make_packet_key(packet.get_flow(), packet.created_ns);
  packet.is_response = false;
  packet.created_ns = packet.time_ns;
  std::vector<Event>& packets = responses_[{packet.time_ns, NodeId{packet.node}, cause_key}];
  if (packets.empty()) {
    state_.queue.schedule(
        make_node_timer(packet.time_ns, packet.node, NodeTimer::kResponses, cause_key));
  }
  packets.push_back(packet);
}

std::vector<Event> PacketExchange::take_responses(const Event& timer) {
  std::vector<Event> packets =
      std::move(responses_.extract({timer.time_ns, NodeId{timer.node}, timer.key}).mapped());
  std::ranges::sort(packets, {}, &Event::key);
  return packets;
}

ORBITWARP_HOT_LOOP void PacketExchange::schedule_imported_packets(std::span<const Event> packets) {
  for (const Event& packet : packets) {
    if (packet.kind == EventKind::kFragment) [[unlikely]] {
      state_.attachments.import_fragment(packet);
      continue;
    }
    transfer_balance_ -= hash_arrival(packet, packet.time_ns, packet.node);
    if (packet.has_attachment()) [[unlikely]] {
      state_.attachments.attach_fragments(state_.queue.allocate(packet.time_ns) = packet);
    } else if (packet.is_response) [[unlikely]] {
      import_response(packet);
    } else {
      scheduler_.schedule_arrival(packet);
    }
  }
}

void PacketExchange::import_packets(std::span<const Event> packets) {
  schedule_imported_packets(packets);
}

}  // namespace orbitwarp
