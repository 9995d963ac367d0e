// When a receiver acknowledges, and when a host sends.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/engine/host/test_network.h"

namespace orbitwarp {
namespace {

using ::testing::FieldsAre;

/// A receiver with the default settings, after a handshake with an RTT of 100 ms.
class AckPolicyTest : public testing::Test {
 protected:
  AckPolicyTest() {
    receive_packet(TcpPacketKind::kSyn, 0);
    now_ns_ += 100 * kMillisecond;
  }

  /// Returns the number of packets sent in response.
  std::size_t receive_packet(TcpPacketKind kind, SegmentNumber segment) {
    TcpOutput input;
    input.append_packet(kind, 0, segment).set_timestamp(now_ns_);
    output_ = {};
    receiver_.receive_packet(now_ns_, input.packets[0], output_);
    return output_.packets.size();
  }

  /// Returns one digit for each segment: the number of ACKs that it caused.
  std::string receive_segments(SegmentNumber begin, SegmentNumber end) {
    std::string counts;
    for (SegmentNumber segment = begin; segment < end; ++segment)
      counts += std::to_string(receive_packet(TcpPacketKind::kData, segment));
    return counts;
  }

  /// Returns the time until the timer expired.
  TimeNs expire_timer() {
    const TimeNs start_ns = std::exchange(now_ns_, receiver_.get_timer_ns());
    output_ = {};
    receiver_.expire_timer(now_ns_, output_);
    EXPECT_EQ(output_.packets.size(), 1U);
    return now_ns_ - start_ns;
  }

  const Scenario scenario_ = make_tcp_scenario({});
  TcpEndpoint receiver_{scenario_, 0, 1};
  TimeNs now_ns_ = 0;
  TcpOutput output_;
};

TEST_F(AckPolicyTest, SixteenQuickAcksPrecedeOneAckPerTwoSegments) {
  EXPECT_EQ(receive_segments(0, 20), std::string(16, '1') + "0101");
  EXPECT_EQ(receive_packet(TcpPacketKind::kLastData, 20), 1U);
}

TEST_F(AckPolicyTest, TimeoutStartsAt40MillisecondsAndDoublesUpToTheRtt) {
  receive_segments(0, 16);
  SegmentNumber segment = 16;
  for (const TimeNs expected_ms : {40, 80, 100}) {
    EXPECT_EQ(receive_packet(TcpPacketKind::kData, segment++), 0U);
    EXPECT_EQ(expire_timer(), expected_ms * kMillisecond);
    now_ns_ += 150 * kMillisecond;
  }
}

TEST_F(AckPolicyTest, QuickAcksResumeAfterAnRtoOfSilenceOrADuplicate) {
  receive_segments(0, 20);
  now_ns_ += 301 * kMillisecond;
  EXPECT_EQ(receive_segments(20, 38), std::string(16, '1') + "01");
  EXPECT_EQ(receive_segments(37, 55), std::string(16, '1') + "01");
}

TEST_F(AckPolicyTest, SacksAreCompressedAfterThreeDuplicateAcks) {
  receive_segments(0, 20);
  EXPECT_EQ(receive_segments(21, 70), "111" + std::string(44, '0') + "10");
  EXPECT_EQ(expire_timer(), kMillisecond);
  EXPECT_THAT(output_.packets[0].header.get_sack_block(0), FieldsAre(21, 70));
  EXPECT_EQ(receive_segments(20, 21), "1");
}

TEST_F(AckPolicyTest, CompressionReportsEveryBlock) {
  receive_segments(0, 20);
  receive_segments(21, 24);
  EXPECT_EQ(receive_segments(25, 27), "00");
  ASSERT_EQ(receive_segments(28, 29), "1");
  EXPECT_THAT(output_.packets[0].header.get_sack_block(0), FieldsAre(25, 27));
}

TimeNs draw_send_ns(SendJitter& jitter, const Scenario& scenario, std::uint32_t endpoint_id,
                    TimeNs now_ns) {
  return jitter.draw_send_ns({now_ns, get_nominal_epoch_end_ns(scenario, now_ns),
                              SendJitter::draw_bits(scenario.seed, endpoint_id, now_ns)},
                             TcpSettings().send_jitter_ns);
}

TEST(SendJitter, IsUniformAndDependsOnTheSeedAndTheEndpoint) {
  Scenario scenario;
  const auto draw_delay_ns = [&](std::uint32_t endpoint_id, TimeNs now_ns) {
    SendJitter jitter;
    return draw_send_ns(jitter, scenario, endpoint_id, now_ns) - now_ns;
  };
  std::array<int, 5> counts{};
  for (TimeNs now_ns = 0; now_ns < 5 * kSecond; now_ns += kMillisecond)
    ++counts.at(draw_delay_ns(0, now_ns) / (50 * kMicrosecond));
  // The standard deviation is 28.
  for (const int count : counts) EXPECT_NEAR(count, 1000, 110);
  const TimeNs delay_ns = draw_delay_ns(0, 0);
  EXPECT_NE(draw_delay_ns(1, 0), delay_ns);
  ++scenario.seed;
  EXPECT_NE(draw_delay_ns(0, 0), delay_ns);
}

TEST(SendJitter, KeepsTheOrderAndTheEpoch) {
  Scenario scenario;
  scenario.epoch_ns = kMillisecond;
  SendJitter jitter;
  TimeNs previous_send_ns = 0;
  for (TimeNs now_ns = 0; now_ns < 3 * kMillisecond; now_ns += 37) {
    const TimeNs send_ns = draw_send_ns(jitter, scenario, 0, now_ns);
    ASSERT_GE(send_ns, std::max(now_ns, std::exchange(previous_send_ns, send_ns)));
    ASSERT_EQ(send_ns / kMillisecond, now_ns / kMillisecond);
  }
}

}  // namespace
}  // namespace orbitwarp
