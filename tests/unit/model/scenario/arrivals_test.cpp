#include "model/scenario/arrivals.h"

#include <cmath>
#include <numeric>

#include "model/scenario/poisson_gaps.h"
#include "unit/model/scenario/scenario_fixture.h"

namespace orbitwarp {
namespace {

using ArrivalsTest = ScenarioFixture;

std::vector<TimeNs> list_send_times(const Scenario& scenario, FlowId flow) {
  std::vector<TimeNs> times;
  for (ArrivalState state = start_arrivals(scenario, flow); state.next_ns < scenario.duration_ns;) {
    times.push_back(state.next_ns);
    advance_arrivals(scenario, state);
  }
  return times;
}

TEST_F(ArrivalsTest, ExponentialMatchesTheLogarithm) {
  EXPECT_EQ(poisson::to_exponential(0), 0);
  for (std::uint64_t i = 0; i < 100'000; ++i) {
    const std::uint64_t bits = ~(draw_random_bits(1, RandomPurpose::kArrivals, 0, i)[0] >> i % 64);
    ASSERT_NEAR(poisson::to_exponential(bits), -std::log(1 - (bits >> 12) * 0x1p-52), 1e-12);
  }
}

TEST_F(ArrivalsTest, EveryInstructionSetMatchesTheScalarGap) {
  constexpr std::uint64_t kSeed = 0x7edc'ba98'f654'3210;
  constexpr std::size_t kCount = 125;
  constexpr std::uint64_t kFirstIndex = (1ULL << 32) - 60;
  for (int set = 0; set <= static_cast<int>(detect_instruction_set()); ++set) {
    poisson::GapBlock block;
    poisson::draw_gaps({kSeed, 7, kFirstIndex, 1e9}, kCount, block,
                       static_cast<InstructionSet>(set));
    for (std::uint64_t i = 0; i < kCount; ++i) {
      ASSERT_EQ(block.gaps_ns[i], poisson::draw_gap_ns(kSeed, 7, kFirstIndex + i, 1e9)) << set;
    }
  }
}

TEST_F(ArrivalsTest, PeriodicFlowHasNoDrift) {
  extend_scenario(
      "arrivals = 'periodic'\nstart_s = 1\nstop_s = 99\npairs = [['gateway-0', 'terminal-0']]");
  const auto times =
      list_send_times(load_inputs({"traffic.0.pattern=pairs", "traffic.0.rate_pps=300",
                                   "traffic.0.timing_noise=false"})
                          .scenario,
                      0);
  ASSERT_EQ(times.size(), 98U * 300);
  for (std::int64_t i = 0; i < std::ssize(times); ++i) {
    ASSERT_EQ(times[i], kSecond + (i * kSecond + 150) / 300);
  }
}

TEST_F(ArrivalsTest, RoundingDoesNotBiasTheHighestRate) {
  const Scenario scenario = load_inputs({"duration_s=1e-4", "traffic.0.rate_pps=1e9"}).scenario;
  EXPECT_NEAR(list_send_times(scenario, 0).size(), 100'000, 1300);
}

TEST_F(ArrivalsTest, OneFifthOfOnOffFlowsStartOn) {
  extend_scenario("arrivals = 'on_off'");
  const Scenario scenario =
      load_inputs({"traffic.0.flows=10000", "traffic.0.rate_pps=1e6"}).scenario;
  int on_count = 0;
  for (FlowId flow = 0; flow < 10'000; ++flow)
    on_count += start_arrivals(scenario, flow).next_ns < kMillisecond;
  EXPECT_NEAR(on_count, 2000, 160);
}

TEST_F(ArrivalsTest, BatchesHaveTheMeanRateAndArePrefixesOfLongerRuns) {
  for (const std::string process : {"periodic", "poisson", "on_off"}) {
    extend_scenario("arrivals = '" + process + "'");
    const Scenario scenario = load_inputs({"traffic.0.flows=300"}).scenario;
    std::vector<ArrivalState> states(300);
    for (FlowId flow = 0; flow < 300; ++flow) states[flow] = start_arrivals(scenario, flow);
    std::vector<std::vector<TimeNs>> times(300);
    std::size_t packet_count = 0;
    for (ArrivalState& state : states) {
      for (SendTimes batch; state.next_ns < scenario.duration_ns;) {
        const std::size_t count = draw_send_times(scenario, state, scenario.duration_ns, batch);
        std::copy_n(batch.begin(), count, std::back_inserter(times[state.flow]));
        packet_count += count;
      }
    }
    EXPECT_NEAR(packet_count, 60'000, process == "on_off" ? 3600 : 1000) << process;

    const Scenario longer =
        load_inputs({"traffic.0.flows=300", "duration_s=130", "epoch_s=1"}).scenario;
    for (FlowId flow = 0; flow < 300; ++flow) {
      std::vector<TimeNs> expected = list_send_times(longer, flow);
      ASSERT_TRUE(std::ranges::is_sorted(expected));
      std::erase_if(expected, [&](TimeNs time_ns) { return time_ns >= scenario.duration_ns; });
      ASSERT_EQ(times[flow], expected) << process;
      if (expected.empty()) continue;
      ArrivalState skipped = start_arrivals(scenario, flow);
      skip_arrivals(scenario, skipped, expected.back());
      ASSERT_EQ(skipped.packet_count, expected.size() - 1) << process;
      skip_arrivals(scenario, skipped, scenario.duration_ns);
      ASSERT_EQ(view_bytes(skipped), view_bytes(states[flow])) << process;
    }
  }
}

}  // namespace
}  // namespace orbitwarp
