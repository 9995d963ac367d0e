// Explicit congestion notification, against the rules of RFC 3168, section 6.1.
#include <gtest/gtest.h>

#include <set>

#include "engine/host/tcp/wire_fields.h"
#include "unit/engine/host/bottleneck.h"

namespace orbitwarp {
namespace {

constexpr TimeNs kRttNs = 50 * kMillisecond;

/// NewReno in slow start, on a path without a queue. Segments 150 to 309 are its fifth window.
class EcnTest : public testing::Test {
 protected:
  static Scenario make_scenario() {
    Scenario scenario = make_tcp_scenario(
        {.congestion_control = CongestionAlgorithm::kNewReno, .send_jitter_ns = 0, .ecn = true});
    scenario.output.series_interval_ns = 0;
    return scenario;
  }

  std::optional<TimeNs> transmit_packet(SentPacket& packet) {
    if (!packet.has_payload()) return std::exchange(drops_syn_, false) ? std::nullopt : kDelayNs;
    const SegmentNumber segment = packet.header.get_segment();
    if (lost_segments_.erase(segment) > 0) return std::nullopt;
    if (marked_segments_.contains(segment) && packet.header.is_ecn_capable())
      packet.header.mark_congestion();
    // RACK cannot order the transmissions of one nanosecond.
    busy_until_ns_ = std::max(busy_until_ns_, packet.time_ns) + kMicrosecond;
    return busy_until_ns_ - packet.time_ns + kRttNs / 2;
  }

  std::vector<SentPacket> find_packets(const auto& predicate) const {
    std::vector<SentPacket> packets;
    std::ranges::copy_if(network_.get_trace(), std::back_inserter(packets), predicate,
                         &SentPacket::header);
    return packets;
  }
  std::vector<SentPacket> find_cwr_segments() const {
    return find_packets(
        [](const TcpHeader& header) { return header.is_data() && header.has_cwr_flag(); });
  }
  std::int64_t get_window() const {
    return network_.get_output().samples.back().cwnd_bytes / kSegmentBytes;
  }
  std::int64_t get_max_window() const {
    return std::ranges::max(network_.get_output().samples, {}, &TcpSampleRecord::cwnd_bytes)
               .cwnd_bytes /
           kSegmentBytes;
  }

  static constexpr std::optional<TimeNs> kDelayNs = kRttNs / 2;
  bool drops_syn_ = false;
  TimeNs busy_until_ns_ = 0;
  std::set<SegmentNumber> marked_segments_;
  std::set<SegmentNumber> lost_segments_;
  TestNetwork network_{make_scenario(), std::bind_front(&EcnTest::transmit_packet, this)};
};

TEST_F(EcnTest, HandshakeHasTheSetupFlagsAndOnlyNewSegmentsAreCapable) {
  lost_segments_ = {20};
  network_.run_until(6 * kRttNs);
  const TcpWireEncoder encoder(network_.get_scenario());
  const auto& trace = network_.get_trace();
  EXPECT_EQ(encoder.encode_header(0, 0, trace[0].header).flags, 0xc2);
  EXPECT_EQ(encoder.encode_header(0, 0, trace[1].header).flags, 0x52);
  std::set<SegmentNumber> segments;
  for (const SentPacket& packet : trace) {
    const bool is_new = packet.has_payload() && segments.insert(packet.header.get_segment()).second;
    EXPECT_EQ(packet.header.is_ecn_capable(), is_new);
  }
  EXPECT_EQ(network_.get_output().retransmission_count, 1U);
  // A reduction for a loss is reported too.
  EXPECT_EQ(find_cwr_segments().size(), 1U);
}

TEST_F(EcnTest, RetransmittedSynGivesAConnectionWithoutEcn) {
  drops_syn_ = true;
  network_.run_until(kSecond + 3 * kRttNs);
  EXPECT_GT(network_.get_output().goodput_bytes, 0U);
  EXPECT_TRUE(find_packets(&TcpHeader::is_ecn_capable).empty());
}

TEST_F(EcnTest, ReceiverEchoesAMarkUntilTheCwrFlagArrives) {
  marked_segments_ = {200};
  network_.run_until(10 * kRttNs);
  const std::vector<SentPacket> cwr_segments = find_cwr_segments();
  ASSERT_EQ(cwr_segments.size(), 1U);
  for (const SentPacket& packet : network_.get_trace()) {
    if (packet.direction == 0) continue;
    const SegmentNumber end = packet.header.get_segment();
    EXPECT_EQ(packet.header.has_ece_flag(),
              end > 200 && end <= cwr_segments[0].header.get_segment());
  }
  EXPECT_EQ(network_.get_output().retransmission_count, 0U);
}

TEST_F(EcnTest, MarksAndALossInOneWindowHalveItOnce) {
  marked_segments_ = {200, 210, 290};
  lost_segments_ = {250};
  network_.run_until(17 * kRttNs / 2);
  EXPECT_NEAR(get_window(), get_max_window() / 2.0, 2);
  EXPECT_EQ(find_cwr_segments().size(), 1U);
  EXPECT_EQ(network_.get_output().retransmission_count, 1U);
}

TEST_F(EcnTest, MarkThatOutlastsAFastRecoveryHalvesTheWindowAgain) {
  lost_segments_ = {200};
  marked_segments_ = {250};
  network_.run_until(21 * kRttNs / 2);
  EXPECT_NEAR(get_window(), get_max_window() / 4.0, 3);
  EXPECT_EQ(find_cwr_segments().size(), 2U);
}

TEST_F(EcnTest, MarkInALaterWindowHalvesItAgain) {
  marked_segments_ = {200, 700};
  network_.run_until(13 * kRttNs);
  EXPECT_NEAR(get_window(), get_max_window() / 4.0, 5);
  EXPECT_EQ(find_cwr_segments().size(), 2U);
}

TEST_F(EcnTest, SenderContinuesIfEverySegmentIsMarked) {
  for (SegmentNumber segment = 0; segment < 1000; ++segment) marked_segments_.insert(segment);
  EXPECT_NEAR(measure_rate(network_, kSecond, 5 * kSecond), 2.0 * kSecond / kRttNs, 10);
  EXPECT_EQ(network_.get_output().retransmission_count, 0U);
}

TEST(Ecn, MarksKeepTheQueueShortWithoutLoss) {
  for (const std::string name : {"cubic", "bbr3"}) {
    Scenario scenario = make_tcp_scenario({.ecn = true});
    if (name != "cubic") select_congestion_scheme(scenario, name);
    Bottleneck bottleneck;
    TestNetwork network(scenario, [&](SentPacket& packet) {
      const bool is_congested = bottleneck.busy_until_ns - packet.time_ns > 10 * kMillisecond;
      if (is_congested && packet.header.is_ecn_capable()) packet.header.mark_congestion();
      return bottleneck(packet);
    });
    network.run_until(2 * kSecond);
    bottleneck.max_queue_ns = 0;
    EXPECT_GT(measure_rate(network, 2 * kSecond, 20 * kSecond), 800) << name;
    EXPECT_LT(bottleneck.max_queue_ns, 30 * kMillisecond) << name;
    EXPECT_EQ(network.get_output().retransmission_count, 0U) << name;
  }
}

}  // namespace
}  // namespace orbitwarp
