#include <gtest/gtest.h>

#include <random>

#include "results/statistics/statistics_codec.h"

namespace orbitwarp {
namespace {

TEST(StatisticsMerge, AddsTheJitterBetweenSegmentsInTimeOrderOnAnyThreadCount) {
  constexpr FlowId kFlowCount = 10'001;
  std::mt19937 random(1);
  std::vector<Bytes> parts(4);
  std::vector<TimeNs> last_delays_ns(2 * kFlowCount);
  std::vector<std::uint64_t> expected_sums_ns(kFlowCount);
  for (std::size_t segment = 0; segment < 2 * parts.size(); ++segment) {
    StatisticsEncoder encoder;
    for (std::size_t index = 0; index < last_delays_ns.size(); ++index) {
      const DelayEnds ends{.first_ns = static_cast<TimeNs>(random()),
                           .last_ns = static_cast<TimeNs>(random())};
      if (segment > 0)
        expected_sums_ns[index / 2] += std::abs(ends.first_ns - last_delays_ns[index]);
      last_delays_ns[index] = ends.last_ns;
      encoder.add_delay_ends(index, ends);
    }
    parts[segment / 2] += encoder.finish_object();
  }
  for (const unsigned thread_count : {1, 3, 8}) {
    Statistics statistics(StatisticsShape{.flow_count = kFlowCount});
    merge_encoded_statistics(std::vector<ByteView>(parts.begin(), parts.end()), statistics,
                             thread_count);
    for (FlowId flow = 0; flow < kFlowCount; ++flow)
      ASSERT_EQ(statistics.flows[flow].delay_variation_sum_ns, expected_sums_ns[flow]) << flow;
  }
}

TEST(StatisticsMerge, RepeatedFlowsDoNotGrowTheObject) {
  constexpr FlowId kFlowCount = 1000;
  constexpr std::size_t kRowCount = 1'000'000;
  std::mt19937 random(1);
  StatisticsEncoder encoder;
  std::vector<FlowStatistics> expected_flows(kFlowCount);
  for (std::size_t index = 0; index < kRowCount; ++index) {
    const std::uint64_t delay_ns = random();
    const FlowStatistics row{.delay = {delay_ns, delay_ns, delay_ns}, .packets_delivered = {1, 0}};
    expected_flows[index % kFlowCount].merge(row);
    encoder.add_flow(index % kFlowCount, row);
  }
  const Bytes object = encoder.finish_object();
  EXPECT_LT(object.size(), kRowCount);

  Statistics statistics(StatisticsShape{.flow_count = kFlowCount});
  merge_encoded_statistics(object, statistics);
  for (FlowId flow = 0; flow < kFlowCount; ++flow)
    ASSERT_EQ(view_bytes(statistics.flows[flow]), view_bytes(expected_flows[flow])) << flow;
}

}  // namespace
}  // namespace orbitwarp
