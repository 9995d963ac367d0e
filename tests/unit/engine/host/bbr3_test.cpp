// BBR version 3, in the example test cases of its draft. The path holds 51 segments.
#include "model/schemes/congestion/bbr3.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/engine/host/bottleneck.h"

namespace orbitwarp {
namespace {

using enum Bbr3::Mode;

/// Exposes the algorithm of the latest transfer.
struct ObservedScheme : CongestionScheme {
  std::unique_ptr<CongestionControl> create_control(
      CongestionConnection& connection) const override {
    auto algorithm = std::make_unique<Bbr3>(connection, 0.02);
    latest = algorithm.get();
    return algorithm;
  }

  mutable Bbr3* latest = nullptr;
};

class Bbr3Test : public testing::Test {
 protected:
  Scenario make_scenario() const {
    Scenario scenario = make_tcp_scenario({});
    scenario.traffic[0].congestion = {.instance = scheme_, .profile = {.needs_rate_samples = true}};
    return scenario;
  }

  std::optional<TimeNs> transmit_packet(const SentPacket& packet) {
    if (!packet.has_payload()) {
      const TimeNs arrival_ns = packet.time_ns + bottleneck_(packet);
      return round_up(arrival_ns, ack_period_ns_) - packet.time_ns;
    }
    if (random_() % 1000 < loss_per_mille_ ||
        bottleneck_.busy_until_ns - packet.time_ns > queue_ns_) {
      ++drop_count_;
      return std::nullopt;
    }
    return bottleneck_(packet) + std::exchange(next_extra_delay_ns_, 0);
  }

  const Bbr3& get_algorithm() const { return *scheme_->latest; }
  /// Runs until the mode changes, and returns the new one.
  Bbr3::Mode run_to_next_mode() {
    if (scheme_->latest == nullptr) network_.run_next_event();
    const TimeNs start_ns = now_ns_;
    for (const Bbr3::Mode mode = get_algorithm().get_mode();
         get_algorithm().get_mode() == mode && now_ns_ < start_ns + 20 * kSecond;) {
      now_ns_ = network_.get_next_event_ns();
      network_.run_next_event();
    }
    mode_duration_ns_ = now_ns_ - start_ns;
    return get_algorithm().get_mode();
  }
  void run_to_mode(Bbr3::Mode mode) {
    while (run_to_next_mode() != mode) ASSERT_LT(now_ns_, 60 * kSecond);
  }
  double measure_next_rate(TimeNs delay_ns, TimeNs duration_ns) {
    const TimeNs start_ns = now_ns_ + delay_ns;
    now_ns_ = start_ns + duration_ns;
    return measure_rate(network_, start_ns, now_ns_);
  }

  Bottleneck bottleneck_;
  TimeNs queue_ns_ = kInfiniteTime;
  TimeNs ack_period_ns_ = 1;
  TimeNs next_extra_delay_ns_ = 0;
  unsigned loss_per_mille_ = 0;
  int drop_count_ = 0;
  std::mt19937_64 random_{1};
  TimeNs now_ns_ = 0;
  /// The duration of the mode that run_to_next_mode has ended.
  TimeNs mode_duration_ns_ = 0;
  std::shared_ptr<ObservedScheme> scheme_ = std::make_shared<ObservedScheme>();
  TestNetwork network_{make_scenario(), std::bind_front(&Bbr3Test::transmit_packet, this)};
};

TEST_F(Bbr3Test, PassesThroughItsModesOnAnIdlePath) {
  ASSERT_EQ(run_to_next_mode(), kDrain);
  EXPECT_NEAR(get_algorithm().get_max_bandwidth(), 1000, 20);
  // kDown ends at once, since kDrain has emptied the queue.
  ASSERT_EQ(run_to_next_mode(), kCruise);
  ASSERT_EQ(run_to_next_mode(), kRefill);
  EXPECT_NEAR(mode_duration_ns_, 2500 * kMillisecond, 510 * kMillisecond);
  ASSERT_EQ(run_to_next_mode(), kUp);
  EXPECT_NEAR(mode_duration_ns_, 52 * kMillisecond, 4 * kMillisecond);
  ASSERT_EQ(run_to_next_mode(), kDown);
  // Three rounds, which the probe's queue lengthens.
  EXPECT_NEAR(mode_duration_ns_, 220 * kMillisecond, 50 * kMillisecond);
  ASSERT_EQ(run_to_next_mode(), kCruise);
  EXPECT_EQ(get_algorithm().get_long_term_flight(), Bbr3::kUnbounded);
  EXPECT_GT(measure_next_rate(0, 30 * kSecond), 970);
}

TEST_F(Bbr3Test, HeavyLossEndsStartupAndBoundsTheFlight) {
  queue_ns_ = 10 * kMillisecond;
  run_to_mode(kCruise);
  EXPECT_NEAR(get_algorithm().get_long_term_flight(), 58, 8);
}

TEST_F(Bbr3Test, DrainEndsAfterFourRoundsIfTheBandwidthWasOverestimated) {
  network_.run_until(300 * kMillisecond);
  bottleneck_.service_ns *= 4;
  run_to_mode(kDrain);
  EXPECT_EQ(run_to_next_mode(), kDown);
  EXPECT_GT(bottleneck_.busy_until_ns - now_ns_, 100 * kMillisecond);
}

TEST_F(Bbr3Test, DownGivesWayToTheNextProbeIfTheQueueStays) {
  run_to_mode(kUp);
  run_to_mode(kDown);
  bottleneck_.service_ns *= 4;
  EXPECT_EQ(run_to_next_mode(), kRefill);
}

TEST_F(Bbr3Test, LossEndsAProbeAndBoundsTheFlight) {
  run_to_mode(kRefill);
  queue_ns_ = 8 * kMillisecond;
  run_to_mode(kDown);
  EXPECT_NEAR(get_algorithm().get_long_term_flight(), 51 + 8, 4);
  drop_count_ = 0;
  EXPECT_GT(measure_next_rate(0, 30 * kSecond), 930);
  EXPECT_LT(drop_count_, 150);
}

TEST_F(Bbr3Test, ProbesTheRttWithHalfThePathAfterTenSeconds) {
  run_to_mode(kProbeRtt);
  EXPECT_NEAR(now_ns_, 10'050 * kMillisecond, 50 * kMillisecond);
  EXPECT_NEAR(get_algorithm().get_window(), 26, 1);
  EXPECT_EQ(run_to_next_mode(), kCruise);
  EXPECT_NEAR(mode_duration_ns_, 250 * kMillisecond, 50 * kMillisecond);
}

TEST_F(Bbr3Test, FillsAPathThatAggregatesAcks) {
  ack_period_ns_ = 80 * kMillisecond;
  EXPECT_GT(measure_next_rate(2 * kSecond, 6 * kSecond), 950);
}

TEST_F(Bbr3Test, KeepsSixSegmentsOnAPathThatHoldsLessThanOne) {
  bottleneck_.service_ns = 100 * kMillisecond;
  run_to_mode(kCruise);
  EXPECT_GE(get_algorithm().get_window(), 6);
  EXPECT_NEAR(measure_next_rate(0, 30 * kSecond), 10, 0.5);
}

TEST_F(Bbr3Test, FindsATenfoldBandwidthInOneProbe) {
  queue_ns_ = 10 * kMillisecond;
  run_to_mode(kCruise);
  bottleneck_.service_ns /= 10;
  run_to_mode(kUp);
  run_to_mode(kDown);
  EXPECT_LT(mode_duration_ns_, 25 * 50 * kMillisecond);
  EXPECT_NEAR(get_algorithm().get_max_bandwidth(), 10'000, 200);
}

TEST_F(Bbr3Test, ForgetsABandwidthAfterTwoCycles) {
  queue_ns_ = 50 * kMillisecond;
  run_to_mode(kCruise);
  bottleneck_.service_ns *= 10;
  for (int cycle = 0; cycle < 3; ++cycle) run_to_mode(kUp);
  EXPECT_NEAR(get_algorithm().get_max_bandwidth(), 100, 5);
}

TEST_F(Bbr3Test, SpuriousLossDoesNotBoundTheFlight) {
  run_to_mode(kUp);
  for (int index = 0; index < 4; ++index) {
    next_extra_delay_ns_ = 40 * kMillisecond;
    while (next_extra_delay_ns_ > 0) network_.run_next_event();
  }
  ASSERT_EQ(run_to_next_mode(), kDown);
  EXPECT_LT(get_algorithm().get_long_term_flight(), Bbr3::kUnbounded);
  const TimeNs loss_ns = now_ns_;
  run_to_mode(kRefill);
  EXPECT_LT(now_ns_ - loss_ns, 200 * kMillisecond);
  EXPECT_EQ(get_algorithm().get_long_term_flight(), Bbr3::kUnbounded);
}

TEST_F(Bbr3Test, KeepsItsBandwidthAfterASpuriousTimeout) {
  run_to_mode(kCruise);
  bottleneck_.busy_until_ns = now_ns_ + kSecond;
  EXPECT_GT(measure_next_rate(1200 * kMillisecond, 800 * kMillisecond), 950);
}

TEST_F(Bbr3Test, LossThatAProbeHasRepairedReducesTheWindow) {
  run_to_mode(kCruise);
  network_.run_until(now_ns_ += kSecond);
  const std::int32_t window = get_algorithm().get_window();
  // No segment is marked as lost in this case.
  scheme_->latest->begin_reduction(now_ns_, CongestionSignal::kLoss);
  scheme_->latest->end_reduction();
  network_.run_until(now_ns_ + 200 * kMillisecond);
  EXPECT_NEAR(get_algorithm().get_window(), 0.7 * window, 2);
}

TEST_F(Bbr3Test, ToleratesRandomLossBelowItsThreshold) {
  loss_per_mille_ = 1;
  EXPECT_GT(measure_next_rate(kSecond, 30 * kSecond), 900);
  loss_per_mille_ = 100;
  EXPECT_LT(measure_next_rate(10 * kSecond, 30 * kSecond), 400);
}

}  // namespace
}  // namespace orbitwarp
