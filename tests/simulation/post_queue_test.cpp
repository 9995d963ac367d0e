#include "cluster/leader/post_queue.h"

#include <gtest/gtest.h>

#include "simulation/virtual_time.h"

namespace orbitwarp {
namespace {

class PostQueueTest : public testing::Test {
 protected:
  static constexpr std::size_t kCallCount = 1000;

  PostQueueTest() { reset_simulation(1); }

  void post_slow_call(std::uint16_t port, bool is_unavailable = false) {
    queue_.post_call({"host", port}, [this, is_unavailable] {
      max_active_count_ = std::max(max_active_count_, ++active_count_);
      sleep_for(1s);
      --active_count_;
      ++ended_count_;
      if (is_unavailable) throw UnavailableError("timed out");
      throw Error("refused");
    });
  }

  std::size_t active_count_ = 0;
  std::size_t max_active_count_ = 0;
  std::size_t ended_count_ = 0;
  PostQueue queue_;
};

TEST_F(PostQueueTest, MakesAllCallsWithOneThreadPerNodeBeyondTheSharedOnes) {
  constexpr std::size_t kNodeCount = 100;
  for (std::size_t index = 0; index < kCallCount; ++index)
    post_slow_call(index * kNodeCount / kCallCount);
  sleep_for(20s);
  EXPECT_EQ(ended_count_, kCallCount);
  EXPECT_LE(max_active_count_, PostQueue::kSharedThreadCount + kNodeCount);
}

TEST_F(PostQueueTest, SlowNodeDelaysNoOther) {
  for (std::size_t index = 0; index < kCallCount; ++index) post_slow_call(1);
  bool is_called = false;
  queue_.post_call({"host", 2}, [&] { is_called = true; });
  sleep_for(100ms);
  EXPECT_TRUE(is_called);
}

TEST_F(PostQueueTest, UnavailableNodeLosesOnlyItsQueuedCalls) {
  for (std::size_t index = 0; index < kCallCount; ++index)
    post_slow_call(1, /*is_unavailable=*/true);
  sleep_for(20s);
  EXPECT_EQ(ended_count_, PostQueue::kSharedThreadCount);
  post_slow_call(1);
  sleep_for(2s);
  EXPECT_EQ(ended_count_, PostQueue::kSharedThreadCount + 1);
}

}  // namespace
}  // namespace orbitwarp
