#pragma once

#include <bit>
#include <cstdint>

namespace orbitwarp {

/// Conversions between doubles and integers below 2^52, for the instruction sets that have none.
/// Adding 2^52 moves such an integer into the mantissa.
template <typename Words, typename Doubles>
struct BiasedConversions {
  static constexpr double kBias = 0x1p52;
  static constexpr auto kBiasBits = std::bit_cast<std::uint64_t>(kBias);

  ORBITWARP_KERNEL static Doubles convert_to_doubles(Words words) {
    return Doubles(words | kBiasBits) - kBias;
  }
  ORBITWARP_KERNEL static Words truncate_doubles(Doubles values) {
    const Doubles rounded = values + kBias;
    // A true comparison is -1.
    return (Words(rounded) ^ kBiasBits) + Words(rounded - kBias > values);
  }
};

}  // namespace orbitwarp
