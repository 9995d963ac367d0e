// The steps of a hop that change no state: decoding its route, its delay, its digest and its
// arrival. Each is a short loop, so that the processor overlaps several vectors. The includer
// defines ORBITWARP_KERNEL as the target attribute of its instruction set.
#pragma once

#include "engine/core/calendar_queue.h"
#include "engine/core/kernel/key_sort.h"
#include "engine/core/kernel/vector_kernel.h"
#include "results/trace/record_hash.h"

namespace orbitwarp {

/// `Lanes` has the vector types and the operations that vector extensions do not express well.
template <typename Lanes>
class HopKernel {
 public:
  static constexpr VectorKernel make_kernel() {
    return {&index_events, &KeySort<Lanes>::sort_keys, &load_hops, &complete_hops};
  }

 private:
  using Words = typename Lanes::Words;
  using Doubles = typename Lanes::Doubles;
  static constexpr std::size_t kLaneCount = sizeof(Words) / sizeof(std::uint64_t);

  static constexpr std::uint64_t kControlKind =
      std::uint64_t{static_cast<std::uint8_t>(EventKind::kControlPacket)} << kKindShift;
  // The bit fields of a LinkEnd.
  static constexpr int kFlagShift = 32;
  static constexpr int kQueueShift = kFlagShift + LinkEnd::kFlagBits;

  static constexpr std::array<std::uint64_t, 8> kLaneIndices = {0, 1, 2, 3, 4, 5, 6, 7};

  ORBITWARP_KERNEL static Words load_words(const void* first) {
    Words words;
    std::memcpy(&words, first, sizeof words);
    return words;
  }
  ORBITWARP_KERNEL static void store_words(void* first, Words words) {
    std::memcpy(first, &words, sizeof words);
  }

  /// Words `2 * pair` and `2 * pair + 1` of one record for each lane.
  template <typename Record>
  ORBITWARP_KERNEL static std::array<Words, 2> load_columns(Record* const* records, int pair) {
    return Lanes::unzip_pairs(Lanes::load_pairs(records, pair),
                              Lanes::load_pairs(records + 1, pair));
  }

  ORBITWARP_KERNEL static HopMask get_zero_bits(Words words) {
    return Lanes::get_equal_bits(words, Words{});
  }
  /// Has arbitrary bits above the node.
  ORBITWARP_KERNEL static Words get_destinations(Words position, Words origin) {
    return position >> kDestinationShift | origin << (64 - kDestinationShift);
  }

  /// The vectors from the first to the second hop cover `hops`.
  static std::pair<std::size_t, std::size_t> get_bounds(HopMask hops) {
    return {std::countr_zero(hops) / kLaneCount * kLaneCount, std::bit_width(hops)};
  }

  [[gnu::flatten]] ORBITWARP_KERNEL static void index_events(std::span<Event> chunk,
                                                             const Event* next_chunk,
                                                             int bucket_bits, IndexCursor& cursor) {
    IndexCursor output = cursor;
    HopMask unrouted = 0;
    HopMask calls = 0;
    for (std::size_t first = 0; first < chunk.size(); first += kLaneCount) {
      std::array<const Event*, kLaneCount> events;
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
        events[lane] = chunk.data() + first + lane;
        prefetch(next_chunk + first + lane);
      }
      const auto [time_ns, position] = load_columns(events.data(), 0);
      const Words origin = load_columns(events.data(), 1)[0];
      const auto [first_route, second_route] = load_columns(events.data(), 2);
      const Words third_route = load_columns(events.data(), 3)[0];

      // Event::get_route_code in each lane.
      const Words word = (position & kHopMask) / (kOneHop * kRouteCodesPerWord);
      const Words later_route = word == 1 ? second_route : third_route;
      const Words route = word == 0 ? first_route : later_route;
      const Words word_count =
          (kMaxRouteWordCount ^ (position >> kKindShift & 2)) & -(position >> kHasRouteShift & 1);
      const Words code = word < word_count ? route >> (position / (kOneHop / 4) & 60) & kEndCode
                                           : Words{} + kEndCode;
      unrouted |= get_zero_bits(code ^ kEndCode) << first;

      const Words node = position & kNodeMask;
      const Words kind = (position & kKindMask) >> kKindShift;
      const Words delivery = (kind ^ static_cast<std::uint64_t>(EventKind::kTcpPacket)) |
                             ((get_destinations(position, origin) ^ position) & kNodeMask);
      calls |= (get_zero_bits(delivery) |
                get_zero_bits(kind ^ static_cast<std::uint64_t>(EventKind::kTcpTimer)))
               << first;
      const Words downlink_step = (get_destinations(position, origin) & kNodeMask) |
                                  std::uint64_t{Transmitter::kDownlinkOffset} << 32;
      const Words port_step = code == kEndCode ? Words{} : node | code << 32;
      store_words(output.step + first, code == kDownlinkCode ? downlink_step : port_step);
      store_words(
          static_cast<void*>(output.event + first),
          load_words(&kLaneIndices) * sizeof(Event) + reinterpret_cast<std::uintptr_t>(events[0]));
      const Words hash = Lanes::multiply_low_halves(node, Words{} + kNodeHashFactor) & UINT32_MAX;
      const auto keys = Lanes::get_low_halves((time_ns << 32 | hash) >> bucket_bits);
      std::memcpy(output.key + first, &keys, sizeof keys);
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLaneCount; ++lane)
        prefetch(output.node_table + output.step[first + lane].node);
    }
    const HopMask valid = ~HopMask{0} >> (HopBatch::kCapacity - chunk.size());
    for_each_hop(calls & valid, [&](std::size_t index) {
      const std::uint32_t id = get_tcp_endpoint_id(chunk[index]);
      prefetch(output.endpoint_table + id);
      *output.call++ = {static_cast<std::uint32_t>(output.index + index), id};
    });
    for_each_hop(unrouted & ~calls & valid,
                 [&](std::size_t index) { *output.unrouted_index++ = output.index + index; });
    const std::uint32_t count = chunk.size();
    cursor = {output.event + count, output.key + count, output.step + count, output.unrouted_index,
              output.index + count, output.node_table,  output.call,         output.endpoint_table};
  }

  ORBITWARP_KERNEL static Words broadcast_address(const void* address) {
    return Words{} + reinterpret_cast<std::uintptr_t>(address);
  }

  [[gnu::flatten]] ORBITWARP_KERNEL static void load_hops(HopBatch& batch, std::size_t count,
                                                          std::uint32_t stop_flags) {
    const Event* const* const packets = batch.packets;
    Transmitter* const* const transmitters = batch.transmitters;
    const Words transmitter_array = broadcast_address(batch.transmitter_array);
    const Words queue_table = broadcast_address(batch.queue_table);
    HopMask cell_hops = 0;
    for (std::size_t first = 0; first < count; first += kLaneCount) {
      const auto [enqueue_ns, position] = load_columns(packets + first, 0);
      const Words link = load_columns(transmitters + first, 3)[1];
      store_words(&batch.enqueue_ns[first], enqueue_ns);
      store_words(&batch.positions[first], position);
      store_words(&batch.links[first], link);
      store_words(static_cast<void*>(&batch.queues[first]),
                  transmitter_array + (link >> kQueueShift) * sizeof(Transmitter));
      const Words size_bytes = (position & kSizeMask) >> kSizeShift;
      const Words parameters =
          queue_table + ((link >> 24 & 255) << kSizeBits | size_bytes) * sizeof(QueueParameters);
      cell_hops |=
          get_zero_bits((link & (stop_flags | std::uint64_t{LinkEnd::kHasCellRate}) << kFlagShift) ^
                        std::uint64_t{LinkEnd::kHasCellRate} << kFlagShift)
          << first;
      store_words(static_cast<void*>(&batch.parameters[first]),
                  (link & std::uint64_t{stop_flags} << kFlagShift) == 0
                      ? parameters
                      : broadcast_address(&HopBatch::kStopParameters));
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) prefetch(batch.queues[first + lane]);
    }
    for_each_hop(cell_hops, [&](std::size_t hop) {
      batch.parameters[hop] =
          &(batch.cell_parameters[hop] = transmitters[hop]->compute_cell_parameters(
                (batch.positions[hop] & kSizeMask) >> kSizeShift));
    });
  }

  [[gnu::flatten]] ORBITWARP_KERNEL static HopResults complete_hops(HopBatch& batch,
                                                                    bool computes_digest,
                                                                    CalendarQueue& queue) {
    compute_arrivals(batch);
    const HopResults results =
        computes_digest ? classify_hops<true>(batch) : classify_hops<false>(batch);
    schedule_arrivals(batch, results.arrived & ~results.exported & ~results.delivered, queue);
    return results;
  }

  /// DelayCurve::get_delay_ns in each lane.
  ORBITWARP_KERNEL static void compute_arrivals(HopBatch& batch) {
    constexpr double kMinSquaredDelay = DelayCurve::kMinSquaredDelay;
    HopBatch::Column<TimeNs> known_ns;
    for_each_hop(batch.known_arrivals, [&](int hop) { known_ns[hop] = batch.arrive_ns[hop]; });
    const std::uint64_t start_ns = batch.start_ns;
    for (auto [first, end] = get_bounds(batch.accepted); first < end; first += kLaneCount) {
      const auto [constant, linear] = load_columns(&batch.transmitters[first], 0);
      const auto [quadratic, small_terms] = load_columns(&batch.transmitters[first], 1);
      const Words send_ns = load_words(&batch.send_ns[first]);
      const Doubles offset_s = Lanes::convert_to_doubles(send_ns - start_ns) * 1e-9;
      const Doubles squared_offset = offset_s * offset_s;
      const Doubles squared_delay =
          (Doubles(constant) + Doubles(linear) * offset_s) +
          (Doubles(quadratic) + Lanes::widen_floats(small_terms) * offset_s +
           Lanes::widen_floats(small_terms >> 32) * squared_offset) *
              squared_offset;
      const Doubles delay_ns = Lanes::compute_square_roots(
          squared_delay < kMinSquaredDelay ? Doubles{} + kMinSquaredDelay : squared_delay);
      store_words(&batch.arrive_ns[first], send_ns + Lanes::truncate_doubles(delay_ns + 0.5));
    }
    for_each_hop(batch.known_arrivals, [&](int hop) { batch.arrive_ns[hop] = known_ns[hop]; });
  }

  /// fold_product in each lane.
  ORBITWARP_KERNEL static Words fold_products(Words a, Words b) {
    const Words low = Lanes::multiply_low_halves(a, b);
    const Words first = Lanes::multiply_low_halves(a >> 32, b) + (low >> 32);
    const Words second = Lanes::multiply_low_halves(a, b >> 32) + (first & UINT32_MAX);
    const Words high =
        Lanes::multiply_low_halves(a >> 32, b >> 32) + (first >> 32) + (second >> 32);
    return high ^ (second << 32) ^ (low & UINT32_MAX);
  }

  /// hash_words in each lane.
  ORBITWARP_KERNEL static Words hash_lanes(const std::array<Words, 6>& words) {
    const Words first = fold_products(words[0] ^ kHashConstants[0], words[1] ^ kHashConstants[1]);
    const Words second = fold_products(words[2] ^ kHashConstants[2], words[3] ^ kHashConstants[3]);
    const Words third = fold_products(words[4] ^ kHashConstants[4], words[5] ^ kHashConstants[5]);
    return fold_products(first + third, second ^ third);
  }

  template <bool kComputesDigest>
  ORBITWARP_KERNEL static HopResults classify_hops(HopBatch& batch) {
    const std::uint64_t end_ns = batch.end_ns;
    const HopMask accepted = batch.accepted;
    const Event* const later_events = batch.later_events;
    Words digests{};
    HopMask arrived = 0;
    HopMask control = 0;
    HopMask unsampled = 0;
    HopMask exported = 0;
    HopMask delivered = 0;
    for (auto [first, end] = get_bounds(accepted); first < end; first += kLaneCount) {
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
        prefetch(batch.transmitters[HopBatch::kCapacity + first + lane]);
        prefetch(later_events + first + lane);
      }
      const auto [origin, key] = load_columns(&batch.packets[first], 1);
      const Words position = load_words(&batch.positions[first]);
      const Words link = load_words(&batch.links[first]);
      const Words send_ns = load_words(&batch.send_ns[first]);
      const Words arrive_ns = load_words(&batch.arrive_ns[first]);
      const Words receiver = link & kNodeMask;
      const Words kind_difference = (position & kKindMask) ^ kControlKind;
      // 1 or 0, from the signs of differences.
      const Words has_arrived = ((send_ns - end_ns) & (arrive_ns - end_ns)) >> 63 &
                                (accepted >> first) >> load_words(&kLaneIndices);

      const auto arrivals =
          Lanes::zip_words(arrive_ns, ((position & ~kNodeMask) | receiver) + kOneHop);
      store_words(&batch.arrival_words[first], arrivals[0]);
      store_words(&batch.arrival_words[first + kLaneCount / 2], arrivals[1]);
      arrived |= get_zero_bits(has_arrived ^ 1) << first;
      control |= get_zero_bits(kind_difference) << first;
      unsampled |= get_zero_bits(position & kSampledBit) << first;
      exported |= get_zero_bits(link & std::uint64_t{LinkEnd::kIsLocal} << kFlagShift) << first;
      delivered |= get_zero_bits(((link ^ get_destinations(position, origin)) & kNodeMask) |
                                 (position & kKindMask))
                   << first;
      if constexpr (kComputesDigest) {
        const Words is_packet_event = has_arrived & -kind_difference >> 63;
        digests += -is_packet_event &
                   hash_lanes({key & kTimerPacketId, load_words(&batch.enqueue_ns[first]),
                               key >> kPacketIdBits | (position & kNodeMask) << 32, send_ns,
                               receiver | (position & kSizeMask) | (position & kHopMask) << 24,
                               arrive_ns});
      }
    }
    std::uint64_t digest = 0;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) digest += digests[lane];
    return {.arrived = arrived,
            .packet_events = arrived & ~control,
            .digest = digest,
            .sampled = arrived & ~unsampled,
            .exported = arrived & exported,
            .delivered = arrived & delivered & ~exported};
  }

  template <bool kBypassesCache>
  ORBITWARP_KERNEL static void append_arrivals(const HopBatch& batch, HopMask hops,
                                               CalendarQueue::Lists::Appender appender,
                                               const HopBatch::Column<std::uint64_t>& lists) {
    const Event* const* const packets = batch.packets;
    for (; hops != 0; hops &= hops - 1) {
      const std::size_t hop = std::countr_zero(hops);
      const char* const packet = reinterpret_cast<const char*>(packets[hop]);
      char* const arrival = reinterpret_cast<char*>(&appender.append(lists[hop]));
      if (!kBypassesCache) prefetch(arrival + sizeof(Event));
#pragma GCC unroll 4
      for (std::size_t offset = 0; offset < sizeof(Event); offset += sizeof(Words)) {
        Words words = load_words(packet + offset);
        if (offset == 0) words = Lanes::replace_first_pair(words, &batch.arrival_words[hop]);
        if (kBypassesCache) {
          Lanes::stream_words(arrival + offset, words);
        } else {
          store_words(arrival + offset, words);
        }
      }
    }
  }

  ORBITWARP_KERNEL static void schedule_arrivals(const HopBatch& batch, HopMask hops,
                                                 CalendarQueue& queue) {
    const CalendarQueue::Ring ring = queue.get_ring();
    alignas(Words) HopBatch::Column<std::uint64_t> lists;
    HopMask ring_hops = 0;
    for (auto [first, end] = get_bounds(hops); first < end; first += kLaneCount) {
      const Words bucket = load_words(&batch.arrive_ns[first]) >> ring.bucket_bits;
      const Words distance = bucket - ring.first_bucket;
      ring_hops |= get_zero_bits((distance | (distance + 1)) & ~ring.mask) << first;
      store_words(&lists[first], bucket & ring.mask);
    }
    if (queue.exceeds_cache()) {
      append_arrivals<true>(batch, hops & ring_hops, ring.lists, lists);
    } else {
      append_arrivals<false>(batch, hops & ring_hops, ring.lists, lists);
    }
    for_each_hop(hops & ~ring_hops, [&](std::size_t hop) {
      batch.copy_arrival(hop, queue.allocate(batch.arrive_ns[hop]));
    });
  }
};

}  // namespace orbitwarp
