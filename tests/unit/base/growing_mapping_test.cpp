#include "base/growing_mapping.h"

#include <gtest/gtest.h>

#include <array>

#include "base/errors.h"

namespace orbitwarp {
namespace {

TEST(GrowingMappingTest, SimultaneousMappingsGrowToTheLimitWithoutMoving) {
  std::array<GrowingMapping, 2> mappings;
  for (GrowingMapping& mapping : mappings) {
    char* const first = static_cast<char*>(mapping.append_bytes(1));
    *first = 7;
    EXPECT_EQ(mapping.append_bytes(GrowingMapping::kMaxBytes - 1), static_cast<void*>(first + 1));
    EXPECT_EQ(first[0], 7);
    EXPECT_EQ(first[GrowingMapping::kMaxBytes - 1], 0);
    EXPECT_THROW(mapping.append_bytes(1), Error);
  }
}

}  // namespace
}  // namespace orbitwarp
