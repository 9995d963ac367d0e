#include "scenario/poisson_gaps.h"

#include "base/philox_lanes.h"

namespace orbitwarp::poisson {
namespace {

template <typename Lanes>
void draw_gaps_in_lanes(std::uint64_t seed, GapBlock& block, std::size_t count) {
  constexpr std::size_t kLaneCount = sizeof(Lanes) / sizeof(std::uint64_t);
  const std::size_t padded_count = (count + kLaneCount - 1) / kLaneCount * kLaneCount;
  for (std::size_t i = count; i < padded_count; ++i) {
    block.flows[i] = 0;
    block.packet_indices[i] = 0;
    block.gaps_ns[i] = 0;
  }
  for (std::size_t i = 0; i < padded_count; i += kLaneCount) {
    apply_philox(seed, RandomPurpose::kArrivals, Lanes{}, &block.packet_indices[i],
                 &block.flows[i]);
  }
#pragma omp simd
  for (std::size_t i = 0; i < padded_count; ++i) {
    block.gaps_ns[i] = to_gap_ns(block.packet_indices[i], block.flows[i], block.gaps_ns[i]);
  }
}

[[gnu::flatten, gnu::target("avx2")]] void draw_gaps_avx2(std::uint64_t seed, GapBlock& block,
                                                          std::size_t count) {
  draw_gaps_in_lanes<Lanes4>(seed, block, count);
}

[[gnu::flatten, gnu::target("avx512f")]] void draw_gaps_avx512(std::uint64_t seed, GapBlock& block,
                                                               std::size_t count) {
  draw_gaps_in_lanes<Lanes8>(seed, block, count);
}

}  // namespace

void draw_gaps(std::uint64_t seed, GapBlock& block, std::size_t count,
               InstructionSet instruction_set) {
  switch (instruction_set) {
    case InstructionSet::kSse2:
      return draw_gaps_in_lanes<Lanes2>(seed, block, count);
    case InstructionSet::kAvx2:
      return draw_gaps_avx2(seed, block, count);
    case InstructionSet::kAvx512:
      return draw_gaps_avx512(seed, block, count);
  }
}

}  // namespace orbitwarp::poisson
