#include <gtest/gtest.h>

#include "sync/protocols.h"

namespace orbitwarp {
namespace {

constexpr PartitionIndex kOwner = 0;
constexpr PartitionIndex kReplica = 1;

/// A process without events, which measures how far it runs ahead of the owner.
struct LeadRecorder final : LogicalProcess {
  void receive_events() override {}
  void execute_until(TimeNs bound_ns) override {
    max_lead_ns = std::max(max_lead_ns, bound_ns - owner_clock_ns);
  }
  TimeNs take_earliest_time_ns() override { return kInfiniteTime; }

  TimeNs owner_clock_ns = 0;
  TimeNs max_lead_ns = 0;
};

TEST(NullMessageProtocol, AReplicaLeadsAnOwnerByAtMostFiveWakeupIntervals) {
  constexpr TimeNs kWakeupIntervalNs = kSecond;
  const MachineLayout layout{.halo_count = 1, .replica_count = 1};
  const MachineBus bus(layout, /*inbox_capacity_bytes=*/4096);
  const std::array<WorkerPlacement, 2> workers;
  const Placement placement{.node_map = {.layout = layout, .replicas = {&kReplica, 1}},
                            .slices = SliceGrid(0, 100 * kWakeupIntervalNs),
                            .workers = workers};
  LeadRecorder replica;
  // The owner advances only when the replica is about to sleep.
  Waiter waiter(
      bus.get_notifier(kReplica), [] { return false; },
      [&] {
        replica.owner_clock_ns += kWakeupIntervalNs;
        bus.get_progress(kOwner).promise = make_running_promise(replica.owner_clock_ns);
      });
  run_null_message_protocol({bus, placement, kReplica, waiter, replica, kWakeupIntervalNs});
  EXPECT_EQ(replica.max_lead_ns, 5 * kWakeupIntervalNs);
}

}  // namespace
}  // namespace orbitwarp
