#include "engine/host/packet_end_recorder.h"

#include <bit>
#include <numeric>

namespace orbitwarp {
namespace {

bool is_delivery(const PacketEnd& packet, unsigned direction) {
  return packet.outcome == Outcome::kDelivered && packet.key % 2 == direction;
}

std::pair<TimeNs, std::uint64_t> get_delivery_order(const PacketEnd& packet) {
  return {packet.ended_ns, packet.key};
}

/// One pass of a radix sort of the ends that `for_each_end(visit)` lists. The digit is `bit_count`
/// bits of the flow, from `first_bit` on.
std::span<PacketEnd> distribute_ends(auto for_each_end, int first_bit, int bit_count,
                                     std::vector<std::uint32_t>& offset_buffer, PacketEnd* output) {
  const int shift = kPacketIdBits + first_bit;
  const std::uint64_t mask = (1U << bit_count) - 1;
  offset_buffer.assign(mask + 1, 0);
  std::uint32_t* const offsets = offset_buffer.data();
  for_each_end([=](const PacketEnd& end) { ++offsets[end.key >> shift & mask]; });
  std::exclusive_scan(offsets, offsets + mask + 1, offsets, 0U);
  for_each_end([=](const PacketEnd& end) { output[offsets[end.key >> shift & mask]++] = end; });
  return {output, offsets[mask]};
}

}  // namespace

ORBITWARP_HOT_LOOP std::span<PacketEnd> PacketEndRecorder::sort_past_ends(
    const PacketEndLists& lists, std::size_t list, TimeNs clock_ns) {
  std::size_t count = 0;
  lists.for_each_chunk(list, [&](auto chunk, const PacketEnd*) { count += chunk.size(); });
  const auto get_buffer = [&](std::size_t pass) {
    LargeVector<PacketEnd>& buffer = sort_buffers_[pass % 2];
    if (buffer.size() < count) buffer.resize(count);
    return buffer.data();
  };
  const std::size_t future_count = future_ends_.size();
  const auto for_each_past_end = [&](auto visit) {
    future_ends_.resize(future_count);
    lists.for_each_chunk(list, [&](std::span<const PacketEnd> chunk, const PacketEnd* next) {
      for (const PacketEnd& end : chunk) {
        prefetch(next++);
        if (end.ended_ns < clock_ns) [[likely]] {
          visit(end);
        } else {
          future_ends_.push_back(end);
        }
      }
    });
  };
  // A digit has at most a few times as many values as there are ends.
  const int digit_bits =
      std::min<int>({static_cast<int>(std::bit_width(count)) + 2, 14, flow_bits_});
  std::span ends = distribute_ends(for_each_past_end, 0, digit_bits, offsets_, get_buffer(0));
  for (int bit = digit_bits; bit < flow_bits_; bit += digit_bits) {
    ends = distribute_ends([=](auto visit) { std::ranges::for_each(ends, visit); }, bit,
                           std::min(digit_bits, flow_bits_ - bit), offsets_,
                           get_buffer(bit / digit_bits));
  }
  return ends;
}

void PacketEndRecorder::record_list(const PacketEndLists& lists, std::size_t list,
                                    TimeNs clock_ns) {
  const std::span<PacketEnd> ends = sort_past_ends(lists, list, clock_ns);
  if (ends.empty()) return;
  record_flows(ends);
  recorder_.save_packet_rows(ends);
}

std::vector<PacketEnd> PacketEndRecorder::finish_pass() {
  recorder_.flush_packet_rows();
  return std::exchange(future_ends_, {});
}

bool PacketEndRecorder::try_record_deliveries(std::span<const PacketEnd> packets,
                                              std::uint16_t table) {
  const PacketEnd& first = packets.front();
  const unsigned direction = first.key % 2;
  FlowReceiver::History& history = endpoints_.get_history(first);
  FlowReceiver receiver{history};
  const PacketEnd* previous = &first;
  for (const PacketEnd& packet : packets) {
    if (!is_delivery(packet, direction)) continue;
    if (packet.ended_ns <= previous->ended_ns &&
        get_delivery_order(packet) < get_delivery_order(*previous)) [[unlikely]] {
      return false;
    }
    receiver.add_delivery(packet.get_packet(), packet.get_delay_ns(), packet.size_bytes);
    previous = &packet;
  }
  if (history.last_delay_ns == FlowReceiver::History::kDetached)
    recorder_.record_first_delay(first.get_flow(), direction, first.get_delay_ns());
  history = receiver.history;
  // The copy lets `receiver` stay in registers.
  recorder_.record_deliveries(first.get_flow(), table, direction, FlowReceiver(receiver));
  return true;
}

void PacketEndRecorder::record_deliveries(std::span<const PacketEnd> packets, std::uint16_t table) {
  const Protocol protocol = model_.scenario.traffic[table].protocol;
  // EndpointDriver counts TCP deliveries.
  if (protocol == Protocol::kTcp) return;
  if (protocol == Protocol::kUdp && is_delivery(packets.front(), 0) &&
      try_record_deliveries(packets, table))
    return;
  if (sorted_deliveries_.size() < packets.size()) sorted_deliveries_.resize(packets.size());
  for (const unsigned direction : {0, 1}) {
    // The directions alternate unpredictably, so this does not branch.
    PacketEnd* end = sorted_deliveries_.data();
    for (const PacketEnd& packet : packets) {
      *end = packet;
      end += (static_cast<unsigned>(packet.outcome) | (packet.key % 2 ^ direction)) == 0 ? 1 : 0;
    }
    const std::span deliveries(sorted_deliveries_.data(), end);
    if (deliveries.empty() || try_record_deliveries(deliveries, table)) continue;
    std::ranges::sort(deliveries, {}, get_delivery_order);
    try_record_deliveries(deliveries, table);
  }
}

void PacketEndRecorder::record_flows(std::span<const PacketEnd> ends) {
  offsets_.resize(std::min(ends.size(), std::size_t{1} << flow_bits_) + 1);
  std::uint32_t* const starts = offsets_.data();
  starts[0] = 0;
  std::size_t flow_count = 1;
  for (std::size_t index = 1; index < ends.size(); ++index) {
    starts[flow_count] = index;
    flow_count += ends[index].get_flow() != ends[index - 1].get_flow() ? 1 : 0;
  }
  starts[flow_count] = ends.size();

  constexpr std::size_t kPrefetchDistance = 4;
  const auto get_first_end = [&](std::size_t flow) -> const PacketEnd& {
    return ends[starts[std::min(flow, flow_count - 1)]];
  };
  for (std::size_t flow = 0; flow < flow_count; ++flow) {
    endpoints_.prefetch_history_index(get_first_end(flow + 2 * kPrefetchDistance));
    const PacketEnd& later = get_first_end(flow + kPrefetchDistance);
    if (later.outcome == Outcome::kDelivered) prefetch(&endpoints_.get_history(later));
    const std::span packets = ends.subspan(starts[flow], starts[flow + 1] - starts[flow]);
    const std::uint16_t table = model_.find_traffic_table(packets[0].get_flow());
    record_deliveries(packets, table);
    recorder_.record_packet_ends(packets, table);
  }
}

}  // namespace orbitwarp
