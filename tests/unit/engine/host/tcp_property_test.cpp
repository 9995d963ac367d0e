#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>
#include <set>

#include "unit/engine/host/test_network.h"

namespace orbitwarp {
namespace {

constexpr TimeNs kStopNs = 20 * kSecond;
/// The channel is reliable from this time on.
constexpr TimeNs kFaultEndNs = 30 * kSecond;
/// Allows for one maximal RTO, and for sending a whole transfer one segment per round trip.
constexpr TimeNs kDeadlineNs = kFaultEndNs + 150 * kSecond;

std::int64_t draw_integer(std::int64_t minimum, std::int64_t maximum) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(minimum, maximum + 1));
}

Scenario draw_scenario() {
  TcpSettings settings{.congestion_control = static_cast<CongestionAlgorithm>(draw_integer(0, 2)),
                       .min_rto_ns = *rc::gen::element(0, 200, 1000) * kMillisecond,
                       .delayed_ack = draw_integer(0, 1) == 1,
                       .sack = draw_integer(0, 1) == 1};
  if (draw_integer(0, 3) > 0) settings.transfer_bytes = draw_integer(1, 1 << draw_integer(8, 18));
  if (draw_integer(0, 3) > 0) settings.think_ns = draw_integer(0, 2) * 300 * kMillisecond;
  if (draw_integer(0, 3) == 0) settings.receive_window_bytes = draw_integer(1, 30'000);
  Scenario scenario = make_tcp_scenario(settings);
  scenario.seed = draw_integer(0, 1'000'000);
  if (scenario.seed % 2 == 0) scenario.traffic[0].tcp.send_jitter_ns = 0;
  scenario.flows[0].stop_ns = kStopNs;
  scenario.traffic[0].tcp.ecn = scenario.seed % 3 == 0;
  if (scenario.seed % 5 == 0) select_congestion_scheme(scenario, "bbr3");
  return scenario;
}

/// A bottleneck that marks from half of its queue on, with random loss, reordering and periodic
/// blackouts.
class FaultyChannel {
 public:
  std::optional<TimeNs> operator()(SentPacket& packet) {
    const bool is_faulty = packet.time_ns < kFaultEndNs;
    const bool is_lost = random_() % 100 < loss_percent_ ||
                         (packet.time_ns + blackout_phase_ns_) % (7 * kSecond) < blackout_ns_;
    if (is_faulty && is_lost) return std::nullopt;
    TimeNs delay_ns = base_delay_ns_ + (is_faulty ? random_() % (jitter_ns_ + 1) : 0);
    if (packet.has_payload()) {
      if (busy_until_ns_ - packet.time_ns > max_queue_ns_) return std::nullopt;
      if (packet.header.is_ecn_capable() && busy_until_ns_ - packet.time_ns > max_queue_ns_ / 2)
        packet.header.mark_congestion();
      busy_until_ns_ = std::max(busy_until_ns_, packet.time_ns) + 4 * kMillisecond;
      delay_ns += busy_until_ns_ - packet.time_ns;
    }
    return delay_ns;
  }

 private:
  std::mt19937_64 random_ = std::mt19937_64(draw_integer(0, 1'000'000));
  unsigned loss_percent_ = *rc::gen::element(0, 1, 5, 20, 60);
  TimeNs base_delay_ns_ = draw_integer(1, 60) * kMillisecond;
  TimeNs jitter_ns_ = *rc::gen::element(0, 0, 10, 100, 1500) * kMillisecond;
  TimeNs blackout_ns_ = *rc::gen::element(0, 50, 3000) * kMillisecond;
  TimeNs blackout_phase_ns_ = draw_integer(0, 7 * kSecond);
  TimeNs max_queue_ns_ = draw_integer(10, 300) * kMillisecond;
  TimeNs busy_until_ns_ = 0;
};

RC_GTEST_PROP(TcpProperty, EveryTransferFinishesAndDeliversEachByteOnce, ()) {
  TestNetwork network(draw_scenario(), FaultyChannel());
  network.run_until(kDeadlineNs);
  RC_ASSERT(network.get_next_event_ns() == kInfiniteTime);

  // The payload of each distinct segment, and the number of repeated packets, by transfer.
  std::map<std::uint32_t, std::uint64_t> payload_bytes;
  std::map<std::uint32_t, std::uint64_t> repeat_counts;
  std::set<std::tuple<std::uint32_t, bool, SegmentNumber>> sent_packets;
  for (const SentPacket& packet : network.get_trace()) {
    if (packet.direction == 1) continue;
    const std::uint32_t transfer = packet.header.transfer;
    if (!sent_packets.emplace(transfer, packet.has_payload(), packet.header.get_segment()).second) {
      ++repeat_counts[transfer];
    } else if (packet.has_payload()) {
      payload_bytes[transfer] += packet.size_bytes - kTcpHeaderBytes;
    }
  }
  const auto transfer_bytes = network.get_scenario().traffic[0].tcp.transfer_bytes;
  RC_ASSERT(network.get_output().transfers.size() == payload_bytes.size());
  RC_ASSERT(!payload_bytes.empty() || !transfer_bytes);
  std::uint64_t total_bytes = 0;
  for (const TransferRecord& record : network.get_output().transfers) {
    RC_ASSERT(record.bytes == payload_bytes.at(record.transfer));
    if (transfer_bytes) RC_ASSERT(std::cmp_equal(record.bytes, *transfer_bytes));
    RC_ASSERT(record.retransmissions == repeat_counts[record.transfer]);
    total_bytes += record.bytes;
  }
  RC_ASSERT(network.get_output().goodput_bytes == total_bytes);
  RC_ASSERT(network.get_output().arrived_bytes == total_bytes);
}

RC_GTEST_PROP(TcpProperty, AcksReportExactlyTheSegmentsThatWereAccepted, (std::uint64_t seed)) {
  std::mt19937_64 random(seed);
  const Scenario scenario = make_tcp_scenario({.delayed_ack = false});
  TcpEndpoint receiver(scenario, 0, 1);
  const auto exchange_packet = [&](TcpPacketKind kind, SegmentNumber segment, int timestamp_ms) {
    TcpOutput input;
    input.append_packet(kind, 0, segment).set_timestamp(timestamp_ms * kMillisecond);
    TcpOutput output;
    receiver.receive_packet(kSecond, input.packets[0], output);
    return output.packets.at(0).header;
  };
  exchange_packet(TcpPacketKind::kSyn, 0, 0);

  std::set<SegmentNumber> accepted;
  SegmentNumber next_expected = 0;
  int recent_ms = 0;
  for (int step = 0; step < 500; ++step) {
    const SegmentNumber segment = std::max<SegmentNumber>(next_expected - 3, 0) + random() % 24;
    const int timestamp_ms = step + random() % 10;
    const bool fails_paws = timestamp_ms < recent_ms - 1 && segment >= next_expected;
    const bool is_new = !fails_paws && accepted.insert(segment).second;
    if (segment <= next_expected) recent_ms = std::max(recent_ms, timestamp_ms);
    while (accepted.contains(next_expected)) ++next_expected;

    const TcpHeader ack = exchange_packet(TcpPacketKind::kData, segment, timestamp_ms);
    RC_ASSERT(ack.get_segment() == next_expected);
    RC_ASSERT(receiver.count_buffered_bytes() == (accepted.size() - next_expected) * kSegmentBytes);
    RC_ASSERT(ack.get_echoed_timestamp_ms(kSecond) == recent_ms);
    RC_ASSERT(ack.get_duplicate_segment() == (is_new || fails_paws ? kNoSegment : segment));
    if (is_new && segment > next_expected) {
      RC_ASSERT(ack.get_sack_block(0).begin <= segment && segment < ack.get_sack_block(0).end);
    }
    for (unsigned index = ack.get_first_sack_index(); index < kMaxSackBlocks; ++index) {
      const SegmentRange block = ack.get_sack_block(index);
      RC_ASSERT(std::distance(accepted.lower_bound(block.begin), accepted.lower_bound(block.end)) ==
                block.end - block.begin);
    }
  }
}

RC_GTEST_PROP(TcpProperty, SavingAndRestoringChangesNothing, ()) {
  const Scenario scenario = draw_scenario();
  const FaultyChannel channel;
  TestNetwork expected(scenario, channel);
  TestNetwork actual(scenario, channel);
  const TimeNs interval_ns = *rc::gen::element<TimeNs>(1, 30 * kMillisecond, kSecond);
  while (expected.get_next_event_ns() < kDeadlineNs) {
    const TimeNs boundary_ns = expected.get_next_event_ns() + interval_ns;
    expected.run_until(boundary_ns);
    actual.run_until(boundary_ns);
    actual.save_and_restore_endpoints();
  }
  RC_ASSERT(std::ranges::equal(actual.get_trace(), expected.get_trace()));
  const auto tie_sample = [](const TcpSampleRecord& row) {
    return std::tie(row.time_ns, row.cwnd_bytes, row.smoothed_rtt_ns, row.acked_bytes);
  };
  const auto tie_transfer = [](const TransferRecord& row) {
    return std::tie(row.transfer, row.started_ns, row.finished_ns, row.bytes, row.retransmissions);
  };
  RC_ASSERT(std::ranges::equal(actual.get_output().samples, expected.get_output().samples, {},
                               tie_sample, tie_sample));
  RC_ASSERT(std::ranges::equal(actual.get_output().transfers, expected.get_output().transfers, {},
                               tie_transfer, tie_transfer));
}

RC_GTEST_PROP(TcpProperty, HeaderPredictionChangesNoState, ()) {
  Scenario scenario = draw_scenario();
  // Prediction requires SACK.
  if (draw_integer(0, 3) > 0) scenario.traffic[0].tcp.sack = true;
  const FaultyChannel channel;
  TestNetwork expected(scenario, channel, /*allows_prediction=*/false);
  TestNetwork actual(scenario, channel, /*allows_prediction=*/true);
  while (expected.get_next_event_ns() < kDeadlineNs) {
    RC_ASSERT(actual.get_next_event_ns() == expected.get_next_event_ns());
    expected.run_next_event();
    actual.run_next_event();
    RC_ASSERT(actual.save_endpoint(0) == expected.save_endpoint(0));
    RC_ASSERT(actual.get_output().rtt_ns == expected.get_output().rtt_ns);
  }
  RC_ASSERT(std::ranges::equal(actual.get_trace(), expected.get_trace()));
}

TEST(HeaderPrediction, PausesOnlyDuringTheRecoveryFromALoss) {
  for (const auto algorithm :
       {CongestionAlgorithm::kNewReno, CongestionAlgorithm::kCubic, CongestionAlgorithm::kBbr}) {
    bool has_dropped = false;
    const Scenario scenario = make_tcp_scenario(
        {.congestion_control = algorithm, .receive_window_bytes = 20 * kSegmentBytes});
    TestNetwork network(scenario, [&](const SentPacket& packet) -> std::optional<TimeNs> {
      if (packet.time_ns >= kSecond && packet.has_payload() && !std::exchange(has_dropped, true))
        return std::nullopt;
      return 10 * kMillisecond;
    });
    network.run_until(100 * kMillisecond);
    std::vector<TimeNs> change_times_ns;
    for (bool was_loss_free = true; network.get_next_event_ns() < 2 * kSecond;) {
      const TimeNs now_ns = network.get_next_event_ns();
      network.run_next_event();
      if (network.is_sender_loss_free() != was_loss_free) change_times_ns.push_back(now_ns);
      was_loss_free = network.is_sender_loss_free();
    }
    ASSERT_EQ(change_times_ns.size(), 2U);
    EXPECT_GT(change_times_ns[0], kSecond);
    EXPECT_LT(change_times_ns[1], kSecond + 100 * kMillisecond);
  }
}

RC_GTEST_PROP(TcpProperty, PacketsOfAnEarlierTransferChangeNothing, ()) {
  Scenario scenario = draw_scenario();
  scenario.traffic[0].tcp.transfer_bytes = 20 * kSegmentBytes;
  scenario.traffic[0].tcp.think_ns = 100 * kMillisecond;
  const FaultyChannel channel;
  TestNetwork expected(scenario, channel);
  expected.run_until(kDeadlineNs);

  // Both endpoints have left transfer n - 1 once the data of transfer n flows.
  TestNetwork actual(scenario, channel);
  std::mt19937_64 random(scenario.seed);
  for (const SentPacket& packet : expected.get_trace()) {
    const SentPacket& stale = expected.get_trace()[random() % expected.get_trace().size()];
    if (packet.has_payload() && stale.header.transfer < packet.header.transfer) {
      actual.schedule_arrival(packet.time_ns, stale);
    }
  }
  actual.run_until(kDeadlineNs);
  RC_ASSERT(std::ranges::equal(actual.get_trace(), expected.get_trace()));
  RC_ASSERT(actual.get_output().goodput_bytes == expected.get_output().goodput_bytes);
}

RC_GTEST_PROP(TcpProperty, RestoringCorruptStateThrows, ()) {
  TestNetwork network(draw_scenario(), FaultyChannel());
  network.run_until(draw_integer(0, 3 * kSecond));
  const unsigned direction = draw_integer(0, 1);
  const auto restore_endpoint = [&](ByteView state) {
    ByteReader reader(state);
    return TcpEndpoint(network.get_scenario(), 0, direction, reader);
  };
  Bytes state = network.save_endpoint(direction);
  const std::size_t offset = draw_integer(0, state.size() - 1);
  RC_ASSERT_THROWS_AS(restore_endpoint(state.substr(0, offset)), Error);
  RC_ASSERT_THROWS_AS(restore_endpoint(network.save_endpoint(1 - direction)), Error);
  state[offset] ^= 1 << draw_integer(0, 7);
  RC_ASSERT_THROWS_AS(restore_endpoint(state), Error);
}

}  // namespace
}  // namespace orbitwarp
