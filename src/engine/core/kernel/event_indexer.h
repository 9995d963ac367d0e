// Decodes the events of a bucket: their sort keys, their route steps and their endpoints. All of
// these have 32 bits, so a vector holds twice as many events as in the hop kernel. The includer
// defines ORBITWARP_KERNEL as the target attribute of its instruction set.
#pragma once

#include "engine/core/kernel/key_lanes.h"

namespace orbitwarp {

template <typename Lanes, typename Indices = KeyLaneIndices<Lanes>>
class EventIndexer;

template <typename Lanes, std::uint32_t... kLane>
class EventIndexer<Lanes, std::integer_sequence<std::uint32_t, kLane...>> : KeyLanes<Lanes> {
 public:
  /// See VectorKernel.
  [[gnu::flatten]] ORBITWARP_KERNEL static void index_events(std::span<Event> chunk,
                                                             const Event* next_chunk,
                                                             BucketIndex& index) {
    const std::uint32_t start = index.count;
    Columns columns;
    for (std::size_t first = 0; first < chunk.size(); first += kLaneCount) {
      (prefetch(next_chunk + first + kLane), ...);
      transpose_events(chunk.data() + first, first, columns);
    }
    const HopMask valid = ~HopMask{0} >> (HopBatch::kCapacity - chunk.size());
    const auto [calls, unrouted] = decode_events(chunk, columns, index);

    const std::uint32_t* const ids = index.endpoint_ids + start;
    const std::uint32_t* const endpoint_table = index.endpoint_table;
    std::uint32_t* call_end = index.call_end;
    for_each_hop(calls & valid, [&](std::size_t offset) {
      prefetch(endpoint_table + ids[offset]);
      *call_end++ = start + offset;
    });
    index.call_end = call_end;
    for_each_hop(unrouted & ~calls & valid,
                 [&](std::size_t offset) { *index.unrouted_end++ = start + offset; });
    index.count += chunk.size();
  }

 private:
  using Keys = typename Lanes::Keys;
  using Words = typename Lanes::Words;
  using Base = KeyLanes<Lanes>;
  using Base::kLaneCount;
  using Base::load_keys;
  using Base::store_keys;

  static constexpr std::uint32_t kCodesPerHalfWord = kRouteCodesPerWord / 2;
  // Positions in the high half of word 1.
  static constexpr int kHighKindShift = kKindShift - 32;
  static constexpr int kHighHasRouteShift = kHasRouteShift - 32;
  static constexpr int kHighDestinationShift = kDestinationShift - 32;

  struct alignas(Keys) Columns {
    using Column = HopBatch::Column<std::uint32_t>;
    /// The low half of `time_ns`.
    Column times;
    /// The halves of word 1.
    Column low_positions;
    Column high_positions;
    Column destinations;
    /// That of the endpoint which receives the packet.
    Column endpoint_ids;
    /// The index of the half word with the next route code, or with the direction of a TCP timer.
    Column selected_halves;
  };

  ORBITWARP_KERNEL static Keys get_kinds(Keys high_positions) {
    return high_positions >> kHighKindShift & (kKindMask >> kKindShift);
  }
  ORBITWARP_KERNEL static Keys match_kind(Keys kinds, EventKind kind) {
    return Keys(kinds == static_cast<std::uint32_t>(kind));
  }

  /// The four half words from `4 * quad` on, of one event for each lane.
  ORBITWARP_KERNEL static std::array<Keys, 4> load_half_words(const Event* events, int quad) {
    const auto [a, b] =
        Base::zip_quads(Lanes::load_quads(events, quad), Lanes::load_quads(events + 2, quad));
    const auto [c, d] =
        Base::zip_quads(Lanes::load_quads(events + 1, quad), Lanes::load_quads(events + 3, quad));
    const auto [first, second] = Base::zip_quads(a, c);
    const auto [third, fourth] = Base::zip_quads(b, d);
    return {first, second, third, fourth};
  }

  ORBITWARP_KERNEL static void transpose_events(const Event* events, std::size_t first,
                                                Columns& columns) {
    constexpr std::uint32_t kFirstRouteHalf = offsetof(Event, words) / sizeof(std::uint32_t);
    constexpr std::uint32_t kDirectionHalf = kFirstRouteHalf + 2 * kMaxRouteWordCount;
    const auto [time, high_time, low_position, high_position] = load_half_words(events, 0);
    const auto [low_origin, high_origin, low_key, high_key] = load_half_words(events, 1);
    store_keys(&columns.times[first], time);
    store_keys(&columns.low_positions[first], low_position);
    store_keys(&columns.high_positions[first], high_position);
    store_keys(&columns.destinations[first],
               (high_position >> kHighDestinationShift | low_origin << (64 - kDestinationShift)) &
                   kNodeMask);
    store_keys(&columns.endpoint_ids[first],
               (high_key >> (kPacketIdBits - 32)) * 2 + (~low_key & 1));
    const Keys route_half = low_position / (kOneHop * kCodesPerHalfWord) % 8 + kFirstRouteHalf;
    store_keys(&columns.selected_halves[first],
               match_kind(get_kinds(high_position), EventKind::kTcpTimer) != 0
                   ? Keys{} + kDirectionHalf
                   : route_half);
  }

  static std::uint32_t load_half_word(const Event& event, std::size_t index) {
    std::uint32_t half = 0;
    std::memcpy(&half, reinterpret_cast<const char*>(&event) + index * sizeof half, sizeof half);
    return half;
  }

  /// Returns the calls, and the events with kEndCode.
  ORBITWARP_KERNEL static std::pair<HopMask, HopMask> decode_events(std::span<Event> chunk,
                                                                    const Columns& columns,
                                                                    const BucketIndex& index) {
    constexpr std::array<std::uint64_t, kLaneCount> kOffsets = {kLane * sizeof(Event)...};
    const BucketIndex output = index;
    HopMask calls = 0;
    HopMask unrouted = 0;
    for (std::size_t first = 0; first < chunk.size(); first += kLaneCount) {
      const Event* const events = chunk.data() + first;
      const std::size_t position = output.count + first;
      const Keys selected{load_half_word(events[kLane], columns.selected_halves[first + kLane])...};
      const Keys low_position = load_keys(&columns.low_positions[first]);
      const Keys high_position = load_keys(&columns.high_positions[first]);
      const Keys destination = load_keys(&columns.destinations[first]);
      const Keys node = low_position & kNodeMask;
      const Keys kind = get_kinds(high_position);

      // Event::get_route_code in each lane.
      const Keys word_count =
          (kMaxRouteWordCount ^ (kind & 2)) & -(high_position >> kHighHasRouteShift & 1);
      const Keys has_code =
          Keys((low_position / (kOneHop * kRouteCodesPerWord) - word_count) >> 31);
      const Keys code =
          (selected >> (low_position / (kOneHop / 4) & 28) | (has_code - 1)) & kEndCode;
      const Keys is_unrouted = Keys(code == kEndCode);
      const auto is_downlink = code == kDownlinkCode;
      store_keys(output.step_nodes + position, is_downlink ? destination : node & ~is_unrouted);
      store_keys(output.step_offsets + position,
                 is_downlink ? Keys{} + Transmitter::kDownlinkOffset : code & ~is_unrouted);
      unrouted |= HopMask{Lanes::get_sign_bits(is_unrouted)} << first;

      // Event::is_tcp_call and get_tcp_endpoint_id in each lane.
      const Keys is_timer = match_kind(kind, EventKind::kTcpTimer);
      const Keys is_call =
          is_timer | (match_kind(kind, EventKind::kTcpPacket) & Keys(node == destination));
      const Keys id = load_keys(&columns.endpoint_ids[first]);
      store_keys(output.endpoint_ids + position, id ^ ((id ^ selected) & is_timer >> 31));
      calls |= HopMask{Lanes::get_sign_bits(is_call)} << first;

      const Keys key = load_keys(&columns.times[first]) << (32 - output.bucket_bits) |
                       (node * kNodeHashFactor) >> output.bucket_bits;
      store_keys(output.keys + position, (key & ~output.call_bit) | (is_call & output.call_bit));
#pragma GCC unroll 2
      for (std::size_t lane = 0; lane < kLaneCount; lane += kLaneCount / 2) {
        Words addresses;
        std::memcpy(&addresses, &kOffsets[lane], sizeof addresses);
        addresses += reinterpret_cast<std::uintptr_t>(events);
        std::memcpy(static_cast<void*>(output.events + position + lane), &addresses,
                    sizeof addresses);
      }
      (prefetch(output.node_table + output.step_nodes[position + kLane]), ...);
    }
    return {calls, unrouted};
  }
};

}  // namespace orbitwarp
