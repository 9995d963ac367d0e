#include "parallel/machine/imbalance_monitor.h"

#include <gtest/gtest.h>

#include <array>

namespace orbitwarp {
namespace {

TEST(ImbalanceMonitor, IgnoresShortStagesAndSmallImbalances) {
  ImbalanceMonitor monitor;
  monitor.record_stage(std::array{0.4, 0.01}, /*is_new_placement=*/false);
  EXPECT_FALSE(monitor.is_imbalanced());
  monitor.record_stage(std::array{7.0, 3.0}, /*is_new_placement=*/false);
  EXPECT_FALSE(monitor.is_imbalanced());
  monitor.record_stage(std::array{8.0, 2.0}, /*is_new_placement=*/false);
  EXPECT_TRUE(monitor.is_imbalanced());
}

TEST(ImbalanceMonitor, AcceptsAnImbalanceThatANewPlacementDidNotReduce) {
  ImbalanceMonitor monitor;
  monitor.record_stage(std::array{8.0, 2.0}, /*is_new_placement=*/false);
  monitor.record_stage(std::array{8.0, 2.0}, /*is_new_placement=*/true);
  EXPECT_FALSE(monitor.is_imbalanced());
  monitor.record_stage(std::array{8.5, 1.5}, /*is_new_placement=*/false);
  EXPECT_FALSE(monitor.is_imbalanced());
  monitor.record_stage(std::array{9.5, 0.5}, /*is_new_placement=*/false);
  EXPECT_TRUE(monitor.is_imbalanced());
}

}  // namespace
}  // namespace orbitwarp
