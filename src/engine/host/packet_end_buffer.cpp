#include "engine/host/packet_end_buffer.h"

#include <bit>

#include "base/parallel.h"

namespace orbitwarp {

PacketEndBuffer::PacketEndBuffer(PartitionState& state) : state_(state) {
  constexpr std::size_t kEndsPerList = 16384;
  constexpr std::size_t kMinFlowsPerList = 8;
  const std::size_t flow_count = state.model.scenario.flows.size();
  const std::size_t max_list_count = 1 + state.options.max_buffered_ends / kEndsPerList;
  const int flow_bits = std::bit_width(std::max(flow_count / max_list_count, kMinFlowsPerList));
  key_shift_ = kPacketIdBits + flow_bits;
  lists_.resize((flow_count >> flow_bits) + 1);
}

void PacketEndBuffer::end_packet(const Event& packet, Outcome outcome) {
  state_.attachments.release(packet);
  if (!state_.options.records_output || !packet.is_flow_packet()) return;
  append_end(packet, packet.time_ns, packet.node, packet.hop_count, outcome);
  if (packet.kind == EventKind::kTcpPacket &&
      state_.recorder.is_packet_sampled(packet.get_flow(), packet.get_packet())) {
    record_tcp_header(packet, state_.model.find_traffic_table(packet.get_flow()));
  }
}

void PacketEndBuffer::record_tcp_header(const Event& packet, std::uint16_t table) const {
  // Only a packet capture reads these rows. Messages leave an application's segments without byte
  // numbers.
  if (state_.model.scenario.traffic[table].application ||
      !state_.recorder.passes_filter(packet.time_ns, packet.node, packet.node))
    return;
  const FlowId flow = packet.get_flow();
  const auto fields = wire_encoder_.encode_header(table, flow, packet.get_payload<TcpHeader>());
  state_.recorder.record_tcp_header({packet.get_packet(), flow, fields.sequence_number,
                                     fields.acknowledgment_number, fields.flags});
}

void PacketEndBuffer::record_packets(TimeNs clock_ns) {
  const unsigned thread_count = state_.options.choose_thread_count(lists_.get_used_capacity());
  while (recorders_.size() < thread_count) {
    recorders_.emplace_back(state_.model, state_.endpoints,
                            recorders_.empty() ? state_.recorder : state_.recorder.add_shard(),
                            key_shift_ - kPacketIdBits);
  }
  run_in_parallel(lists_.get_list_count(), thread_count, [&](std::size_t list, unsigned thread) {
    if (!lists_.is_empty(list)) recorders_[thread].record_list(lists_, list, clock_ns);
  });
  for (std::size_t list = 0; list < lists_.get_list_count(); ++list) lists_.clear(list);
  for (PacketEndRecorder& recorder : recorders_) {
    for (const PacketEnd& end : recorder.finish_pass()) lists_.append(end.key >> key_shift_) = end;
  }
  retained_capacity_ = lists_.get_used_capacity();
}

void PacketEndBuffer::drain_packets(const std::function<void(const Event&, Outcome)>& visit) {
  for (std::size_t list = 0; list < lists_.get_list_count(); ++list) {
    lists_.for_each_chunk(list, [&](std::span<const PacketEnd> chunk, const PacketEnd*) {
      for (const PacketEnd& end : chunk) {
        const Scenario& scenario = state_.model.scenario;
        const std::uint16_t table = state_.model.find_traffic_table(end.get_flow());
        Event packet{.time_ns = end.ended_ns,
                     .node = end.last_node,
                     .hop_count = end.hop_count,
                     .size_bytes = end.size_bytes,
                     .kind = get_packet_kind(scenario.traffic[table].protocol),
                     .created_ns = static_cast<std::uint64_t>(end.created_ns),
                     .key = end.key};
        packet.set_destination(
            get_packet_destination(scenario.flows[end.get_flow()], end.get_packet()));
        visit(packet, end.outcome);
      }
    });
    lists_.clear(list);
  }
  retained_capacity_ = 0;
}

}  // namespace orbitwarp
