// Long-run behavior of each algorithm against its published model.
#include <gtest/gtest.h>

#include <cmath>

#include "orbitwarp/cubic.h"
#include "unit/engine/host/bottleneck.h"

namespace orbitwarp {
namespace {

/// The mean window when one segment in `loss_period` is lost.
double measure_mean_window(CongestionAlgorithm algorithm, TimeNs rtt_ns, int loss_period) {
  int segment_count = 0;
  TestNetwork network(make_tcp_scenario({.congestion_control = algorithm, .send_jitter_ns = 0}),
                      [&](const SentPacket& packet) -> std::optional<TimeNs> {
                        if (packet.has_payload() && ++segment_count % loss_period == 0) return {};
                        return rtt_ns / 2;
                      });
  return measure_rate(network, 500 * rtt_ns, 1500 * rtt_ns) * rtt_ns / kSecond;
}

TEST(NewReno, FollowsTheSquareRootLaw) {
  const double expected = std::sqrt(1.5 * 5000);
  EXPECT_NEAR(measure_mean_window(CongestionAlgorithm::kNewReno, 50 * kMillisecond, 5000), expected,
              0.04 * expected);
}

TEST(Cubic, MatchesRenoAtAShortRtt) {
  const double expected = std::sqrt(1.5 * 5000);
  EXPECT_NEAR(measure_mean_window(CongestionAlgorithm::kCubic, 2 * kMillisecond, 5000), expected,
              0.04 * expected);
}

TEST(Cubic, WindowFollowsTheCubicFunction) {
  constexpr TimeNs kRttNs = 100 * kMillisecond;
  Cubic cubic(false);
  AckEvent ack{{.acked_count = 1, .delivered_count = 1}};
  const auto acknowledge_segment = [&] {
    ack.now_ns += kRttNs / cubic.get_window();
    cubic.handle_ack(ack);
  };
  while (cubic.get_window() < 1000) acknowledge_segment();
  cubic.begin_reduction(ack.now_ns, CongestionSignal::kLoss);
  cubic.end_reduction();
  ack.shortest_rtt_ns = kRttNs;
  EXPECT_EQ(cubic.get_window(), 700);
  const TimeNs start_ns = ack.now_ns;
  for (const int time_s : {2, 5, 9, 13, 18}) {
    while (ack.now_ns < start_ns + time_s * kSecond) acknowledge_segment();
    EXPECT_NEAR(cubic.get_window(), 0.4 * std::pow(time_s - std::cbrt(300 / 0.4), 3) + 1000, 2);
  }
}

TEST(Cubic, HyStartEndsSlowStartWithoutLoss) {
  TestNetwork network(make_tcp_scenario({}), Bottleneck());
  network.run_until(5 * kSecond);
  // Standard slow start would add one segment for each of about 4,900 ACKs.
  EXPECT_LT(network.get_output().samples.back().cwnd_bytes, 700 * kSegmentBytes);
  EXPECT_GT(network.get_output().goodput_bytes, 4700 * kSegmentBytes);
}

class BbrTest : public testing::Test {
 protected:
  Bottleneck bottleneck_;
  TestNetwork network_{make_tcp_scenario({.congestion_control = CongestionAlgorithm::kBbr}),
                       std::ref(bottleneck_)};
};

TEST_F(BbrTest, FillsTheBottleneckWithAShortQueue) {
  network_.run_until(2 * kSecond);
  bottleneck_.max_queue_ns = 0;
  EXPECT_NEAR(measure_rate(network_, 2 * kSecond, 9 * kSecond), 1000, 5);
  // Probing queues a quarter of the bandwidth-delay product, plus 8 segments.
  EXPECT_NEAR(bottleneck_.max_queue_ns, 21 * kMillisecond, 4 * kMillisecond);
}

TEST_F(BbrTest, ProbesTheRttWithFourSegmentsAfterTenSeconds) {
  EXPECT_NEAR(measure_rate(network_, 10'100 * kMillisecond, 10'300 * kMillisecond), 80, 10);
  EXPECT_NEAR(measure_rate(network_, 10'400 * kMillisecond, 12 * kSecond), 1000, 10);
}

TEST_F(BbrTest, FollowsChangesOfTheBandwidth) {
  network_.run_until(2 * kSecond);
  bottleneck_.service_ns = kMillisecond / 2;
  EXPECT_NEAR(measure_rate(network_, 4 * kSecond, 5 * kSecond), 2000, 20);
  bottleneck_.service_ns = kMillisecond;
  network_.run_until(12 * kSecond);
  bottleneck_.max_queue_ns = 0;
  network_.run_until(14 * kSecond);
  EXPECT_LT(bottleneck_.max_queue_ns, 25 * kMillisecond);
}

TEST_F(BbrTest, KeepsItsBandwidthAfterASpuriousTimeout) {
  network_.run_until(2 * kSecond);
  bottleneck_.busy_until_ns = 3 * kSecond;
  EXPECT_NEAR(measure_rate(network_, 3200 * kMillisecond, 4 * kSecond), 1000, 20);
}

TEST(Bbr, StopsProbingBehindAPolicer) {
  // A token bucket of 200 segments, which fills at a quarter of the bottleneck's rate.
  constexpr TimeNs kTokenNs = 4 * kMillisecond;
  Bottleneck bottleneck;
  TimeNs empty_ns = -kSecond;
  int drop_count = 0;
  TestNetwork network(make_tcp_scenario({.congestion_control = CongestionAlgorithm::kBbr}),
                      [&](const SentPacket& packet) -> std::optional<TimeNs> {
                        if (!packet.has_payload()) return bottleneck(packet);
                        if (empty_ns + kTokenNs > packet.time_ns) {
                          ++drop_count;
                          return {};
                        }
                        empty_ns = std::max(empty_ns, packet.time_ns - 200 * kTokenNs) + kTokenNs;
                        return bottleneck(packet);
                      });
  network.run_until(2 * kSecond);
  drop_count = 0;
  EXPECT_NEAR(measure_rate(network, 2 * kSecond, 3 * kSecond), 250, 15);
  EXPECT_LT(drop_count, 10);
}

TEST(Bbr, CumulativeAcksWithoutSackDoNotInflateTheBandwidth) {
  Bottleneck bottleneck;
  int segment_count = 0;
  TestNetwork network(
      make_tcp_scenario({.congestion_control = CongestionAlgorithm::kBbr, .sack = false}),
      [&](const SentPacket& packet) -> std::optional<TimeNs> {
        if (packet.has_payload() && ++segment_count % 500 >= 490) return {};
        return bottleneck(packet);
      });
  network.run_until(9 * kSecond);
  ASSERT_GT(network.get_output().goodput_bytes, 3000 * kSegmentBytes);
  // The largest window is 2.89 times the bandwidth-delay product of 51 segments, plus the quanta.
  for (const TcpSampleRecord& sample : network.get_output().samples) {
    ASSERT_LT(sample.cwnd_bytes, 170 * kSegmentBytes);
  }
}

}  // namespace
}  // namespace orbitwarp
