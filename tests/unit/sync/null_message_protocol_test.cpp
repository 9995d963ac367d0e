#include <gtest/gtest.h>

#include "sync/protocols.h"

namespace orbitwarp {
namespace {

constexpr PartitionIndex kOwner = 0;
constexpr PartitionIndex kFeeder = 1;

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

TEST(NullMessageProtocol, AFeederLeadsAnOwnerByAtMostFiveFeedingIntervals) {
  constexpr TimeNs kFeedingIntervalNs = kSecond;
  const MachineLayout layout{.halo_count = 1, .feeder_count = 1};
  const MachineBus bus(layout, /*inbox_capacity_bytes=*/4096);
  const std::array<WorkerPlacement, 2> workers;
  const Placement placement{.node_map = {.layout = layout, .feeders = {&kFeeder, 1}},
                            .slices = SliceGrid(0, 100 * kFeedingIntervalNs),
                            .workers = workers};
  LeadRecorder feeder;
  // The owner advances only when the feeder is about to sleep.
  Waiter waiter(
      bus.get_notifier(kFeeder), [] { return false; },
      [&] {
        feeder.owner_clock_ns += kFeedingIntervalNs;
        bus.get_progress(kOwner).promise = make_running_promise(feeder.owner_clock_ns);
      });
  run_null_message_protocol({bus, placement, kFeeder, waiter, feeder, kFeedingIntervalNs});
  EXPECT_EQ(feeder.max_lead_ns, 5 * kFeedingIntervalNs);
}

}  // namespace
}  // namespace orbitwarp
