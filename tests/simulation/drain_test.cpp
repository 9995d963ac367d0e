#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

using DrainUnderLoadTest = EightNodeFixture;

TEST_F(DrainUnderLoadTest, DrainDoesNotWaitForRunsThatStartOnOtherNodes) {
  const Thread sweep([&](const std::stop_token& stop_token) {
    for (int index = 0; sleep_unless_stopped(stop_token, 10ms); ++index)
      cluster_.submit_run(std::to_string(index), 1 + index % 2);
  });
  cluster_.find_leader();
  sleep_for(3s);
  const SetMembershipRequest drain{"node7", Membership::kDraining};
  EXPECT_FALSE(cluster_.call_leader(drain));
  sleep_for(6s);
  for (int poll = 0; poll < 10; ++poll, sleep_for(110ms)) EXPECT_TRUE(cluster_.call_leader(drain));

  for (const auto& [id, objects] : FakeDisk(cluster_.get_machine(7).disk).objects) {
    if (objects.empty()) continue;
    cluster_.get_machine(7).disk.objects[id].clear();
    EXPECT_GE(count_output_copies(cluster_, id), 2);
  }
}

}  // namespace
}  // namespace orbitwarp
