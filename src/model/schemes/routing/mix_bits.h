#pragma once

#include <cstdint>

namespace orbitwarp {

/// Folds the 128-bit product of `value` and 2^64 over the golden ratio.
inline std::uint64_t mix_bits(std::uint64_t value) {
  const __uint128_t product = static_cast<__uint128_t>(value) * 0x9e3779b97f4a7c15;
  return static_cast<std::uint64_t>(product ^ product >> 64);
}

}  // namespace orbitwarp
