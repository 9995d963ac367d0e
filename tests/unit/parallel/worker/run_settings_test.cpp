#include "parallel/worker/run_settings.h"

#include <gtest/gtest.h>

#include "base/affinity.h"
#include "model/scenario/loader.h"

namespace orbitwarp {
namespace {

TEST(RunSettings, PinsOwnersOnlyIfTheyFillMostOfTheMachine) {
  const Scenario scenario = load_scenario(ORBITWARP_SOURCE_DIRECTORY "/scenarios/small.toml",
                                          {"traffic.peer.rate_pps=1e6"})
                                .scenario;
  const cpu_set_t cores = get_thread_affinity();
  if (CPU_COUNT(&cores) < 4) GTEST_SKIP() << "the test needs 4 cores";
  const auto pins_owners = [&](std::uint32_t owner_count, std::uint32_t core_count) {
    pin_thread(0, core_count);
    const MachineInfo machine{.process_count = owner_count, .core_count = core_count};
    const RunSettings settings({.machines = {machine, machine}, .end_epoch = 1}, scenario);
    set_thread_affinity(cores);
    return settings.pins_owners;
  };
  EXPECT_TRUE(pins_owners(3, 4));
  EXPECT_FALSE(pins_owners(4, 4));
  EXPECT_FALSE(pins_owners(2, 3));
}

}  // namespace
}  // namespace orbitwarp
