#include <gmock/gmock.h>
#include <unistd.h>

#include <latch>
#include <numeric>
#include <set>

#include "base/affinity.h"
#include "base/parallel.h"
#include "base/task_thread.h"

namespace orbitwarp {
namespace {

TEST(ThreadsTest, RunConcurrentlyRunsAllTasksAtOnce) {
  std::latch started(20);
  run_concurrently(20, [&](std::size_t) { started.arrive_and_wait(); });
  EXPECT_TRUE(started.try_wait());
}

TEST(ThreadsTest, PooledThreadStopsAndJoinsItsBodyAndReusesTheThread) {
  std::set<pid_t> thread_ids;
  for (int index = 0; index < 100; ++index) {
    const auto capture = std::make_shared<int>();
    {
      const PooledThread thread([&, capture](const std::stop_token& stop_token) {
        if (!sleep_unless_stopped(stop_token, 1h)) thread_ids.insert(gettid());
      });
    }
    EXPECT_EQ(capture.use_count(), 1);
  }
  // A thread ends if the test is paused for seconds.
  EXPECT_THAT(thread_ids.size(), testing::AllOf(testing::Ge(1), testing::Lt(50)));
}

TEST(ThreadsTest, PooledThreadHasTheAffinityOfItsCreator) {
  const cpu_set_t all_cores = get_thread_affinity();
  for (const int core_count : {CPU_COUNT(&all_cores), 1, CPU_COUNT(&all_cores)}) {
    pin_thread(0, core_count);
    const PooledThread thread([&](const std::stop_token&) {
      const cpu_set_t cores = get_thread_affinity();
      EXPECT_EQ(CPU_COUNT(&cores), core_count);
    });
    set_thread_affinity(all_cores);
  }
}

TEST(ThreadsTest, RunConcurrentlyRunsEveryTaskAndRethrowsTheFirstFailure) {
  std::atomic<int> call_count = 0;
  const auto fail = [&](std::size_t index) {
    ++call_count;
    if (index >= 3) throw std::runtime_error(std::to_string(index));
  };
  EXPECT_THAT([&] { run_concurrently(20, fail); },
              testing::ThrowsMessage<std::runtime_error>(testing::StrEq("3")));
  EXPECT_EQ(call_count, 20);
}

TEST(ThreadsTest, ForEachConcurrentlyFailsOncePerThread) {
  std::atomic<int> call_count = 0;
  const auto fail = [&](int) {
    ++call_count;
    throw std::runtime_error("failed");
  };
  EXPECT_THROW(for_each_concurrently(std::vector<int>(100), 4, fail), std::runtime_error);
  EXPECT_EQ(call_count, 4);
}

TEST(ThreadsTest, RunInChunksVisitsEachIndexOnce) {
  std::vector<int> counts(100'001);
  run_in_chunks(counts.size(), [&](std::size_t index) { ++counts[index]; });
  EXPECT_THAT(counts, testing::Each(1));
}

TEST(ThreadsTest, TaskThreadKeepsTheOrderAndPassesExceptions) {
  std::vector<int> order;
  TaskThread thread;
  for (int index = 0; index < 1000; ++index) {
    auto result = thread.submit_task([&, index] { order.push_back(index); });
    if (index % 7 == 0) result.get();
  }
  EXPECT_THROW(thread.submit_task([] { throw std::runtime_error("failed"); }).get(),
               std::runtime_error);
  std::vector<int> expected(1000);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(order, expected);
}

}  // namespace
}  // namespace orbitwarp
