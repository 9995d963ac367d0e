#include <gtest/gtest.h>

#include "parallel/sync/idle_detection.h"
#include "parallel/sync/protocols.h"

namespace orbitwarp {
namespace {

constexpr PartitionIndex kOwner = 0;
constexpr PartitionIndex kLeader = 1;
constexpr TimeNs kWakeupIntervalNs = kSecond;

/// A process without events, which measures how far it runs ahead of the owner.
struct LeadRecorder final : LogicalProcess {
  void receive_events() override {}
  bool execute_until(TimeNs bound_ns) override {
    max_lead_ns = std::max(max_lead_ns, bound_ns - owner_clock_ns);
    return false;
  }
  TimeNs take_earliest_time_ns() override { return kInfiniteTime; }
  std::uint64_t get_received_frame_count() const override { return 0; }

  TimeNs owner_clock_ns = 0;
  TimeNs max_lead_ns = 0;
};

/// Runs `kLeader`, which has no input, while `kOwner` advances only when the former would sleep.
TimeNs measure_max_lead_ns(const NodeMap& node_map) {
  const MachineBus bus(node_map.layout, /*inbox_capacity_bytes=*/4096);
  const std::array<WorkerPlacement, 2> workers;
  const Placement placement{
      .node_map = node_map, .slices = SliceGrid(0, 100 * kWakeupIntervalNs), .workers = workers};
  LeadRecorder leader;
  Waiter waiter(
      bus.get_notifier(kLeader), [](bool) { return false; },
      [&] {
        leader.owner_clock_ns += kWakeupIntervalNs;
        bus.get_progress(kOwner).promise = make_running_promise(leader.owner_clock_ns);
      });
  run_null_message_protocol({bus, placement, kLeader, waiter, leader, kWakeupIntervalNs});
  return leader.max_lead_ns;
}

TEST(NullMessageProtocol, AReplicaLeadsAnOwnerByAtMostFiveWakeupIntervals) {
  EXPECT_EQ(measure_max_lead_ns(
                {.layout = {.replica_count = 1}, .replicas = {&kLeader, 1}, .is_replicated = true}),
            5 * kWakeupIntervalNs);
}

TEST(NullMessageProtocol, AWorkerWithoutInputsLeadsAnOwnerByAtMostFiveWakeupIntervals) {
  EXPECT_EQ(measure_max_lead_ns({.layout = {.owner_count = 2}}), 5 * kWakeupIntervalNs);
  EXPECT_EQ(measure_max_lead_ns({.layout = {.replica_count = 1}}), 5 * kWakeupIntervalNs);
}

TEST(IdleDetection, SkipsNoTimeWhileAFrameIsUnaccountedFor) {
  const MachineBus bus({.owner_count = 2}, /*inbox_capacity_bytes=*/4096);
  publish_activity(bus.get_activity(0), 70, 0);
  publish_activity(bus.get_activity(1), 90, 0);
  EXPECT_EQ(find_idle_end_ns(bus, 10), 70);
  ++bus.get_activity(0).sent_frame_count;
  publish_activity(bus.get_activity(0), 200, 0);
  EXPECT_EQ(find_idle_end_ns(bus, 70), 70);
  publish_activity(bus.get_activity(1), 75, 1);
  EXPECT_EQ(find_idle_end_ns(bus, 70), 75);
}

}  // namespace
}  // namespace orbitwarp
