// Exponential gaps between packets, one at a time or vectorized, with identical results.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <numbers>

#include "base/instruction_set.h"
#include "base/random.h"
#include "orbitwarp/types.h"

namespace orbitwarp::poisson {

/// An exponential variate of mean 1, within 1e-12 of -log(u) for a uniform u in (0, 1]. It uses
/// only integer and correctly rounded operations, so every vector width gives the same bits.
inline double to_exponential(std::uint64_t bits) {
  constexpr auto kOne = std::bit_cast<std::uint64_t>(1.0);
  constexpr auto kSqrtHalf = std::bit_cast<std::uint64_t>(std::numbers::sqrt2 / 2);
  constexpr std::uint64_t kMantissaMask = (std::uint64_t{1} << 52) - 1;
  const double uniform = 2 - std::bit_cast<double>(kOne | bits >> 12);

  // uniform = mantissa * 2^exponent, with the mantissa in [sqrt(1/2), sqrt(2)).
  const std::uint64_t shifted = std::bit_cast<std::uint64_t>(uniform) + (kOne - kSqrtHalf);
  const auto mantissa = std::bit_cast<double>((shifted & kMantissaMask) + kSqrtHalf);
  const double exponent =
      std::bit_cast<double>(std::bit_cast<std::uint64_t>(0x1p52) | shifted >> 52) - (0x1p52 + 1023);

  // log(mantissa) = 2 atanh(s), with |s| < 0.172.
  const double s = (mantissa - 1) / (mantissa + 1);
  const double s2 = s * s;
  const double s4 = s2 * s2;
  const double series = (2 + 2.0 / 3 * s2) + s4 * (2.0 / 5 + 2.0 / 7 * s2) +
                        s4 * s4 * (2.0 / 9 + 2.0 / 11 * s2 + 2.0 / 13 * s4);
  return -std::numbers::ln2 * exponent - s * series;
}

/// An exponential gap, plus a uniform dither in [0, 1) that makes its truncation to whole
/// nanoseconds unbiased.
inline double to_gap_ns(std::uint64_t gap_bits, std::uint64_t dither_bits, double mean_gap_ns) {
  const double dither =
      std::bit_cast<double>(std::bit_cast<std::uint64_t>(1.0) | dither_bits >> 12) - 1;
  return mean_gap_ns * to_exponential(gap_bits) + dither;
}

/// The gap before packet `packet_index` of `flow`.
inline double draw_gap_ns(std::uint64_t seed, FlowId flow, std::uint64_t packet_index,
                          double mean_gap_ns) {
  const auto bits = draw_random_bits(seed, RandomPurpose::kArrivals, flow, packet_index);
  return to_gap_ns(bits[0], bits[1], mean_gap_ns);
}

/// The arguments of draw_gap_ns for the first of several consecutive packets.
struct GapSequence {
  std::uint64_t seed;
  FlowId flow;
  std::uint64_t first_packet_index;
  double mean_gap_ns;
};

struct alignas(64) GapBlock {
  static constexpr std::size_t kCapacity = 128;

  std::array<double, kCapacity> gaps_ns;
};

/// Draws the first `count` gaps of `sequence`. Overwrites some later elements of `block`.
void draw_gaps(const GapSequence& sequence, std::size_t count, GapBlock& block,
               InstructionSet instruction_set = detect_instruction_set());

}  // namespace orbitwarp::poisson
