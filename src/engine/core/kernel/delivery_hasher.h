// The hashes of delivered packets. The includer defines ORBITWARP_KERNEL as the target attribute of
// its instruction set.
#pragma once

#include "engine/core/kernel/word_lanes.h"

namespace orbitwarp {

template <typename Lanes>
class DeliveryHasher : WordLanes<Lanes> {
 public:
  /// See VectorKernel.
  [[gnu::flatten]] ORBITWARP_KERNEL static DeliveryHashes hash_deliveries(
      const Event* const* packets, std::size_t count, const PacketSampler& sampler) {
    static constexpr std::array<Words, 4> kConstants = {
        Words{} + kNodeMask, Words{} + (kSizeMask >> kSizeShift), Words{} + (kHopMask >> 8),
        Words{} + ~static_cast<std::uint64_t>(Outcome::kDelivered)};
    const auto& [node_mask, size_mask, hop_mask, outcome] = hide_value(kConstants);
    const HopMask valid = ~HopMask{0} >> (HopBatch::kCapacity - count);
    alignas(Words) HopBatch::Column<std::uint64_t> keys;
    Words valid_bits = (Words{} + valid) >> Base::load_words(&Base::kLaneIndices);
    Words digests{};
    for (std::size_t first = 0; first < count; first += kLaneCount, valid_bits >>= kLaneCount) {
      const auto [time_ns, position] = Base::load_columns(packets + first, 0);
      const auto [origin, key] = Base::load_columns(packets + first, 1);
      Base::store_words(&keys[first], key);
      // hash_record of a PacketRecord.
      digests += -(valid_bits & 1) &
                 Base::hash_lanes(
                     {key & kTimerPacketId, origin >> kCreatedShift,
                      key >> kPacketIdBits | (position & node_mask) << 32, time_ns,
                      (position >> kSizeShift & size_mask) | (position >> 8 & hop_mask), outcome});
    }
    return {Base::sum_lanes(digests), find_candidates(keys, count, sampler) & valid};
  }

 private:
  using Base = WordLanes<Lanes>;
  using Words = typename Lanes::Words;
  using Base::kLaneCount;

  ORBITWARP_KERNEL static HopMask find_candidates(const HopBatch::Column<std::uint64_t>& keys,
                                                  std::size_t count, const PacketSampler& sampler) {
    const std::uint64_t threshold = sampler.get_threshold();
    const std::uint64_t end_flow = sampler.get_end_special_flow();
    if (end_flow >= kFirstControlFlow) return ~HopMask{0};
    if (end_flow == 0 && threshold == 0) return 0;
    // hash_words with four words of 0.
    const Words second = Words{} + fold_product(kHashConstants[2], kHashConstants[3]);
    const Words third = Words{} + fold_product(kHashConstants[4], kHashConstants[5]);
    const std::array<Words, 4> constants = {Words{} + kHashConstants[0],
                                            Words{} + kHashConstants[1], third, second ^ third};
    const auto& [packet_constant, flow_constant, addend, factor] = hide_value(constants);
    HopMask candidates = 0;
    for (std::size_t first = 0; first < count; first += kLaneCount) {
      const Words key = Base::load_words(&keys[first]);
      const Words flow = key >> kPacketIdBits;
      const Words hash = Base::fold_products(
          Base::fold_products((key & kTimerPacketId) ^ packet_constant, flow ^ flow_constant) +
              addend,
          factor);
      candidates |= Base::get_bit_mask((hash / 2 - threshold) | (flow - end_flow), 63) << first;
    }
    return candidates;
  }
};

}  // namespace orbitwarp
