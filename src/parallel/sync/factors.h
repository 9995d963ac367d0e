// An experiment: each interval of 2^25 ns of simulated time draws one level of each factor.
#pragma once
#include <cstdint>
namespace orbitwarp {
inline constexpr int kFactorIntervalBits = 25;
enum Factor { kWorkerWait, kRelayWait, kPromiseStep, kWorkerStep, kPinning };
inline int get_level(std::int64_t time_ns, Factor factor) {
  std::uint64_t bits = ((time_ns >> kFactorIntervalBits) * 8 + factor + 1) * 0x9e3779b97f4a7c15ULL;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9ULL;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111ebULL;
  return (bits >> 33) % (factor == kPinning ? 2 : 3);
}
inline int worker_wait_level = 0;
}  // namespace orbitwarp
