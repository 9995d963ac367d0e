#pragma once

#include <algorithm>

#include "base/random.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// The send times of a periodic flow with timing noise, in periods since its start.
///
/// Packet `i` is uniform in its *slot*, which begins at `i` plus a shift and ends where the next
/// one begins. Without the shifts, slots would keep their phase to the departures of a full queue,
/// and the loss of equal flows would differ by up to 14 percentage points
/// (journal/timing-noise.md).
class NoisyPeriods {
 public:
  NoisyPeriods(std::uint64_t seed, FlowId flow) : seed_(seed), flow_(flow) {}

  /// Never decreases with `packet_index`. Consecutive indices share random draws.
  double draw_position(std::uint64_t packet_index) {
    if (const std::uint64_t group = packet_index / kPacketsPerDraw; group != cached_group_) {
      cached_group_ = group;
      bits_ = draw_random_bits(seed_, RandomPurpose::kTimingNoise, flow_, group);
    }
    const std::uint64_t word = bits_[packet_index / 2 % 2];
    const double share = static_cast<std::uint32_t>(word >> packet_index % 2 * 32) * 0x1p-32;
    const double start = draw_slot_start(packet_index);
    const double end = draw_slot_start(packet_index + 1);
    return std::min(start + share * (end - start), end);
  }

 private:
  static constexpr std::uint64_t kPacketsPerDraw = 4;
  static constexpr std::uint64_t kSlotsPerShift = 16;

  /// The first slots have no shift, and the others one from -0.5 to 0.5.
  double draw_slot_start(std::uint64_t slot) {
    if (const std::uint64_t block = slot / kSlotsPerShift; block != cached_block_) {
      cached_block_ = block;
      const auto bits = draw_random_bits(seed_, RandomPurpose::kTimingNoise, flow_, block, 1);
      shift_ = block == 0 ? 0 : to_unit_interval(bits[0]) - 0.5;
    }
    return static_cast<double>(static_cast<std::int64_t>(slot)) + shift_;
  }

  std::uint64_t seed_;
  FlowId flow_;
  std::uint64_t cached_group_ = UINT64_MAX;
  std::array<std::uint64_t, 2> bits_{};
  std::uint64_t cached_block_ = 0;
  double shift_ = 0;
};

}  // namespace orbitwarp
