// A bitonic sorting network over vectors of keys. No branch depends on a key. The includer defines
// ORBITWARP_KERNEL as the target attribute of its instruction set.
#pragma once

#include <cstdint>
#include <cstring>
#include <utility>

#include "base/prefetch.h"
#include "engine/core/transmitter.h"

namespace orbitwarp {

template <typename Lanes, typename Indices = std::make_integer_sequence<
                              std::uint32_t, sizeof(typename Lanes::Keys) / sizeof(std::uint32_t)>>
class KeySort;

template <typename Lanes, std::uint32_t... kLane>
class KeySort<Lanes, std::integer_sequence<std::uint32_t, kLane...>> {
 public:
  /// See VectorKernel.
  [[gnu::flatten]] ORBITWARP_KERNEL static bool sort_keys(std::uint32_t* keys, std::size_t count,
                                                          std::uint32_t index_mask,
                                                          const Transmitter* const* transmitters) {
    store_keys(keys + count, ~Keys{});
    for (std::uint32_t first = 0; first < count; first += kLaneCount) {
      const Keys indexed = (load_keys(keys + first) & ~index_mask) | (Keys{kLane...} + first);
      store_keys(keys + first, sort_groups<kLaneCount>(indexed));
      prefetch_quarter(transmitters + first);
    }
    std::size_t half = kLaneCount;
    for (std::size_t quarter = 1; quarter < 4; ++quarter, half *= 2) {
      const bool is_merged = half >= count;
      if (!is_merged) order_vectors(keys, count, half);
      for (std::size_t first = 0; first < count; first += kLaneCount) {
        if (!is_merged) merge_vector(keys + first);
        prefetch_quarter(transmitters + first + quarter * kLaneCount / 4);
      }
    }
    for (; half < count; half *= 2) {
      order_vectors(keys, count, half);
      for (std::size_t first = 0; first < count; first += kLaneCount) merge_vector(keys + first);
    }

    // Padding without ties.
    store_keys(keys + count, Keys{kLane...} << 31);
    Keys least_differences = ~Keys{};
    for (std::size_t first = 0; first < count; first += kLaneCount) {
      least_differences =
          get_minima(least_differences, load_keys(keys + first) ^ load_keys(keys + first + 1));
    }
    using Words = typename Lanes::Words;
    return Lanes::get_equal_bits(Words(least_differences <= index_mask), Words{}) !=
           (1U << kLaneCount / 2) - 1;
  }

 private:
  using Keys = typename Lanes::Keys;
  static constexpr std::uint32_t kLaneCount = sizeof...(kLane);

  ORBITWARP_KERNEL static Keys load_keys(const std::uint32_t* first) {
    Keys keys;
    std::memcpy(&keys, first, sizeof keys);
    return keys;
  }
  ORBITWARP_KERNEL static void store_keys(std::uint32_t* first, Keys keys) {
    std::memcpy(first, &keys, sizeof keys);
  }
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

  ORBITWARP_KERNEL static void merge_vector(std::uint32_t* first) {
    store_keys(first, merge_groups<kLaneCount>(load_keys(first)));
  }

  /// Prefetches in a row would wait for one another, so four passes each take a quarter.
  ORBITWARP_KERNEL static void prefetch_quarter(const Transmitter* const* first) {
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLaneCount / 4; ++lane) prefetch(first[lane]);
  }

  /// Merges neighboring sorted runs of `half` keys, up to merge_vector. Every comparison moves the
  /// greater key up, so those with a key beyond `count` can be left out.
  ORBITWARP_KERNEL static void order_vectors(std::uint32_t* keys, std::size_t count,
                                             std::size_t half) {
    for (std::size_t high = half; high < count; high = (high + kLaneCount) | half) {
      const std::size_t low = high ^ (2 * half - kLaneCount);
      const Keys a = load_keys(keys + low);
      const Keys b = swap_lanes<kLaneCount - 1>(load_keys(keys + high));
      store_keys(keys + low, get_minima(a, b));
      store_keys(keys + high, swap_lanes<kLaneCount - 1>(get_maxima(a, b)));
    }
    for (std::size_t distance = half / 2; distance >= kLaneCount; distance /= 2) {
      for (std::size_t high = distance; high < count; high = (high + kLaneCount) | distance) {
        const Keys a = load_keys(keys + high - distance);
        const Keys b = load_keys(keys + high);
        store_keys(keys + high - distance, get_minima(a, b));
        store_keys(keys + high, get_maxima(a, b));
      }
    }
  }
};

}  // namespace orbitwarp
