#include "cluster/node/core_probe.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "base/affinity.h"

namespace orbitwarp {
namespace {

TEST(CoreProbe, YieldsItsCoreAndReportsTheLoss) {
  const auto probe_shared_core = [] {
    pin_thread(0);
    const std::jthread competitor([](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) continue;
    });
    return probe_cores({.duration_ms = 300}, [] { return false; });
  };
  const auto measurement = std::async(std::launch::async, probe_shared_core).get();
  ASSERT_TRUE(measurement);
  EXPECT_GT(measurement->stall_share, 0.4);
  EXPECT_LE(measurement->stall_share, 1);
}

TEST(CoreProbe, EndsWhenTheNodeGetsWork) {
  int check_count = 0;
  EXPECT_FALSE(probe_cores({.duration_ms = 3000}, [&] { return ++check_count > 1; }));
  EXPECT_EQ(check_count, 2);
}

TEST(CoreProbe, WaitsForAnExitingProcessButNotForARunningOne) {
  int check_count = 0;
  EXPECT_TRUE(probe_cores({.duration_ms = 300}, [&] { return ++check_count == 1; }));
  EXPECT_FALSE(probe_cores({.duration_ms = 50}, [] { return true; }));
}

TEST(CoreProbe, RefusesADurationOutOfRange) {
  for (const std::int64_t duration_ms : {0, 3001})
    EXPECT_THROW(probe_cores({.duration_ms = duration_ms}, [] { return false; }), InputError);
}

}  // namespace
}  // namespace orbitwarp
