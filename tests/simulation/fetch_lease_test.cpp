// The objects that the leader has named to a fetch. All times are virtual.
#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

using FetchLeaseTest = EightNodeFixture;

TEST_F(FetchLeaseTest, LocatedStatisticsOutlastLaterCommits) {
  const std::string id = start_run(kLongRunEpochs);
  const std::string name =
      cluster_.call_leader(LocateOutputRequest{id}).manifest.statistics.at(0).name;
  const auto count_copies = [&] {
    std::size_t copy_count = 0;
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      copy_count += cluster_.get_machine(index).disk.objects[id].count(name);
    return copy_count;
  };
  sleep_for(10s);
  EXPECT_EQ(count_copies(), 2U);
  wait_until("the lease expires", [&] { return count_copies() == 0; });
}

}  // namespace
}  // namespace orbitwarp
