#include "model/scenario/poisson_gaps.h"

#include "base/philox_lanes.h"

namespace orbitwarp::poisson {
namespace {

template <typename Lanes>
void draw_gaps_in_lanes(const GapSequence& sequence, std::size_t count, GapBlock& block) {
  constexpr std::size_t kLaneCount = sizeof(Lanes) / sizeof(std::uint64_t);
  alignas(Lanes) std::array<std::uint64_t, GapBlock::kCapacity> gap_bits;
  alignas(Lanes) std::array<std::uint64_t, GapBlock::kCapacity> dither_bits;
  static constexpr std::array<std::uint64_t, 8> kLaneIndices = {0, 1, 2, 3, 4, 5, 6, 7};
  Lanes indices;
  std::memcpy(&indices, kLaneIndices.data(), sizeof indices);
  indices += sequence.first_packet_index;
  const Lanes flows = Lanes{} + sequence.flow;
  for (std::size_t first = 0; first < count; first += kLaneCount, indices += kLaneCount) {
    std::memcpy(&gap_bits[first], &indices, sizeof indices);
    std::memcpy(&dither_bits[first], &flows, sizeof flows);
    apply_philox(sequence.seed, RandomPurpose::kArrivals, Lanes{}, &gap_bits[first],
                 &dither_bits[first]);
  }
  const double mean_gap_ns = sequence.mean_gap_ns;
  const std::size_t padded_count = (count + kLaneCount - 1) / kLaneCount * kLaneCount;
#pragma omp simd
  for (std::size_t i = 0; i < padded_count; ++i)
    block.gaps_ns[i] = to_gap_ns(gap_bits[i], dither_bits[i], mean_gap_ns);
}

[[gnu::flatten, gnu::target("avx2")]] void draw_gaps_avx2(const GapSequence& sequence,
                                                          std::size_t count, GapBlock& block) {
  draw_gaps_in_lanes<Lanes4>(sequence, count, block);
}

[[gnu::flatten, gnu::target("avx512f")]] void draw_gaps_avx512(const GapSequence& sequence,
                                                               std::size_t count, GapBlock& block) {
  draw_gaps_in_lanes<Lanes8>(sequence, count, block);
}

}  // namespace

void draw_gaps(const GapSequence& sequence, std::size_t count, GapBlock& block,
               InstructionSet instruction_set) {
  switch (instruction_set) {
    case InstructionSet::kSse2:
      return draw_gaps_in_lanes<Lanes2>(sequence, count, block);
    case InstructionSet::kAvx2:
      return draw_gaps_avx2(sequence, count, block);
    case InstructionSet::kAvx512:
      return draw_gaps_avx512(sequence, count, block);
  }
}

}  // namespace orbitwarp::poisson
