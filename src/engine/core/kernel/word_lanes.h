// Operations on vectors of 64-bit lanes. The includer defines ORBITWARP_KERNEL as the target
// attribute of its instruction set.
#pragma once

#include "base/hidden_value.h"
#include "engine/core/kernel/vector_kernel.h"
#include "results/trace/record_hash.h"

namespace orbitwarp {

template <typename Lanes>
struct WordLanes {
  using Words = typename Lanes::Words;
  static constexpr std::size_t kLaneCount = sizeof(Words) / sizeof(std::uint64_t);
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
  /// fold_product in each lane.
  ORBITWARP_KERNEL static Words fold_products(Words a, Words b) {
    const Words low = Lanes::multiply_low_halves(a, b);
    const Words first = Lanes::multiply_low_halves(a >> 32, b) + (low >> 32);
    const Words second = Lanes::multiply_low_halves(a, b >> 32) + (first & UINT32_MAX);
    const Words high =
        Lanes::multiply_low_halves(a >> 32, b >> 32) + (first >> 32) + (second >> 32);
    return high ^ Lanes::join_halves(low, second << 32);
  }

  /// hash_words in each lane.
  ORBITWARP_KERNEL static Words hash_lanes(const std::array<Words, 6>& words) {
    static constexpr std::array<Words, 6> kConstants = {
        Words{} + kHashConstants[0], Words{} + kHashConstants[1], Words{} + kHashConstants[2],
        Words{} + kHashConstants[3], Words{} + kHashConstants[4], Words{} + kHashConstants[5]};
    const auto& constants = hide_value(kConstants);
    const Words first = fold_products(words[0] ^ constants[0], words[1] ^ constants[1]);
    const Words second = fold_products(words[2] ^ constants[2], words[3] ^ constants[3]);
    const Words third = fold_products(words[4] ^ constants[4], words[5] ^ constants[5]);
    return fold_products(first + third, second ^ third);
  }

  ORBITWARP_KERNEL static std::uint64_t sum_lanes(Words words) {
    std::uint64_t sum = 0;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) sum += words[lane];
    return sum;
  }
};

}  // namespace orbitwarp
