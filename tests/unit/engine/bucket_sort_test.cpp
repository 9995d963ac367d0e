#include "engine/bucket_sort.h"

#include <gtest/gtest.h>

#include <random>

namespace orbitwarp {
namespace {

/// Breaks ties against the order of the low bits, as the keys of events may.
bool is_key_before(std::uint64_t left, std::uint64_t right) {
  return (left ^ UINT32_MAX) < (right ^ UINT32_MAX);
}

TEST(BucketSort, SortsUniformAndClusteredKeysOfAnyCount) {
  std::mt19937_64 random(1);
  std::vector<std::uint16_t> offsets;
  for (const std::size_t count : {0, 1, 2, 3, 7, 8, 9, 250, 4096, 65'535, 65'536, 70'000}) {
    // The high 32 bits are uniform, in one bin, in 16 clusters, of 256 values, or all equal.
    for (const std::uint64_t mask : {0xffffffffU, 0xffU, 0xf000000fU, 0xff000000U, 0U}) {
      for (const std::uint64_t base : {std::uint64_t{0}, UINT64_MAX}) {
        std::vector<std::uint64_t> keys(count);
        for (std::uint64_t& key : keys) key = base ^ (random() & (mask << 32 | UINT32_MAX));
        std::vector<std::uint64_t> output(count + 1);
        sort_uniform_keys(keys, output.data(), offsets, is_key_before);
        std::ranges::sort(keys, is_key_before);
        keys.push_back(0);
        ASSERT_EQ(output, keys) << "count " << count << ", mask " << mask << ", base " << base;
      }
    }
  }
}

}  // namespace
}  // namespace orbitwarp
