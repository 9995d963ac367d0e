// Operations on vectors of 32-bit lanes. The includer defines ORBITWARP_KERNEL as the target
// attribute of its instruction set.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <utility>

#include "base/prefetch.h"
#include "engine/core/kernel/vector_kernel.h"

namespace orbitwarp {

template <typename Lanes>
using KeyLaneIndices =
    std::make_integer_sequence<std::uint32_t, sizeof(typename Lanes::Keys) / sizeof(std::uint32_t)>;

template <typename Lanes, typename Indices = KeyLaneIndices<Lanes>>
struct KeyLanes;

template <typename Lanes, std::uint32_t... kLane>
struct KeyLanes<Lanes, std::integer_sequence<std::uint32_t, kLane...>> {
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

  /// Within each group of `kSize` lanes: the lanes of `a` and `b` in turn, from the group's first
  /// half and from its second half.
  template <std::uint32_t kSize>
  ORBITWARP_KERNEL static std::array<Keys, 2> zip_groups(Keys a, Keys b) {
    return {__builtin_shufflevector(a, b, get_zipped_lane(kLane, kSize)...),
            __builtin_shufflevector(a, b, (get_zipped_lane(kLane, kSize) + kSize / 2)...)};
  }
  ORBITWARP_KERNEL static std::array<Keys, 2> zip_quads(Keys a, Keys b) {
    return zip_groups<4>(a, b);
  }
  /// The first halves of `a` and `b`, and their second halves.
  ORBITWARP_KERNEL static std::array<Keys, 2> zip_halves(Keys a, Keys b) {
    constexpr std::uint32_t kHalf = kLaneCount / 2;
    return {__builtin_shufflevector(a, b, (kLane + kLane / kHalf * kHalf)...),
            __builtin_shufflevector(a, b, (kLane + kLane / kHalf * kHalf + kHalf)...)};
  }

 private:
  static constexpr std::uint32_t get_zipped_lane(std::uint32_t lane, std::uint32_t group_size) {
    return lane / group_size * group_size + lane % group_size / 2 + lane % 2 * kLaneCount;
  }
};

}  // namespace orbitwarp
