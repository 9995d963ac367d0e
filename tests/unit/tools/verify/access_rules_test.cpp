#include "tools/verify/access_rules.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "base/temporary_directory.h"
#include "model/scenario/loader.h"

namespace orbitwarp {
namespace {

using testing::HasSubstr;

/// Node 1 is the terminal. A packet of 1,000 bytes takes 1 ms on its uplink.
constexpr ByteView kScenario = R"(
duration_s = 3
epoch_s = 1
shells = [{planes = 1, satellites_per_plane = 1, altitude_km = 1000, inclination_deg = 0}]
terminals = {count = 1, uplink_mbps = 8, queue_bytes = 3000, setup_ms = 10}
)";

/// The rule that an uplink hop breaks, or an empty string.
std::string check_hop(const std::string& setting, TimeNs enqueue_ns, TimeNs send_ns) {
  const TemporaryDirectory directory;
  write_file_durably(directory.get_path() / "scenario.toml", kScenario);
  write_file_durably(directory.get_path() / "rates.txt", "20\n");
  const Scenario scenario =
      load_scenario(directory.get_path() / "scenario.toml", {setting}).scenario;
  const HopRecord hop{
      .enqueue_ns = enqueue_ns, .send_ns = send_ns, .from_node = 1, .size_bytes = 1000};
  return std::string(
      find_access_violation(scenario, Ephemeris(scenario), hop,
                            get_link_parameters(scenario, get_terminal_class(kUplink)),
                            scenario.terminals.access.directions[kUplink].schedule.has_value())
          .value_or(""));
}

TEST(AccessRulesTest, BoundsTheSendTimeByTheRateOfAFade) {
  const std::string fade = "fades=[{start_s=0.5,fraction=0.5}]";
  EXPECT_EQ(check_hop(fade, 0, kMillisecond), "");
  EXPECT_THAT(check_hop(fade, 500 * kMillisecond, 502 * kMillisecond - 1), HasSubstr("earlier"));
  EXPECT_EQ(check_hop(fade, 500 * kMillisecond, 508 * kMillisecond), "");
  EXPECT_THAT(check_hop(fade, 500 * kMillisecond, 508 * kMillisecond + 1),
              HasSubstr("queue_bytes"));
}

TEST(AccessRulesTest, BoundsADisciplineOnlyByTheNominalRate) {
  const std::string queue = "terminals.queue=priority";
  EXPECT_THAT(check_hop(queue, 0, kMillisecond - 1), HasSubstr("earlier"));
  EXPECT_EQ(check_hop(queue, 0, 500 * kMillisecond), "");
}

TEST(AccessRulesTest, RejectsAPacketBeforeItsGrant) {
  const std::string schedule = "terminals.uplink={frame_ms=4,grant_delay_ms=3,shared_mbps=4}";
  EXPECT_EQ(check_hop(schedule, 0, 9 * kMillisecond), "");
  EXPECT_THAT(check_hop(schedule, 0, 9 * kMillisecond - 1), HasSubstr("earlier"));
}

TEST(AccessRulesTest, RejectsAPacketBeforeTheOpportunityOfATrace) {
  const std::string trace = R"(traces=[{terminal="terminal-0",rate_file="rates.txt"}])";
  EXPECT_EQ(check_hop(trace, 0, 20 * kMillisecond), "");
  EXPECT_THAT(check_hop(trace, 0, 19 * kMillisecond), HasSubstr("earlier"));
  EXPECT_THAT(check_hop(trace, 0, 80 * kMillisecond), HasSubstr("queue_bytes"));
}

TEST(AccessRulesTest, RejectsAPacketThatIgnoresAnInterruptionOrABurst) {
  EXPECT_EQ(check_hop("terminals.interruption=handover", kSecond - 1, kSecond + kMillisecond), "");
  EXPECT_THAT(check_hop("terminals.interruption=every_epoch", kSecond - 1, kSecond + kMillisecond),
              HasSubstr("interruption"));
  EXPECT_THAT(
      check_hop("terminals.uplink.burst_loss={gap_ms=0.001,length_ms=1e6}", 0, kMillisecond),
      HasSubstr("burst"));
}

}  // namespace
}  // namespace orbitwarp
