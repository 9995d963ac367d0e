#include "results/statistics/epoch_recorder.h"

#include <gtest/gtest.h>

namespace orbitwarp {
namespace {

TEST(EpochRecorder, DeliveriesKeepThePacketCountOfATcpSender) {
  Scenario scenario{.duration_ns = kSecond, .epoch_ns = kSecond};
  scenario.flows.resize(1);
  scenario.traffic.emplace_back().protocol = Protocol::kTcp;
  EpochRecorder recorder(scenario, [](ByteView) {});
  std::array<std::uint32_t, 1> packet_counts{};
  recorder.set_tcp_packet_counts(packet_counts);
  recorder.record_creations(0, 0, /*direction=*/0, /*packet_count=*/7);
  FlowReceiver receiver;
  receiver.add_delivery(1, kMillisecond, 40);
  recorder.record_deliveries(0, 0, /*direction=*/1, receiver);
  EXPECT_EQ(packet_counts[0], 7U);
}

TEST(FlowReceiver, SumsOfDelaysAndTheirDifferencesExceed64Bits) {
  constexpr TimeNs kLongDelayNs = 1'000'000 * kSecond;
  constexpr PacketId kPairCount = 20'000;
  FlowReceiver receiver;
  for (PacketId pair = 0; pair < kPairCount; ++pair) {
    receiver.add_delivery(4 * pair, kLongDelayNs, 40);
    receiver.add_delivery(4 * pair + 2, 0, 40);
  }
  EXPECT_TRUE(receiver.delay_sum_ns == __uint128_t{kPairCount} * kLongDelayNs);
  EXPECT_TRUE(receiver.delay_variation_sum_ns == __uint128_t{2 * kPairCount - 1} * kLongDelayNs);
}

}  // namespace
}  // namespace orbitwarp
