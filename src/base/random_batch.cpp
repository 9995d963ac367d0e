#include "base/random_batch.h"

#include "base/philox_lanes.h"

namespace orbitwarp {
namespace {

struct BatchRequest {
  std::uint64_t seed;
  RandomPurpose purpose;
  std::size_t lane_count;
};

template <typename Lanes>
void draw_in_lanes(BatchRequest request, RandomBatch::Counters& counters) {
  constexpr std::size_t kStep = sizeof(Lanes) / sizeof(std::uint64_t);
  for (std::size_t lane = 0; lane < request.lane_count; lane += kStep) {
    Lanes sub_indices;
    std::memcpy(&sub_indices, &counters.sub_indices[lane], sizeof sub_indices);
    apply_philox(request.seed, request.purpose, sub_indices, &counters.indices[lane],
                 &counters.subjects[lane]);
  }
}

[[gnu::flatten, gnu::target("avx2")]] void draw_avx2(BatchRequest request,
                                                     RandomBatch::Counters& counters) {
  draw_in_lanes<Lanes4>(request, counters);
}

[[gnu::flatten, gnu::target("avx512f")]] void draw_avx512(BatchRequest request,
                                                          RandomBatch::Counters& counters) {
  draw_in_lanes<Lanes8>(request, counters);
}

}  // namespace

void RandomBatch::draw_bits(std::uint64_t seed, RandomPurpose purpose, std::size_t lane_count) {
  constexpr std::array kFunctions = {&draw_in_lanes<Lanes2>, &draw_avx2, &draw_avx512};
  kFunctions.at(static_cast<std::size_t>(instruction_set_))({seed, purpose, lane_count}, counters_);
}

}  // namespace orbitwarp
