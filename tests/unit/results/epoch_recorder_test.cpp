#include "results/epoch_recorder.h"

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

}  // namespace
}  // namespace orbitwarp
