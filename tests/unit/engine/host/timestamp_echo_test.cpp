// The RTT samples that a sender takes from echoed timestamps.
#include <gtest/gtest.h>

#include "unit/engine/host/test_network.h"

namespace orbitwarp {
namespace {

struct PathDelays {
  TimeNs forward_ns;
  TimeNs reverse_ns;
};

class LongPathTest : public testing::TestWithParam<PathDelays> {};

TEST_P(LongPathTest, EverySampleIsAtLeastTheRoundTripTime) {
  const PathDelays delays = GetParam();
  const TimeNs rtt_ns = delays.forward_ns + delays.reverse_ns;
  int data_count = 0;
  TestNetwork network(make_tcp_scenario({.transfer_bytes = 200 * kSegmentBytes}),
                      [&](const SentPacket& packet) -> std::optional<TimeNs> {
                        if (packet.has_payload() && ++data_count % 7 == 0) return std::nullopt;
                        return packet.direction == 0 ? delays.forward_ns : delays.reverse_ns;
                      });
  while (network.get_output().transfers.empty()) {
    ASSERT_LT(network.get_next_event_ns(), 1000 * rtt_ns);
    network.run_next_event();
    if (const TimeNs sample_ns = network.get_output().rtt_ns) {
      ASSERT_GE(sample_ns, rtt_ns);
    }
  }
  ASSERT_FALSE(network.get_output().samples.empty());
  for (const TcpSampleRecord& sample : network.get_output().samples)
    ASSERT_GE(sample.smoothed_rtt_ns, rtt_ns);
}

INSTANTIATE_TEST_SUITE_P(Delays, LongPathTest,
                         testing::Values(PathDelays{40 * kSecond, 40 * kSecond},
                                         PathDelays{200 * kSecond, kSecond},
                                         PathDelays{kSecond, 200 * kSecond},
                                         PathDelays{65'535'900 * kMicrosecond, kSecond}));

TEST(TimestampEcho, AckOfARetransmissionGivesAnRttSample) {
  constexpr TimeNs kDelayNs = 20 * kMillisecond;
  int data_count = 0;
  TestNetwork network(make_tcp_scenario({.transfer_bytes = kSegmentBytes, .send_jitter_ns = 0}),
                      [&](const SentPacket& packet) -> std::optional<TimeNs> {
                        if (packet.has_payload() && ++data_count == 1) return std::nullopt;
                        return kDelayNs;
                      });
  network.run_until(10 * kSecond);
  EXPECT_EQ(network.get_output().rtt_ns, 2 * kDelayNs);
}

}  // namespace
}  // namespace orbitwarp
