#include "run/generation_monitor.h"

#include <gmock/gmock.h>

namespace orbitwarp {
namespace {

using testing::Field;
using testing::HasSubstr;
using testing::Optional;
using FailureKind = MachineFailed::Kind;

class GenerationMonitorTest : public testing::Test {
 protected:
  GenerationMonitor monitor_{{{.name = "alpha"}, {.name = "beta"}}, {}};
};

TEST_F(GenerationMonitorTest, SegmentNeedsTheShareOfEveryMachine) {
  monitor_.record_reports(0, {SegmentWritten{.end_epoch = 2, .digest = 3, .transfer_balance = 1}});
  EXPECT_TRUE(monitor_.take_segments(0ms).empty());
  monitor_.record_reports(
      1, {SegmentWritten{.end_epoch = 2, .digest = 4, .transfer_balance = UINT64_MAX}});
  const std::vector<CompleteSegment> segments = monitor_.take_segments(0ms);
  ASSERT_EQ(segments.size(), 1U);
  Manifest manifest;
  advance_manifest(manifest, segments);
  EXPECT_EQ(manifest.segments.front().digest, 7U);
}

/// A machine process forgets a commit of a segment that it has not written, and would wait for it.
TEST(MirroredGenerationMonitorTest, CopyLearnsOfACommitOnlyAfterItsOwnSegment) {
  GenerationMonitor monitor({{.name = "alpha", .mirror = CopyAddress{"beta"}}}, {});
  const SegmentWritten segment{.end_epoch = 1, .end_ns = 5};
  monitor.record_reports(0, {segment}, /*copy_index=*/0);
  monitor.record_commit(5);
  EXPECT_EQ(monitor.get_acknowledged_ns({0, 0}), 5);
  EXPECT_EQ(monitor.get_acknowledged_ns({0, 1}), 0);
  monitor.record_reports(0, {segment}, /*copy_index=*/1);
  EXPECT_EQ(monitor.get_acknowledged_ns({0, 1}), 5);
}

TEST_F(GenerationMonitorTest, SegmentsOfOneEpochShareAnEntryOfTheManifest) {
  Manifest manifest;
  const auto commit_segment = [&](const SegmentWritten& share) {
    for (const std::size_t machine : {0, 1}) monitor_.record_reports(machine, {share});
    advance_manifest(manifest, monitor_.take_segments(0ms));
    return get_committed_position(manifest);
  };
  EXPECT_EQ(commit_segment({.end_ns = 3, .ends_within_epoch = true, .digest = 1}),
            (CommitPosition{0, 3}));
  EXPECT_EQ(commit_segment({.end_epoch = 1, .end_ns = 14, .ends_within_epoch = true, .digest = 2}),
            (CommitPosition{1, 14}));
  EXPECT_EQ(commit_segment({.first_epoch = 1, .end_epoch = 2, .end_ns = 20, .digest = 4}),
            (CommitPosition{2, 20}));
  EXPECT_FALSE(manifest.has_partial_epoch);
  EXPECT_EQ(manifest.segments, (std::vector<Segment>{{0, 2, 14, std::vector<ObjectInfo>(6)}}));
}

TEST_F(GenerationMonitorTest, ReportsTheModeOfASegmentThatPrecedesTheHeartbeat) {
  const SegmentWritten share{.end_epoch = 1, .end_ns = 5, .mode = ExecutionMode::kReplicated};
  for (const std::size_t machine : {0, 1})
    monitor_.record_reports(machine, {WorkersStarted{{1}}, share, Heartbeat()});
  RunStatus status;
  monitor_.update_status(status);
  EXPECT_EQ(status.simulated_ns, 5);
  EXPECT_EQ(status.mode, ExecutionMode::kReplicated);
}

class InconsistentShareTest : public GenerationMonitorTest,
                              public testing::WithParamInterface<SegmentWritten> {};

TEST_P(InconsistentShareTest, FailsTheRunWithoutASegment) {
  monitor_.record_reports(0, {SegmentWritten{.end_epoch = 2}});
  monitor_.record_reports(1, {GetParam()});
  EXPECT_TRUE(monitor_.take_segments(0ms).empty());
  EXPECT_THAT(monitor_.get_failure(), Optional(Field(&MachineFailed::kind, FailureKind::kFatal)));
}

INSTANTIATE_TEST_SUITE_P(Shares, InconsistentShareTest,
                         testing::Values(SegmentWritten{.end_epoch = 3},
                                         SegmentWritten{.end_epoch = 2, .end_ns = 1},
                                         SegmentWritten{.first_epoch = 1, .end_epoch = 2},
                                         SegmentWritten{.end_epoch = 2, .transfer_balance = 1}));

TEST_F(GenerationMonitorTest, ReportsTheCrashThatBrokeAConnection) {
  monitor_.record_reports(0, {MachineFailed{FailureKind::kPeerLost, "connection reset"}});
  monitor_.record_reports(1, {MachineFailed{FailureKind::kCrash, "signal 11"}});
  EXPECT_THAT(monitor_.get_failure(), Optional(Field(&MachineFailed::message, "beta: signal 11")));
}

TEST_F(GenerationMonitorTest, HaltsWhileAWorkerIsUnresponsiveAndNamesItsMachine) {
  monitor_.record_reports(0, {WorkersStarted{{10}}, Heartbeat{}});
  monitor_.record_reports(1, {WorkersStarted{{20}}, Heartbeat{.unresponsive_pids = {20}}});
  RunStatus status;
  monitor_.update_status(status);
  EXPECT_EQ(status.state, RunState::kHalted);
  EXPECT_THAT(status.reason, testing::AllOf(HasSubstr("20"), HasSubstr("beta")));
  monitor_.record_reports(1, {Heartbeat{}});
  monitor_.update_status(status);
  EXPECT_EQ(status.state, RunState::kRunning);
}

TEST_F(GenerationMonitorTest, HaltsIfAMachineIsSilentBeforeItsWorkersStart) {
  RunStatus status{.state = RunState::kRecovering};
  monitor_.update_status(status);
  EXPECT_EQ(status.state, RunState::kRecovering);
  sleep_unless_stopped({}, kHeartbeatTimeout);
  monitor_.record_reports(0, {WorkersStarted{{10}}, Heartbeat{}});
  monitor_.update_status(status);
  EXPECT_EQ(status.state, RunState::kHalted);
  EXPECT_THAT(status.reason, HasSubstr("beta"));
}

TEST_F(GenerationMonitorTest, SimulatedTimeCoversEverySegmentThatCanStillBeCommitted) {
  for (const int index : {0, 1}) {
    monitor_.record_reports(index, {WorkersStarted{{10 + index}}, Heartbeat{.simulated_ns = 1280},
                                    SegmentWritten{.end_epoch = 1, .end_ns = 1320}});
  }
  RunStatus status;
  monitor_.update_status(status);
  EXPECT_EQ(status.simulated_ns, 1320);
  // A machine process sends empty heartbeats once it has killed its workers.
  monitor_.record_reports(0, {Heartbeat{}});
  monitor_.update_status(status);
  EXPECT_EQ(status.simulated_ns, 1320);
}

TEST_F(GenerationMonitorTest, IsNotRunningUntilAllMachinesAreConnected) {
  monitor_.record_reports(0, {WorkersStarted{{10}}, Heartbeat{}});
  monitor_.record_reports(1, {WorkersStarted{{20}}, Heartbeat{.is_connected = false}});
  RunStatus status{.state = RunState::kRecovering};
  monitor_.update_status(status);
  EXPECT_EQ(status.state, RunState::kRecovering);
}

TEST_F(GenerationMonitorTest, WithholdsSegmentsWhileAPeerIsSilent) {
  monitor_.record_reports(0, {SegmentWritten{.end_epoch = 1}});
  monitor_.record_reports(
      1, {Heartbeat{.unresponsive_machines = {0}}, SegmentWritten{.end_epoch = 1}});
  EXPECT_TRUE(monitor_.take_segments(0ms).empty());
  monitor_.record_reports(1, {Heartbeat{}});
  EXPECT_EQ(monitor_.take_segments(0ms).size(), 1U);
}

TEST_F(GenerationMonitorTest, PeerThatIsStillLoadingIsNotSilent) {
  monitor_.record_reports(
      0, {WorkersStarted{{1}}, Heartbeat{.unresponsive_machines = {1}, .is_connected = false}});
  monitor_.record_reports(1, {Heartbeat()});
  RunStatus status{.state = RunState::kQueued};
  monitor_.update_status(status);
  EXPECT_EQ(status.state, RunState::kQueued);
}

TEST(RestartPolicyTest, CommitsOfTheFirstEpochsDoNotExcuseARepeatableCrash) {
  const MachineFailed crash{FailureKind::kCrash, "signal 6", /*is_repeatable=*/true};
  RestartPolicy policy;
  for (Epoch epoch = 3; epoch < 40; epoch += 3) EXPECT_FALSE(policy.record_failure(crash, {epoch}));
  for (const Epoch epoch : {41, 43, 44}) EXPECT_FALSE(policy.record_failure(crash, {epoch}));
  EXPECT_TRUE(policy.record_failure(crash, {46}));
}

TEST(RestartPolicyTest, CommitWithinAnEpochIsProgress) {
  for (const bool is_repeatable : {false, true}) {
    RestartPolicy policy;
    for (TimeNs time_ns = 1; time_ns < 20; ++time_ns)
      EXPECT_FALSE(policy.record_failure({FailureKind::kCrash, "", is_repeatable}, {0, time_ns}));
  }
}

TEST(RestartPolicyTest, ReplaysAfterAFailedAllocation) {
  EXPECT_FALSE(RestartPolicy().record_failure({classify_exception(std::bad_alloc())}, {}));
}

TEST(RestartPolicyTest, FailsOnlyAfterRepeatedCrashesAtOneEpoch) {
  const MachineFailed crash{FailureKind::kCrash, "signal 11"};
  RestartPolicy policy;
  for (const Epoch epoch : {0, 1}) {
    for (unsigned count = 1; count < RestartPolicy::kMaxCrashCount; ++count) {
      EXPECT_FALSE(policy.record_failure(crash, {epoch}));
      EXPECT_FALSE(policy.record_failure({FailureKind::kPeerLost}, {epoch}));
    }
  }
  EXPECT_THAT(policy.record_failure(crash, {1}), Optional(HasSubstr("signal 11")));
  EXPECT_EQ(RestartPolicy().record_failure({FailureKind::kFatal, "invalid link"}, {}),
            "invalid link");
}

}  // namespace
}  // namespace orbitwarp
