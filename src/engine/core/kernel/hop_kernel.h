// The steps of a hop that change no state: its delay, its digest and its arrival.
// Each is a short loop, so that the processor overlaps several vectors. The includer
// defines ORBITWARP_KERNEL as the target attribute of its instruction set.
#pragma once

#include "base/hidden_value.h"
#include "engine/core/calendar_queue.h"
#include "engine/core/kernel/event_indexer.h"
#include "engine/core/kernel/key_sort.h"
#include "engine/core/kernel/vector_kernel.h"
#include "results/trace/record_hash.h"

namespace orbitwarp {

/// `Lanes` has the vector types and the operations that vector extensions do not express well.
template <typename Lanes>
class HopKernel {
 public:
  static constexpr VectorKernel make_kernel() {
    return {&EventIndexer<Lanes>::index_events,
            &KeySort<Lanes>::sort_keys,
            &KeySort<Lanes>::separate_calls,
            &load_hops,
            &complete_hops,
            &schedule_arrivals};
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
  /// The lanes in which `bit` is set.
  ORBITWARP_KERNEL static HopMask get_bit_mask(Words words, int bit) {
    return Lanes::get_sign_bits(words << (63 - bit));
  }
  /// Has arbitrary bits above the node.
  ORBITWARP_KERNEL static Words get_destinations(Words position, Words origin) {
    return position >> kDestinationShift | origin << (64 - kDestinationShift);
  }

  /// The vectors from the first to the second hop cover `hops`.
  static std::pair<std::size_t, std::size_t> get_bounds(HopMask hops) {
    return {std::countr_zero(hops) / kLaneCount * kLaneCount, std::bit_width(hops)};
  }

  ORBITWARP_KERNEL static Words broadcast_address(const void* address) {
    return Words{} + reinterpret_cast<std::uintptr_t>(address);
  }

  [[gnu::flatten]] ORBITWARP_KERNEL static HopMask load_hops(HopBatch& batch, std::size_t count,
                                                             std::uint32_t stop_flags) {
    const Event* const* const packets = batch.packets;
    Transmitter* const* const transmitters = batch.transmitters;
    const Words transmitter_array = broadcast_address(batch.transmitter_array);
    const Words queue_table = broadcast_address(batch.queue_table);
    HopMask cell_hops = 0;
    HopMask plain_hops = 0;
    HopMask local_hops = 0;
    HopMask access_hops = 0;
    HopMask burst_hops = 0;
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
      store_words(static_cast<void*>(&batch.parameters[first]), parameters);
      cell_hops |= get_bit_mask(link, kFlagShift + std::countr_zero(LinkEnd::kHasCellRate))
                   << first;
      local_hops |= get_bit_mask(link, kFlagShift + std::countr_zero(LinkEnd::kIsLocal)) << first;
      access_hops |= get_bit_mask(link, kFlagShift + std::countr_zero(LinkEnd::kHasAccessRules))
                     << first;
      burst_hops |= get_bit_mask(link, kFlagShift + std::countr_zero(LinkEnd::kHasLossBursts))
                    << first;
      plain_hops |= get_zero_bits(link & std::uint64_t{stop_flags} << kFlagShift) << first;
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) prefetch(batch.queues[first + lane]);
    }
    batch.access_hops = access_hops;
    batch.burst_hops = burst_hops;
    for_each_hop(cell_hops & plain_hops & ~access_hops, [&](std::size_t hop) {
      batch.parameters[hop] =
          &(batch.cell_parameters[hop] = transmitters[hop]->compute_cell_parameters(
                (batch.positions[hop] & kSizeMask) >> kSizeShift));
    });
    batch.local_hops = local_hops;
    return ~plain_hops;
  }

  [[gnu::flatten]] ORBITWARP_KERNEL static HopResults complete_hops(HopBatch& batch,
                                                                    bool computes_digest,
                                                                    CalendarQueue& queue) {
    compute_arrivals(batch);
    HopResults results = classify_hops(batch);
    if (computes_digest && results.packet_events != 0)
      results.digest = compute_digest(batch, results.packet_events);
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
          Lanes::get_maxima(Doubles{} + kMinSquaredDelay, squared_delay));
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
    return high ^ Lanes::join_halves(low, second << 32);
  }

  /// The sum of hash_record over `hops`, which must not be empty.
  ORBITWARP_KERNEL static std::uint64_t compute_digest(const HopBatch& batch, HopMask hops) {
    static constexpr std::array<Words, 9> kConstants = {
        Words{} + kHashConstants[0], Words{} + kHashConstants[1], Words{} + kHashConstants[2],
        Words{} + kHashConstants[3], Words{} + kHashConstants[4], Words{} + kHashConstants[5],
        Words{} + kNodeMask,         Words{} + kSizeMask,         Words{} + kHopMask};
    const auto& [c0, c1, c2, c3, c4, c5, node_mask, size_mask, hop_mask] = hide_value(kConstants);
    const Event* const later_events = batch.later_events;
    auto [first, end] = get_bounds(hops);
    Words hop_bits = (Words{} + (hops >> first)) >> load_words(&kLaneIndices);
    Words digests{};
    for (; first < end; first += kLaneCount, hop_bits >>= kLaneCount) {
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) prefetch(later_events + first + lane);
      const Words key = load_words(&batch.keys[first]);
      const Words position = load_words(&batch.positions[first]);
      const Words receiver = load_words(&batch.links[first]) & node_mask;
      // hash_words in each lane.
      const Words a =
          fold_products((key & kTimerPacketId) ^ c0, load_words(&batch.enqueue_ns[first]) ^ c1);
      const Words b = fold_products((key >> kPacketIdBits | (position & node_mask) << 32) ^ c2,
                                    load_words(&batch.send_ns[first]) ^ c3);
      const Words c =
          fold_products((receiver | (position & size_mask) | (position & hop_mask) << 24) ^ c4,
                        load_words(&batch.arrive_ns[first]) ^ c5);
      digests += -(hop_bits & 1) & fold_products(a + c, b ^ c);
    }
    std::uint64_t digest = 0;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) digest += digests[lane];
    return digest;
  }

  ORBITWARP_KERNEL static HopResults classify_hops(HopBatch& batch) {
    const std::uint64_t end_ns = batch.end_ns;
    const Event* const* const packets = batch.packets;
    const Transmitter* const* const later_transmitters = batch.transmitters + HopBatch::kCapacity;
    HopMask arrived = 0;
    HopMask control = 0;
    HopMask sampled = 0;
    const HopMask local = batch.local_hops;
    HopMask delivered = 0;
    for (auto [first, end] = get_bounds(batch.accepted); first < end; first += kLaneCount) {
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLaneCount; ++lane)
        prefetch(later_transmitters[first + lane]);
      const auto [origin, key] = load_columns(packets + first, 1);
      const Words position = load_words(&batch.positions[first]);
      const Words link = load_words(&batch.links[first]);
      const Words arrive_ns = load_words(&batch.arrive_ns[first]);
      const Words kind = position & kKindMask;
      const auto arrivals =
          Lanes::zip_words(arrive_ns, (position ^ ((position ^ link) & kNodeMask)) + kOneHop);
      store_words(&batch.keys[first], key);
      store_words(&batch.arrival_words[first], arrivals[0]);
      store_words(&batch.arrival_words[first + kLaneCount / 2], arrivals[1]);
      arrived |=
          get_bit_mask((load_words(&batch.send_ns[first]) - end_ns) & (arrive_ns - end_ns), 63)
          << first;
      control |= HopMask{Lanes::get_equal_bits(kind, Words{} + kControlKind)} << first;
      sampled |= get_bit_mask(position, std::countr_zero(kSampledBit)) << first;
      delivered |= get_zero_bits(((link ^ get_destinations(position, origin)) & kNodeMask) | kind)
                   << first;
    }
    arrived &= batch.accepted;
    return {.arrived = arrived,
            .packet_events = arrived & ~control,
            .sampled = arrived & sampled,
            .exported = arrived & ~local,
            .delivered = arrived & delivered & local,
            .exported_deliveries = arrived & delivered & ~local};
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

  [[gnu::flatten]] ORBITWARP_KERNEL static void schedule_arrivals(const HopBatch& batch,
                                                                  HopMask hops,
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
