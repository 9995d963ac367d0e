// How the window responds to real losses, and to reordering and delays that resemble them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "unit/engine/host/test_network.h"

namespace orbitwarp {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr TimeNs kOneWayNs = 50 * kMillisecond;
constexpr TimeNs kServiceNs = kMillisecond;
constexpr TimeNs kDrop = -1;

/// A NewReno flow that fills a path of 100 segments, and whose threshold is about that large.
class LossRecoveryTest : public testing::Test {
 protected:
  static constexpr SegmentNumber kSteadySegment = 2000;

  /// The extra delay of the first transmission of a segment, or kDrop.
  std::map<SegmentNumber, TimeNs> faults_{{200, kDrop}};
  /// No ACK leaves the receiver in [ack_pause_begin_ns_, ack_pause_end_ns_).
  TimeNs ack_pause_begin_ns_ = 0;
  TimeNs ack_pause_end_ns_ = 0;
  bool drops_paused_acks_ = false;
  /// From kSteadySegment on.
  std::vector<SegmentNumber> retransmissions_;
  /// The times of all data packets since the first of those retransmissions.
  std::vector<TimeNs> recovery_send_times_ns_;

  /// Returns the window in segments once `segment` is acknowledged.
  std::int64_t run_until_acked(SegmentNumber segment) {
    const std::vector<TcpSampleRecord>& samples = network_.get_output().samples;
    while (samples.empty() || std::cmp_less(samples.back().acked_bytes, segment * kSegmentBytes)) {
      network_.run_next_event();
    }
    return samples.back().cwnd_bytes / kSegmentBytes;
  }

  void pause_acks(TimeNs duration_ns) {
    ack_pause_begin_ns_ = network_.get_next_event_ns();
    ack_pause_end_ns_ = ack_pause_begin_ns_ + duration_ns;
  }

 private:
  static Scenario make_scenario() {
    Scenario scenario = make_tcp_scenario({.congestion_control = CongestionAlgorithm::kNewReno,
                                           .send_jitter_ns = 0,
                                           .delayed_ack = false});
    scenario.output.series_interval_ns = 1;
    return scenario;
  }

  std::optional<TimeNs> transmit_packet(const SentPacket& packet) {
    const TimeNs now_ns = packet.time_ns;
    if (!packet.has_payload()) {
      if (now_ns < ack_pause_begin_ns_ || now_ns >= ack_pause_end_ns_) return kOneWayNs;
      if (drops_paused_acks_) return std::nullopt;
      return ack_pause_end_ns_ - now_ns + kOneWayNs;
    }
    const SegmentNumber segment = packet.header.get_segment();
    const bool is_new = sent_segments_.insert(segment).second;
    if (!is_new && segment >= kSteadySegment) retransmissions_.push_back(segment);
    if (!retransmissions_.empty()) recovery_send_times_ns_.push_back(now_ns);
    busy_until_ns_ = std::max(busy_until_ns_, now_ns) + kServiceNs;
    const TimeNs fault_ns = is_new ? faults_[segment] : 0;
    if (fault_ns == kDrop) return std::nullopt;
    return busy_until_ns_ - now_ns + kOneWayNs + fault_ns;
  }

  std::set<SegmentNumber> sent_segments_;
  TimeNs busy_until_ns_ = 0;
  TestNetwork network_{make_scenario(),
                       [this](const SentPacket& packet) { return transmit_packet(packet); }};
};

TEST_F(LossRecoveryTest, RealLossHalvesTheWindowWithoutAPauseOrABurst) {
  faults_[2300] = kDrop;
  const std::int64_t window = run_until_acked(2300);
  EXPECT_EQ(run_until_acked(2301), window / 2);
  EXPECT_THAT(retransmissions_, ElementsAre(2300));
  // Proportional rate reduction sends one segment for every second ACK.
  for (int index = 1; index < window / 2 - 3; ++index) {
    ASSERT_EQ(recovery_send_times_ns_.at(index) - recovery_send_times_ns_[index - 1],
              2 * kServiceNs);
  }
}

TEST_F(LossRecoveryTest, SpuriousFastRecoveryIsUndoneAndNotRepeated) {
  faults_[2300] = faults_[2800] = faults_[3300] = 15 * kMillisecond;
  const std::int64_t window = run_until_acked(2300);
  EXPECT_GT(run_until_acked(4000), window);
  EXPECT_THAT(retransmissions_, ElementsAre(2300));
}

TEST_F(LossRecoveryTest, ReorderingByTwoSegmentsIsTolerated) {
  faults_[2300] = 5 * kServiceNs / 2;
  run_until_acked(3000);
  EXPECT_THAT(retransmissions_, IsEmpty());
}

TEST_F(LossRecoveryTest, EachDsackWidensTheReorderingWindowByAQuarterOfTheRtt) {
  for (const int segment : {2300, 2800, 3300, 3800, 4300}) faults_[segment] = 85 * kMillisecond;
  const std::int64_t window = run_until_acked(2300);
  EXPECT_GT(run_until_acked(5000), window);
  // The reordering window is 0, 50 and 75 ms, and then 100 ms.
  EXPECT_THAT(retransmissions_, ElementsAre(2300, 2800, 3300));
}

TEST_F(LossRecoveryTest, SixteenRealLossesResetTheReorderingWindow) {
  faults_[2300] = faults_[63'000] = faults_[67'000] = 45 * kMillisecond;
  for (int loss = 1; loss <= 16; ++loss) faults_[4000 * loss] = kDrop;
  run_until_acked(68'000);
  EXPECT_EQ(std::ranges::count(retransmissions_, 63'000), 0);
  EXPECT_EQ(std::ranges::count(retransmissions_, 67'000), 1);
}

TEST_F(LossRecoveryTest, RealLossAmongReorderedSegmentsStillReducesTheWindow) {
  faults_[2300] = 15 * kMillisecond;
  faults_[2302] = kDrop;
  const std::int64_t window = run_until_acked(2300);
  EXPECT_NEAR(run_until_acked(2600), window / 2.0, 4);
}

TEST_F(LossRecoveryTest, TimeoutFromDelayedAcksIsUndone) {
  const std::int64_t window = run_until_acked(2300);
  pause_acks(800 * kMillisecond);
  EXPECT_GE(run_until_acked(2600), window);
  EXPECT_EQ(retransmissions_.size(), 1U);
}

TEST_F(LossRecoveryTest, TimeoutFromLostAcksIsUndone) {
  const std::int64_t window = run_until_acked(2300);
  drops_paused_acks_ = true;
  pause_acks(500 * kMillisecond);
  EXPECT_GE(run_until_acked(2600), window);
  EXPECT_EQ(retransmissions_.size(), 1U);
}

TEST_F(LossRecoveryTest, RealTimeoutRestartsSlowStart) {
  const std::int64_t window = run_until_acked(2100);
  // The whole flight and the tail loss probe.
  for (int index = 0; index < window + 5; ++index) faults_[2300 + index] = kDrop;
  EXPECT_EQ(run_until_acked(2301), 2);
}

}  // namespace
}  // namespace orbitwarp
