#include "base/huge_pages.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "base/arena.h"
#include "base/block_pool.h"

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

TEST(HugePagesTest, SharedArenaKeepsItsContentAndItsChildWhileItGrows) {
  constexpr std::size_t kSmallBytes = 1000;
  constexpr std::size_t kLargeBytes = 9 * kHugePageBytes;
  Arena arena(kLargeBytes + kHugePageBytes, Arena::Sharing::kSharedOnHugePages);
  auto& is_filled = arena.construct<std::atomic<bool>>(1).front();
  const std::span small = arena.construct<char>(kSmallBytes, 'a');
  const char* const large = small.data() + round_up(kSmallBytes, kCacheLineBytes);
  const int child_pid = fork();
  ASSERT_GE(child_pid, 0);
  if (child_pid == 0) {
    while (!is_filled) usleep(1000);
    small.front() = large[kLargeBytes - 1];
    _exit(EXIT_SUCCESS);
  }
  EXPECT_EQ(arena.construct<char>(kLargeBytes, 'b').data(), large);
  is_filled = true;
  ASSERT_EQ(waitpid(child_pid, nullptr, 0), child_pid);
  EXPECT_EQ(small.front(), 'b');
  EXPECT_EQ(std::ranges::count(small, 'a'), kSmallBytes - 1);
}

TEST(BlockPoolTest, BlocksOfAllSizesAreAlignedAndDisjoint) {
  std::vector<std::span<char>> blocks;
  // The second round reuses the blocks of the first, which were smaller.
  for (const std::size_t extra_bytes : {0, 1}) {
    for (std::size_t size_bytes = 1; size_bytes <= 2 * kHugePageBytes; size_bytes *= 2) {
      for (const std::size_t block_bytes : {size_bytes + extra_bytes, size_bytes / 2 * 3 + 1}) {
        blocks.emplace_back(static_cast<char*>(allocate_pool_block(block_bytes)), block_bytes);
        EXPECT_EQ(reinterpret_cast<std::uintptr_t>(blocks.back().data()) % kCacheLineBytes, 0U);
        std::ranges::fill(blocks.back(), static_cast<char>(blocks.size()));
      }
    }
    for (; !blocks.empty(); blocks.pop_back()) {
      const std::span block = blocks.back();
      EXPECT_EQ(std::ranges::count(block, static_cast<char>(blocks.size())), std::ssize(block));
      free_pool_block(block.data(), block.size());
    }
  }
}

}  // namespace
}  // namespace orbitwarp
