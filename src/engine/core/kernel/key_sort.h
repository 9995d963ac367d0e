// A bitonic sorting network over vectors of keys. No branch depends on a key. The includer defines
// ORBITWARP_KERNEL as the target attribute of its instruction set.
#pragma once

#include <bit>

#include "engine/core/kernel/key_lanes.h"

namespace orbitwarp {

template <typename Lanes, typename Indices = KeyLaneIndices<Lanes>>
class KeySort;

template <typename Lanes, std::uint32_t... kLane>
class KeySort<Lanes, std::integer_sequence<std::uint32_t, kLane...>> : KeyLanes<Lanes> {
 public:
  /// See VectorKernel.
  [[gnu::flatten]] ORBITWARP_KERNEL static bool sort_keys(std::uint32_t* keys, std::size_t count,
                                                          std::uint32_t index_mask,
                                                          const Transmitter* const* transmitters) {
    static_assert(kBlockLength <= VectorKernel::kPadding);
#pragma GCC unroll 4
    for (std::size_t offset = 0; offset < kBlockLength; offset += kLaneCount)
      store_keys(keys + count + offset, ~Keys{});
    // Prefetches in a row would wait for one another, so each block starts only a few.
    std::size_t prefetched_count = 0;
    for (std::uint32_t first = 0; first < count; first += kBlockLength) {
      Block block = load_block(keys + first);
#pragma GCC unroll 4
      for (std::uint32_t index = 0; index < block.size(); ++index) {
        block[index] = sort_groups<kLaneCount>((block[index] & ~index_mask) |
                                               (Keys{kLane...} + first + index * kLaneCount));
      }
      merge_sorted_vectors(block);
      store_block(keys + first, block);
      prefetch_vector(transmitters, prefetched_count);
    }
    for (std::size_t half = kBlockLength; half < count; half *= 2) {
      order_blocks(keys, count, half);
      for (std::size_t first = 0; first < count; first += kBlockLength) {
        Block block = load_block(keys + first);
        order_vectors(block[0], block[2]);
        order_vectors(block[1], block[3]);
        merge_halves(block);
        store_block(keys + first, block);
        if (prefetched_count < count) prefetch_vector(transmitters, prefetched_count);
      }
    }
    while (prefetched_count < count) prefetch_vector(transmitters, prefetched_count);

    // Padding without ties.
    store_keys(keys + count, Keys{kLane...} << 31);
    Keys least_differences = ~Keys{};
    for (std::size_t first = 0; first < count; first += kLaneCount) {
      least_differences =
          get_minima(least_differences, load_keys(keys + first) ^ load_keys(keys + first + 1));
    }
    return Lanes::get_sign_bits(Keys(least_differences / 2 <= index_mask)) != 0;
  }

  /// See VectorKernel. It relies on the padding of sort_keys.
  [[gnu::flatten]] ORBITWARP_KERNEL static void separate_calls(std::uint32_t* keys,
                                                               std::size_t count,
                                                               std::uint32_t call_bit,
                                                               std::uint32_t* call_keys,
                                                               std::uint32_t* call_positions) {
    const int shift = std::countl_zero(call_bit);
    Keys positions{kLane...};
    std::size_t call_count = 0;
    for (std::size_t first = 0; first < count; first += kLaneCount, positions += kLaneCount) {
      const Keys vector = load_keys(keys + first);
      const unsigned calls = Lanes::get_sign_bits(vector << shift);
      const Keys selected_keys = Lanes::compress_keys(vector, calls);
      const Keys selected_positions = Lanes::compress_keys(positions, calls);
      store_keys(keys + first - call_count,
                 Lanes::compress_keys(vector, calls ^ ((1U << kLaneCount) - 1)));
      store_keys(call_keys + call_count, selected_keys);
      store_keys(call_positions + call_count, selected_positions);
      call_count += std::popcount(calls);
    }
  }

 private:
  using Keys = typename Lanes::Keys;
  using Base = KeyLanes<Lanes>;
  using Base::kLaneCount;
  using Base::load_keys;
  using Base::store_keys;
  /// The steps within a block run in registers.
  using Block = std::array<Keys, 4>;
  static constexpr std::size_t kBlockLength = sizeof(Block) / sizeof(std::uint32_t);

  ORBITWARP_KERNEL static Keys get_minima(Keys a, Keys b) { return a < b ? a : b; }
  ORBITWARP_KERNEL static Keys get_maxima(Keys a, Keys b) { return a < b ? b : a; }

  /// Exchanges the lanes whose indices differ by the bits `kPattern`.
  template <std::uint32_t kPattern>
  ORBITWARP_KERNEL static Keys swap_lanes(Keys keys) {
    return __builtin_shufflevector(keys, keys, (kLane ^ kPattern)...);
  }

  /// Orders each pair of lanes that swap_lanes exchanges.
  template <std::uint32_t kPattern>
  ORBITWARP_KERNEL static Keys order_lanes(Keys keys) {
    const Keys swapped = swap_lanes<kPattern>(keys);
    return __builtin_shufflevector(get_minima(keys, swapped), get_maxima(keys, swapped),
                                   (kLane < (kLane ^ kPattern) ? kLane : kLane + kLaneCount)...);
  }

  /// Sorts each bitonic group of `kSize` lanes.
  template <std::uint32_t kSize>
  [[gnu::always_inline]] ORBITWARP_KERNEL static Keys merge_groups(Keys keys) {
    if constexpr (kSize > 1) keys = merge_groups<kSize / 2>(order_lanes<kSize / 2>(keys));
    return keys;
  }

  template <std::uint32_t kSize>
  [[gnu::always_inline]] ORBITWARP_KERNEL static Keys sort_groups(Keys keys) {
    if constexpr (kSize > 1)
      keys = merge_groups<kSize / 2>(order_lanes<kSize - 1>(sort_groups<kSize / 2>(keys)));
    return keys;
  }

  ORBITWARP_KERNEL static Block load_block(const std::uint32_t* first) {
    return {load_keys(first), load_keys(first + kLaneCount), load_keys(first + 2 * kLaneCount),
            load_keys(first + 3 * kLaneCount)};
  }
  ORBITWARP_KERNEL static void store_block(std::uint32_t* first, const Block& block) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < block.size(); ++index)
      store_keys(first + index * kLaneCount, block[index]);
  }

  ORBITWARP_KERNEL static void order_vectors(Keys& low, Keys& high) {
    const Keys minima = get_minima(low, high);
    high = get_maxima(low, high);
    low = minima;
  }
  /// Orders each lane of `low` with the opposite lane of `high`.
  ORBITWARP_KERNEL static void order_opposite_lanes(Keys& low, Keys& high) {
    high = swap_lanes<kLaneCount - 1>(high);
    order_vectors(low, high);
    high = swap_lanes<kLaneCount - 1>(high);
  }
  /// Sorts two bitonic vectors. Each zip brings the keys of one step into equal lanes of the two
  /// vectors, so that no lane of a minimum or maximum is wasted, and the last one restores the
  /// layout. AVX2 zips only within the halves of a vector.
  ORBITWARP_KERNEL static void merge_vector_pair(Keys& a, Keys& b) {
    constexpr std::uint32_t kZipSize = kLaneCount == 8 ? 4 : kLaneCount;
    std::array pair = {a, b};
    if constexpr (kZipSize < kLaneCount) {
      pair = Base::zip_halves(a, b);
      order_vectors(pair[0], pair[1]);
    }
#pragma GCC unroll 4
    for (std::uint32_t size = kZipSize; size > 1; size /= 2) {
      pair = Base::template zip_groups<kZipSize>(pair[0], pair[1]);
      order_vectors(pair[0], pair[1]);
    }
    pair = Base::template zip_groups<kZipSize>(pair[0], pair[1]);
    if constexpr (kZipSize < kLaneCount) pair = Base::zip_halves(pair[0], pair[1]);
    a = pair[0];
    b = pair[1];
  }
  ORBITWARP_KERNEL static void merge_vectors(Block& block) {
    merge_vector_pair(block[0], block[1]);
    merge_vector_pair(block[2], block[3]);
  }
  /// Sorts each half of a block, which must be bitonic.
  ORBITWARP_KERNEL static void merge_halves(Block& block) {
    order_vectors(block[0], block[1]);
    order_vectors(block[2], block[3]);
    merge_vectors(block);
  }
  ORBITWARP_KERNEL static void merge_sorted_vectors(Block& block) {
    order_opposite_lanes(block[0], block[1]);
    order_opposite_lanes(block[2], block[3]);
    merge_vectors(block);
    order_opposite_lanes(block[0], block[3]);
    order_opposite_lanes(block[1], block[2]);
    merge_halves(block);
  }

  ORBITWARP_KERNEL static void prefetch_vector(const Transmitter* const* transmitters,
                                               std::size_t& position) {
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) prefetch(transmitters[position + lane]);
    position += kLaneCount;
  }

  /// Merges neighboring sorted runs of `half` keys, until each block is bitonic. Every comparison
  /// moves the greater key up, so those with a block beyond `count` can be left out.
  ORBITWARP_KERNEL static void order_blocks(std::uint32_t* keys, std::size_t count,
                                            std::size_t half) {
    for (std::size_t distance = half; distance >= kBlockLength; distance /= 2) {
      for (std::size_t high = distance; high < count; high = (high + kBlockLength) | distance) {
        const std::size_t low =
            distance == half ? high ^ (2 * half - kBlockLength) : high - distance;
        Block a = load_block(keys + low);
        Block b = load_block(keys + high);
        if (distance == half) {
#pragma GCC unroll 4
          for (std::size_t index = 0; index < a.size(); ++index)
            order_opposite_lanes(a[index], b[a.size() - 1 - index]);
        } else {
#pragma GCC unroll 4
          for (std::size_t index = 0; index < a.size(); ++index) order_vectors(a[index], b[index]);
        }
        store_block(keys + low, a);
        store_block(keys + high, b);
      }
    }
  }
};

}  // namespace orbitwarp
