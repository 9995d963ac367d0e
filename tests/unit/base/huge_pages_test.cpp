#include "base/huge_pages.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/arena.h"

namespace orbitwarp {
namespace {

/// Returns true if a private Arena starts on a huge page and can be written up to `size_bytes`.
bool check_aligned_arena(std::size_t size_bytes) {
  Arena arena(size_bytes);
  const std::span bytes = arena.allocate<char>(size_bytes);
  std::ranges::fill(bytes, 1);
  return reinterpret_cast<std::uintptr_t>(bytes.data()) % kHugePageBytes == 0;
}

TEST(HugePagesTest, EarlyHugePagesAlignLargeArenas) {
  // The setting cannot be undone, so it gets a process of its own.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(
      {
        enable_early_huge_pages();
        const bool is_aligned = check_aligned_arena(300 << 10) &&
                                check_aligned_arena(kHugePageBytes) &&
                                check_aligned_arena(2 * kHugePageBytes + kCacheLineBytes);
        std::_Exit(is_aligned ? EXIT_SUCCESS : EXIT_FAILURE);
      },
      testing::ExitedWithCode(EXIT_SUCCESS), "");
  EXPECT_FALSE(has_early_huge_pages());
}

}  // namespace
}  // namespace orbitwarp
