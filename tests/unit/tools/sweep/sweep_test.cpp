#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>
#include <sched.h>

#include <atomic>
#include <thread>

#include "base/errors.h"
#include "base/parallel.h"
#include "tools/sweep/core_pool.h"
#include "tools/sweep/expansion.h"

namespace orbitwarp {
namespace {

using testing::ElementsAre;

TEST(VariationTest, SplitsOnlyAtTopLevelCommas) {
  EXPECT_EQ(parse_variation("a.b=1").key, "a.b");
  EXPECT_THAT(parse_variation("k=x, y ,o'clock,z").values, ElementsAre("x", "y", "o'clock", "z"));
  EXPECT_THAT(parse_variation("k=[1,[2,3]],{a=1,b='],'}").values,
              ElementsAre("[1,[2,3]]", "{a=1,b='],'}"));
  EXPECT_THAT(parse_variation(R"(k="a\",b", 'c,d')").values, ElementsAre(R"("a\",b")", "'c,d'"));
}

TEST(VariationTest, RefusesMalformedLists) {
  for (const char* argument : {"k", "k=", "k=1,", "k=1,,2", "k=1,2,1"}) {
    EXPECT_THROW(parse_variation(argument), InputError) << argument;
  }
}

TEST(CorePoolTest, LastRunsShareAllCores) {
  EXPECT_THAT(divide_cores(5, 4, 4), ElementsAre(1, 1, 1, 1, 4));
  EXPECT_THAT(divide_cores(5, 3, 8), ElementsAre(2, 3, 3, 4, 4));
}

RC_GTEST_PROP(CorePoolTest, ConcurrentTasksNeverShareACore, ()) {
  const std::size_t task_count = *rc::gen::inRange(0, 20);
  const unsigned core_count = count_available_cores();
  std::array<std::atomic<int>, CPU_SETSIZE> user_counts{};
  std::atomic<std::size_t> exclusive_task_count = 0;
  run_on_disjoint_cores(task_count, *rc::gen::inRange(1, 12), [&](std::size_t) {
    std::atomic<int>& user_count = user_counts.at(sched_getcpu());
    if (++user_count == 1) ++exclusive_task_count;
    std::this_thread::sleep_for(std::chrono::microseconds(200));
    --user_count;
  });
  RC_ASSERT(exclusive_task_count.load() == task_count);
  RC_ASSERT(count_available_cores() == core_count);
}

}  // namespace
}  // namespace orbitwarp
