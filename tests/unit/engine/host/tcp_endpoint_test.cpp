// Packet exchanges whose outcome follows from the RFCs.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "engine/host/tcp/wire_fields.h"
#include "unit/engine/host/test_network.h"

namespace orbitwarp {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::Pair;

constexpr TimeNs kRttNs = 100 * kMillisecond;

/// Without jitter and delayed ACKs, every packet is sent at a multiple of half the RTT.
constexpr TcpSettings kExactSettings{.send_jitter_ns = 0, .delayed_ack = false};

TcpSettings make_reno_settings(std::int64_t segment_count) {
  TcpSettings settings = kExactSettings;
  settings.congestion_control = CongestionAlgorithm::kNewReno;
  settings.transfer_bytes = segment_count * kSegmentBytes;
  return settings;
}

/// A channel of constant delay that drops one transmission for each element of `drops`. With drops,
/// arrivals are at least 1 ns apart, as on a link, because RACK orders segments by time.
Channel make_dropping_channel(std::multiset<SegmentNumber> drops = {}) {
  const TimeNs gap_ns = drops.empty() ? 0 : 1;
  return [gap_ns, drops = std::move(drops),
          arrival_ns = TimeNs{0}](const SentPacket& packet) mutable -> std::optional<TimeNs> {
    if (packet.has_payload() && drops.extract(packet.header.get_segment())) return std::nullopt;
    arrival_ns = std::max(arrival_ns + gap_ns, packet.time_ns + kRttNs / 2);
    return arrival_ns - packet.time_ns;
  };
}

/// What a flow sent. Times are in milliseconds.
struct Exchange {
  std::map<TimeNs, int> data_counts;
  std::map<TimeNs, int> ack_counts;
  std::vector<std::pair<TimeNs, SegmentNumber>> retransmissions;
  std::vector<TransferRecord> transfers;
};

Exchange run_exchange(const TcpSettings& settings, std::multiset<SegmentNumber> drops = {}) {
  TestNetwork network(make_tcp_scenario(settings), make_dropping_channel(std::move(drops)));
  network.run_until(1000 * kSecond);
  Exchange exchange{.transfers = network.get_output().transfers};
  std::set<SegmentNumber> sent_segments;
  for (const SentPacket& packet : network.get_trace()) {
    const TimeNs time_ms = packet.time_ns / kMillisecond;
    if (packet.header.kind == TcpPacketKind::kAck) ++exchange.ack_counts[time_ms];
    if (!packet.has_payload()) continue;
    ++exchange.data_counts[time_ms];
    if (!sent_segments.insert(packet.header.get_segment()).second) {
      exchange.retransmissions.emplace_back(time_ms, packet.header.get_segment());
    }
  }
  return exchange;
}

TEST(TcpEndpoint, SlowStartDoublesTheInitialWindowAfterTheHandshake) {
  const Exchange exchange = run_exchange(make_reno_settings(100));
  EXPECT_THAT(exchange.data_counts,
              ElementsAre(Pair(100, 10), Pair(200, 20), Pair(300, 40), Pair(400, 30)));
  EXPECT_THAT(exchange.transfers, ElementsAre(FieldsAre(0, 0, 0, 5 * kRttNs, 100'000, 0)));
}

TEST(TcpEndpoint, LastSampleFollowsAnotherOfTheSameTime) {
  TestNetwork network(make_tcp_scenario(make_reno_settings(2)), make_dropping_channel());
  network.run_until(kSecond);
  const TcpSampleRecord& sample = network.get_output().samples.back();
  EXPECT_EQ(sample.time_ns, network.get_output().transfers.at(0).finished_ns);
  EXPECT_EQ(sample.acked_bytes, 2 * kSegmentBytes);
}

TEST(TcpEndpoint, ReceiveWindowLimitsTheFlight) {
  TcpSettings settings = make_reno_settings(10);
  settings.receive_window_bytes = 4500;
  EXPECT_THAT(run_exchange(settings).data_counts,
              ElementsAre(Pair(100, 4), Pair(200, 4), Pair(300, 2)));
}

TEST(TcpEndpoint, SackRepairsSeveralLossesInOneRoundTrip) {
  const Exchange exchange = run_exchange(make_reno_settings(200), {10, 12, 14});
  EXPECT_THAT(exchange.retransmissions, ElementsAre(Pair(300, 10), Pair(300, 12), Pair(300, 14)));
  // The window of 20 is halved.
  EXPECT_EQ(exchange.data_counts.at(300), 10);
}

TEST(TcpEndpoint, RecoveryWithoutSackRepairsOneLossPerRoundTrip) {
  TcpSettings settings = make_reno_settings(200);
  settings.sack = false;
  settings.min_rto_ns = kSecond;
  EXPECT_THAT(run_exchange(settings, {10, 12, 14}).retransmissions,
              ElementsAre(Pair(300, 10), Pair(400, 12), Pair(500, 14)));
}

TEST(TcpEndpoint, AckOfARetransmissionRevealsALostTail) {
  EXPECT_THAT(run_exchange(make_reno_settings(10), {2, 8, 9}).retransmissions,
              ElementsAre(Pair(200, 2), Pair(300, 8), Pair(300, 9)));
}

TEST(TcpEndpoint, LostRetransmissionIsRepairedWithoutATimeout) {
  EXPECT_THAT(run_exchange(make_reno_settings(200), {10, 10}).retransmissions,
              ElementsAre(Pair(300, 10), Pair(400, 10)));
}

TEST(TcpEndpoint, TailLossProbeFollowsTwoRoundTripsAfterTheLastAck) {
  // The SACK of the probe reveals the other losses.
  EXPECT_THAT(run_exchange(make_reno_settings(10), {7, 8, 9}).retransmissions,
              ElementsAre(Pair(402, 9), Pair(502, 7), Pair(602, 8)));
}

TEST(TcpEndpoint, TailLossProbePrefersNewData) {
  const Exchange exchange = run_exchange(make_reno_settings(11), {0, 1, 2, 3, 4, 5, 6, 7, 8, 9});
  EXPECT_EQ(exchange.data_counts.at(302), 1);
  EXPECT_THAT(exchange.retransmissions.at(0), Pair(402, 0));
}

TEST(TcpEndpoint, InitialWindowIsOneSegmentAfterTwoLostSyns) {
  const auto count_first_flight = [](TimeNs blackout_end_ns) {
    TestNetwork network(make_tcp_scenario(make_reno_settings(20)), [&](const SentPacket& packet) {
      return packet.time_ns < blackout_end_ns ? std::nullopt : std::optional(kRttNs / 2);
    });
    network.run_until(blackout_end_ns + kRttNs + 1);
    return std::ranges::count_if(network.get_trace(), &SentPacket::has_payload);
  };
  EXPECT_EQ(count_first_flight(kSecond), 10);
  EXPECT_EQ(count_first_flight(3 * kSecond), 1);
}

TEST(TcpEndpoint, TimeoutExceedsTheRttByTheMinimumAndDoubles) {
  // Only two segments follow segment 7, so RACK waits for a quarter of the RTT, plus 2 ms.
  EXPECT_THAT(run_exchange(make_reno_settings(10), {7, 7, 7, 7}).retransmissions,
              ElementsAre(Pair(227, 7), Pair(527, 7), Pair(1127, 7), Pair(2327, 7)));
}

TEST(TcpEndpoint, SynTimeoutDoublesUpTo60Seconds) {
  TestNetwork network(make_tcp_scenario(kExactSettings),
                      [](const SentPacket&) { return std::nullopt; });
  network.run_until(200 * kSecond);
  std::vector<TimeNs> times_s;
  for (const SentPacket& packet : network.get_trace()) times_s.push_back(packet.time_ns / kSecond);
  EXPECT_THAT(times_s, ElementsAre(0, 1, 3, 7, 15, 31, 63, 123, 183));
}

TEST(TcpEndpoint, UnlimitedTransferSendsNoNewDataFromTheStopTime) {
  Scenario scenario = make_tcp_scenario(kExactSettings);
  scenario.flows[0].start_ns = kSecond;
  scenario.flows[0].stop_ns = kSecond + 3 * kRttNs;
  TestNetwork network(scenario, make_dropping_channel());
  network.run_until(10 * kSecond);
  EXPECT_THAT(network.get_output().transfers,
              ElementsAre(FieldsAre(0, 0, kSecond, kSecond + 3 * kRttNs, 30'000, 0)));
}

TEST(TcpEndpoint, ThinkTimesAreExponential) {
  TcpSettings settings = make_reno_settings(1);
  settings.think_ns = kRttNs;
  const std::vector<TransferRecord> transfers = run_exchange(settings).transfers;
  EXPECT_GT(transfers.at(0).started_ns, 0);
  // A cycle is one think time and two round trips.
  EXPECT_NEAR(transfers.size(), 1000 / 0.3, 60);
  double long_count = 0;
  for (std::size_t index = 1; index < transfers.size(); ++index) {
    long_count += transfers[index].started_ns - transfers[index - 1].finished_ns > kRttNs;
  }
  EXPECT_NEAR(long_count / transfers.size(), 0.368, 0.03);
}

TEST(TcpEndpoint, SamplesFollowTheSeriesSettings) {
  Scenario scenario = make_tcp_scenario(make_reno_settings(100));
  scenario.output.series_interval_ns = 3 * kRttNs;
  TestNetwork sampled(scenario, make_dropping_channel());
  sampled.run_until(kSecond);
  EXPECT_THAT(sampled.get_output().samples,
              ElementsAre(FieldsAre(0, kRttNs, 10'000, kRttNs, 0),
                          FieldsAre(0, 4 * kRttNs, 41'000, kRttNs, 31'000),
                          FieldsAre(0, 5 * kRttNs, testing::_, kRttNs, 100'000)));
  scenario.output.series_flows = 0;
  TestNetwork unsampled(scenario, make_dropping_channel());
  unsampled.run_until(kSecond);
  EXPECT_TRUE(unsampled.get_output().samples.empty());
}

TEST(TcpHeader, HoldsTheLargestSackOffsets) {
  const SegmentNumber base = (SegmentNumber{1} << 36) + 5;
  TcpHeader header{};
  header.segment = base;
  for (const int index : {0, 1, 2}) {
    const SegmentNumber end = base + kMaxWindowSegments - 2 * index;
    header.set_sack_block(index, {end - 1, end});
  }
  for (const int index : {0, 1, 2}) {
    const SegmentNumber end = base + kMaxWindowSegments - 2 * index;
    EXPECT_THAT(header.get_sack_block(index), FieldsAre(end - 1, end));
  }
  for (const SegmentNumber duplicate : {base - kMaxWindowSegments, base + kMaxWindowSegments}) {
    header.set_duplicate_segment(duplicate);
    EXPECT_EQ(header.get_duplicate_segment(), duplicate);
  }
}

TEST(TcpHeader, RecoversTheEchoedTimestampAcrossAWrapOfItsLowBits) {
  TcpHeader header{};
  header.echo_ms = 65'500;
  EXPECT_EQ(header.get_echoed_timestamp_ms((3 * 65'536 + 20) * kMillisecond), 2 * 65'536 + 65'500);
}

TEST(TcpWireFields, CountBytesWithSynAndFin) {
  TestNetwork network(
      make_tcp_scenario({.transfer_bytes = 1500, .think_ns = 0, .send_jitter_ns = 0}),
      make_dropping_channel());
  network.run_until(2 * kRttNs + kMillisecond);
  std::vector<TcpWireFields> fields;
  for (const SentPacket& packet : network.get_trace()) {
    fields.push_back(TcpWireEncoder(network.get_scenario()).encode_header(0, 0, packet.header));
  }
  EXPECT_THAT(fields,
              ElementsAre(FieldsAre(0, 0, 0x02), FieldsAre(0, 1, 0x12), FieldsAre(1, 1, 0x10),
                          FieldsAre(1001, 1, 0x11), FieldsAre(1, 1001, 0x10),
                          FieldsAre(1, 1502, 0x10), FieldsAre(1502, 0, 0x02)));
}

TEST(TcpWireFields, UseTheSegmentSizeOfEachFlow) {
  Scenario scenario = make_tcp_scenario({});
  scenario.traffic[0].flow_count = 2;
  scenario.flows.push_back({.packet_bytes = 500 + kTcpHeaderBytes});
  const TcpHeader header{.kind = TcpPacketKind::kData, .segment = 3};
  EXPECT_EQ(TcpWireEncoder(scenario).encode_header(0, 0, header).sequence_number, 3001U);
  EXPECT_EQ(TcpWireEncoder(scenario).encode_header(0, 1, header).sequence_number, 1501U);
}

}  // namespace
}  // namespace orbitwarp
