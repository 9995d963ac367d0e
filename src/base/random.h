// Counter-based random numbers. A value depends only on the seed, its purpose and its counter.
#pragma once

#include <Random123/philox.h>

#include <array>
#include <cstdint>

namespace orbitwarp {

/// Separates the random streams of one seed. The numeric values are part of the model.
enum class RandomPurpose : std::uint32_t {
  kGatewayPlacement = 1,
  kTerminalPlacement = 2,
  kFlowEndpoints = 3,
  kArrivals = 4,
  kOnOffPeriods = 5,
  kOutages = 6,
  kFailures = 7,
  kLinkLoss = 8,
  kRouteUpdateJitter = 9,
  kTcp = 10,
  kLaserTopology = 11,
  kGatewayHandover = 12,
  kTerminalHandover = 13,
  kRouting = 14,
  kPartition = 15,
  kTerminalOrder = 16,
  kSendJitter = 17,
  kHandoverHistory = 18,
  kStartTime = 19,
  kLaserFailures = 20,
  kControlLoss = 21,
  kRouterAgents = 22,
  kTimingNoise = 23,
  kPathChoice = 40,
  kInterruption = 50,
  kInterruptionLoss = 51,
  kRateFactor = 52,
  kBurstLoss = 53,
  kApplication = 60,
  kDemand = 61,
  kFlowQueue = 70,
};

/// 128 random bits for the counter (`subject`, `index`, `sub_index`). `sub_index` is below 2^24.
inline std::array<std::uint64_t, 2> draw_random_bits(std::uint64_t seed, RandomPurpose purpose,
                                                     std::uint32_t subject, std::uint64_t index,
                                                     std::uint32_t sub_index = 0) {
  const auto low = [](std::uint64_t value) { return static_cast<std::uint32_t>(value); };
  const r123::Philox4x32::ctr_type counter = {
      {low(index), low(index >> 32), subject,
       static_cast<std::uint32_t>(purpose) | sub_index << 8}};
  const auto words = r123::Philox4x32{}(counter, {{low(seed), low(seed >> 32)}});
  return {std::uint64_t{words[0]} << 32 | words[1], std::uint64_t{words[2]} << 32 | words[3]};
}

/// Maps random bits to [0, 1).
inline double to_unit_interval(std::uint64_t bits) {
  return static_cast<double>(static_cast<std::int64_t>(bits >> 11)) * 0x1p-53;
}

/// Maps random bits to [0, bound).
inline std::uint64_t to_bounded_integer(std::uint64_t bits, std::uint64_t bound) {
  return static_cast<std::uint64_t>(static_cast<__uint128_t>(bits) * bound >> 64);
}

}  // namespace orbitwarp
