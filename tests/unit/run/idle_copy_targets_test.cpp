#include "run/time_ranges/idle_copy_targets.h"

#include <gtest/gtest.h>

namespace orbitwarp {
namespace {

TEST(IdleCopyTargets, GivesEachOtherIdleMachineTwoCopiesAtATime) {
  IdleCopyTargets targets;
  targets.set_idle_machines({"a", "b", "c"});
  for (const char* expected : {"b", "c", "b", "c"})
    EXPECT_EQ(targets.acquire_target("a"), expected);
  EXPECT_EQ(targets.acquire_target("a"), std::nullopt);
  targets.release_target("b", /*has_stored=*/false);
  targets.release_target("c", /*has_stored=*/true);
  EXPECT_EQ(targets.acquire_target("a"), "c");
}

}  // namespace
}  // namespace orbitwarp
