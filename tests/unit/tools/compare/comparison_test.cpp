#include "tools/compare/comparison.h"

#include <gmock/gmock.h>

#include <random>

#include "base/errors.h"
#include "tools/compare/comparison_export.h"
#include "tools/compare/comparison_table.h"
#include "tools/compare/metric_results.h"

namespace orbitwarp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

RunMetrics make_run(const std::string& scheme, std::uint64_t seed,
                    const std::map<std::string, double>& values = {{"delay_p50_ms", 10}}) {
  RunMetrics run{.directory = scheme + std::to_string(seed),
                 .seed = seed,
                 .start_time_ns = 0,
                 .settings = {{"epoch_s", "15"}, {"routing.scheme", scheme}},
                 .simulated_ns = 30 * kSecond,
                 .duration_ns = 30 * kSecond,
                 .digest = scheme + std::to_string(seed),
                 .traffic = {{"web"}}};
  for (const auto& [key, value] : values) run.traffic[0].values[&get_metric(key)] = value;
  return run;
}

/// Variant B differs from A by `differences`, one per seed. The seeds differ far more.
Comparison make_paired_comparison(const std::map<std::string, std::vector<double>>& differences) {
  std::vector<RunMetrics> runs;
  for (std::size_t seed = 0; seed < differences.begin()->second.size(); ++seed) {
    std::map<std::string, double> baseline;
    std::map<std::string, double> changed;
    for (const auto& [key, values] : differences) {
      baseline[key] = 10 + 30.0 * seed;
      changed[key] = baseline[key] + values[seed];
    }
    runs.push_back(make_run("a", seed, baseline));
    runs.push_back(make_run("b", seed, changed));
  }
  return group_runs(runs, {});
}

/// The verdict on variant B for the first metric.
Verdict compute_verdict(const std::map<std::string, std::vector<double>>& differences) {
  return compute_results(make_paired_comparison(differences), 0).at(1).verdict;
}

TEST(MeanEstimateTest, MatchesTabulatedQuantile) {
  const MeanEstimate estimate = estimate_mean({{1, 1.0}, {2, 3.0}});
  EXPECT_EQ(estimate.mean, 2);
  EXPECT_NEAR(estimate.half_width.value(), 12.706, 1e-3);
}

TEST(MeanEstimateTest, PairsOnlyCommonSeeds) {
  const auto difference =
      estimate_paired_difference({{1, 99}, {2, 5}, {3, 9}}, {{2, 4}, {3, 6}, {4, 0}});
  EXPECT_EQ(difference.value().sample_count, 2);
  EXPECT_EQ(difference.value().mean, 2);
  EXPECT_FALSE(estimate_paired_difference({{1, 1}}, {{2, 1}}));
}

TEST(MeanEstimateTest, EqualValuesInAllRunsGiveNoInterval) {
  const SeedValues zeros = {{1, 0}, {2, 0}};
  EXPECT_FALSE(estimate_paired_difference(zeros, zeros).value().half_width);
  EXPECT_EQ(estimate_paired_difference({{1, 3}, {2, 3}}, zeros).value().half_width, 0);
}

TEST(MeanEstimateTest, CoversDifferencesThatAreZeroUnderMostSeeds) {
  constexpr int kSweepCount = 2000;
  std::mt19937_64 random(1);
  std::exponential_distribution<double> delay_ms(0.1);
  for (const double changed_share : {0.05, 0.2, 0.5}) {
    for (const std::uint64_t seed_count : {5, 10}) {
      int covered_count = 0;
      for (int sweep = 0; sweep < kSweepCount; ++sweep) {
        SeedValues baseline;
        SeedValues values;
        for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
          values[seed] = baseline[seed] = delay_ms(random);
          if (std::bernoulli_distribution(changed_share)(random))
            values[seed] = delay_ms(random) / 2;
        }
        const MeanEstimate estimate = estimate_paired_difference(values, baseline).value();
        covered_count += std::abs(estimate.mean + 5 * changed_share) <= estimate.half_width;
      }
      // The differences are skewed. The t interval alone misses whenever all are 0.
      EXPECT_GT(covered_count, 0.9 * kSweepCount) << changed_share << " " << seed_count;
    }
  }
}

TEST(VerdictTest, FollowsThePairedInterval) {
  EXPECT_EQ(compute_verdict({{"delay_p50_ms", {-1, -1.1, -0.9}}}), Verdict::kBetter);
  EXPECT_EQ(compute_verdict({{"delay_p50_ms", {1, 1.1, 0.9}}}), Verdict::kWorse);
  EXPECT_EQ(compute_verdict({{"delay_p50_ms", {-1, -5, -0.1}}}), Verdict::kNotSignificant);
  EXPECT_EQ(compute_verdict({{"delay_p50_ms", {0, 0, 0}}}), Verdict::kNotSignificant);
  EXPECT_EQ(compute_verdict({{"delay_p50_ms", {-5}}}), Verdict::kNoInterval);
}

TEST(VerdictTest, LowerDelayWithMoreLossIsNotBetter) {
  const Comparison comparison =
      make_paired_comparison({{"delay_p50_ms", {-1, -1.1, -0.9}}, {"loss_percent", {2, 2.1, 1.9}}});
  const std::vector results = compute_results(comparison, 0);
  EXPECT_EQ(results.at(1).verdict, Verdict::kBetterButMoreLoss);
  EXPECT_NEAR(results.at(1).loss_percent.value(), 42, 1e-9);
  EXPECT_THAT(format_comparison_table(comparison, results),
              HasSubstr("-1.00 +-0.25 !  +2.00 +-0.25\n"));
}

/// The verdicts on the metric `key` for B against A, and for A against B.
std::pair<Verdict, Verdict> compute_both_verdicts(const std::string& key,
                                                  const std::string& evidence_key,
                                                  const std::vector<double>& evidence_differences) {
  const Comparison comparison =
      make_paired_comparison({{key, {-1, -1.1, -0.9}}, {evidence_key, evidence_differences}});
  const auto find_verdict = [&](std::size_t baseline_index) {
    const std::vector results = compute_results(comparison, baseline_index);
    return std::ranges::find(results, &get_metric(key), &MetricResult::metric)[1 - baseline_index]
        .verdict;
  };
  return {find_verdict(0), find_verdict(1)};
}

TEST(VerdictTest, EachBiasQualifiesTheVerdictWithEitherBaseline) {
  using enum Verdict;
  const std::vector increase = {6.0, 6.1, 5.9};
  for (const char* key : {"delay_p99_ms", "rtt_p50_ms"}) {
    EXPECT_EQ(compute_both_verdicts(key, "loss_percent", increase),
              std::pair(kBetterButMoreLoss, kWorseButLessLoss))
        << key;
  }
  for (const char* key : {"delay_p99_ms", "loss_percent"}) {
    EXPECT_EQ(compute_both_verdicts(key, "in_flight_percent", increase),
              std::pair(kBetterButMoreInFlight, kWorseButLessInFlight))
        << key;
  }
  EXPECT_EQ(compute_both_verdicts("transfer_p50_ms", "transfers_unfinished_percent", increase),
            std::pair(kBetterButFewerFinished, kWorseButMoreFinished));
  EXPECT_EQ(compute_both_verdicts("transfer_p95_ms", "transfers", {-5, -6, -5}),
            std::pair(kBetterButFewerFinished, kWorseButMoreFinished));
  EXPECT_EQ(compute_both_verdicts("handovers", "time_without_service_s", increase),
            std::pair(kBetterButLessService, kWorseButMoreService));
}

TEST(VerdictTest, BiasMustBeAdverseAndConsistentOrLarge) {
  using enum Verdict;
  const std::pair plain(kBetter, kWorse);
  const std::pair by_loss(kBetterButMoreLoss, kWorseButLessLoss);
  EXPECT_EQ(compute_both_verdicts("delay_p50_ms", "loss_percent", {0.2, 0.21, 0.19}), by_loss);
  EXPECT_EQ(compute_both_verdicts("delay_p50_ms", "loss_percent", {0.1, 0.9, 0}), by_loss);
  EXPECT_EQ(compute_both_verdicts("delay_p50_ms", "loss_percent", {1, 20, -1}), by_loss);
  EXPECT_EQ(compute_both_verdicts("delay_p50_ms", "loss_percent", {0.1, 0.9, -0.1}), plain);
  EXPECT_EQ(compute_both_verdicts("delay_p50_ms", "loss_percent", {1e-5, 0, 0}), plain);
  EXPECT_EQ(compute_both_verdicts("delay_p50_ms", "loss_percent", {-2, -2.1, -1.9}), plain);
  EXPECT_EQ(compute_both_verdicts("loss_percent", "in_flight_percent", {0.02, 0.021, 0.019}),
            plain);
  EXPECT_EQ(compute_both_verdicts("transfer_p50_ms", "transfers", {5, 6, 5}), plain);
  EXPECT_EQ(compute_both_verdicts("transfer_p50_ms", "loss_percent", {2, 2.1, 1.9}), plain);
}

TEST(VerdictTest, FewPacketsInFlightCanExplainOnlyASmallGainInLoss) {
  const std::vector gain = {-0.02, -0.021, -0.019};
  EXPECT_EQ(compute_verdict({{"loss_percent", gain}, {"in_flight_percent", {0.02, 0.02, 0.02}}}),
            Verdict::kBetterButMoreInFlight);
}

TEST(VerdictTest, MetricWithoutAGoalIsOnlyHigherOrLower) {
  for (const char* key : {"loss_queue_full_percent", "in_flight_percent", "reordered_percent",
                          "peak_link_utilization_percent", "control_packets", "control_mbps"}) {
    EXPECT_EQ(compute_both_verdicts(key, "handovers", {0, 0, 0}),
              std::pair(Verdict::kLower, Verdict::kHigher))
        << key;
  }
}

TEST(VerdictTest, GainThatTheWarmupCancelsIsNotBetter) {
  const std::vector gain = {1.0, 1.1, 0.9};
  for (const auto& [key, cumulative_key] : {std::pair("goodput_mbps", kCumulativeGoodputKey),
                                            std::pair("transfers", kCumulativeTransfersKey)}) {
    EXPECT_EQ(compute_verdict({{key, gain}, {cumulative_key, gain}}), Verdict::kBetter);
    EXPECT_EQ(compute_verdict({{key, gain}, {cumulative_key, {0, 0, 0}}}), Verdict::kHigher);
  }
  EXPECT_EQ(compute_both_verdicts("loss_percent", kMeasuredShareKey, gain),
            std::pair(Verdict::kLower, Verdict::kHigher));
}

TEST(VerdictTest, PrintedIntervalAgreesWithTheVerdict) {
  const Comparison comparison = make_paired_comparison({{"delay_p50_ms", {1, 2}}});
  std::vector results = compute_results(comparison, 0);
  const auto format_table = [&](double mean, double half_width) {
    results.at(1).difference = {2, mean, half_width};
    return format_comparison_table(comparison, results);
  };
  EXPECT_THAT(format_table(8.094, 8.06), HasSubstr("+8.09 +-8.06"));
  EXPECT_THAT(format_table(-8.12, 8.14), HasSubstr("-8.12 +-8.14"));
  EXPECT_THAT(format_table(8.09002, 8.09001), HasSubstr("+8.09002 +-8.09001"));
  EXPECT_THAT(format_table(2e-11, 1e-11), HasSubstr("+0.0000000000200 +-0.00000000001"));
  EXPECT_THAT(format_table(9.09, 8.06), HasSubstr("+9.09 +-8.1"));
}

TEST(ComparisonTest, WarnsOfDifferentMeasuredTimes) {
  std::vector runs = {make_run("a", 1), make_run("b", 1)};
  runs[1].traits.warmup_ns = 15 * kSecond;
  EXPECT_THAT(group_runs(runs, {}).warnings, ElementsAre(HasSubstr("different lengths")));
}

TEST(ComparisonTest, GroupsBySettingsInOrderOfAppearance) {
  const Comparison comparison =
      group_runs({make_run("b", 2), make_run("a", 1), make_run("b", 1), make_run("a", 2)}, {});
  EXPECT_THAT(comparison.varied_keys, ElementsAre("routing.scheme"));
  ASSERT_EQ(comparison.variants.size(), 2);
  EXPECT_EQ(comparison.variants[0].label, "b");
  EXPECT_EQ(comparison.variants[0].runs[0].seed, 1);
  EXPECT_TRUE(comparison.warnings.empty());
}

TEST(ComparisonTest, KeyOfOnlyOneRunSeparatesVariants) {
  std::vector runs = {make_run("a", 1), make_run("a", 1)};
  runs[1].settings["routing.a.gain"] = "2";
  EXPECT_EQ(group_runs(runs, {}).variants.at(1).label, "routing.a.gain=2");
}

TEST(ComparisonTest, RepeatedRunCountsOnce) {
  const Comparison comparison = group_runs({make_run("a", 1), make_run("a", 1)}, {});
  EXPECT_EQ(comparison.variants[0].runs.size(), 1);
  EXPECT_THAT(comparison.warnings, ElementsAre(HasSubstr("is left out")));
}

TEST(ComparisonTest, WarnsOfMissingSeeds) {
  const Comparison comparison = group_runs({make_run("a", 1), make_run("b", 2)}, {});
  EXPECT_THAT(comparison.warnings, ElementsAre(HasSubstr("seed 2"), HasSubstr("seed 1")));
  EXPECT_EQ(compute_results(comparison, 0).at(1).verdict, Verdict::kNoCommonSeed);
}

TEST(ComparisonTest, UnfinishedRunsNeedEqualLengthsOrPermission) {
  std::vector runs = {make_run("a", 1), make_run("b", 1)};
  runs[1].simulated_ns = 15 * kSecond;
  EXPECT_THAT([&] { group_runs(runs, {}); }, ThrowsMessage<InputError>(HasSubstr("15 s of 30 s")));
  EXPECT_THAT(group_runs(runs, {.allow_unfinished = true}).warnings,
              ElementsAre(HasSubstr("b1 is unfinished")));
  runs[0].simulated_ns = 5 * kSecond;
  EXPECT_THROW(group_runs(runs, {}), InputError);
  runs[0].simulated_ns = 15 * kSecond;
  EXPECT_EQ(group_runs(runs, {}).warnings.size(), 2);
}

TEST(ComparisonTest, SelectsBaselineByIdOrSetting) {
  std::vector<RunMetrics> runs(28);
  for (std::size_t index = 0; index < runs.size(); ++index)
    runs[index] = make_run(std::to_string(index), 1);
  EXPECT_EQ(group_runs(runs, {{"AB"}}).baseline_index, 27);
  EXPECT_EQ(group_runs(runs, {{"routing.scheme=5"}}).baseline_index, 5);
  EXPECT_THROW(group_runs(runs, {{"A", "routing.scheme=5"}}), InputError);
}

TEST(ComparisonTest, CsvEscapesFormulasButNotNegativeNumbers) {
  const Comparison comparison =
      group_runs({make_run("a", 1), make_run("=1+1", 1, {{"delay_p50_ms", 8.5}})}, {});
  EXPECT_THAT(format_comparison_csv(compute_results(comparison, 0)),
              testing::EndsWith("web,delay_p50_ms,B,'=1+1,1,8.5,,,,1,-1.5,,,no_interval,'=1+1\n"));
}

}  // namespace
}  // namespace orbitwarp
