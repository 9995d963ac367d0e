#include "base/random_batch.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace orbitwarp {
namespace {

TEST(RandomBatch, EqualsSingleDrawsForEveryInstructionSetAndLaneCount) {
  std::mt19937_64 random(1);
  for (int set = 0; set <= static_cast<int>(detect_instruction_set()); ++set) {
    RandomBatch batch(static_cast<InstructionSet>(set));
    for (std::size_t lane_count = 0; lane_count <= RandomBatch::kLaneCount; ++lane_count) {
      const std::uint64_t seed = random();
      std::vector<std::uint64_t> expected(lane_count);
      for (std::size_t lane = 0; lane < lane_count; ++lane) {
        const std::uint32_t subject = random();
        const std::uint64_t index = random();
        const std::uint32_t sub_index = random() >> 40;
        batch.set_counter(lane, subject, index, sub_index);
        expected[lane] =
            draw_random_bits(seed, RandomPurpose::kLinkLoss, subject, index, sub_index)[0];
      }
      batch.draw_bits(seed, RandomPurpose::kLinkLoss, lane_count);
      for (std::size_t lane = 0; lane < lane_count; ++lane)
        ASSERT_EQ(batch.get_bits(lane), expected[lane]);
    }
  }
}

}  // namespace
}  // namespace orbitwarp
