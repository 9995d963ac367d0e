#include "parallel/machine/progress_sender.h"

#include <gtest/gtest.h>

namespace orbitwarp {
namespace {

struct ProgressSenderTest : testing::Test {
  static constexpr std::array<PartitionIndex, 2> kSenders = {0, 2};

  ProgressSenderTest() {
    sender.add_stage(SliceGrid(0, kSecond), kSenders, /*step_ns=*/2000);
    publish_promises(0);
    take_progress();
  }

  void publish_promises(TimeNs time_ns) const {
    for (const PartitionIndex worker : kSenders)
      bus.get_progress(worker).exported_promise = make_running_promise(time_ns);
  }
  /// The promise is negative if no frame is due.
  MachineProgress take_progress() {
    return sender.take_due_progress(bus, /*handoff_count=*/1).value_or(MachineProgress());
  }

  MachineBus bus{{.owner_count = 3}, /*inbox_capacity_bytes=*/4096};
  ProgressSender sender;
};

TEST_F(ProgressSenderTest, WithholdsAnAdvanceBelowItsStep) {
  publish_promises(1999);
  EXPECT_LT(take_progress().promise, 0);
  publish_promises(2000);
  EXPECT_EQ(take_progress().promise, make_running_promise(2000));
}

TEST_F(ProgressSenderTest, AnnouncesEachFlushOnceWithoutAnAdvance) {
  ++bus.get_flush_count();
  const MachineProgress progress = take_progress();
  EXPECT_EQ(progress.flush_count, 1U);
  EXPECT_EQ(progress.promise, make_running_promise(0));
  EXPECT_LT(take_progress().promise, 0);
}

}  // namespace
}  // namespace orbitwarp
