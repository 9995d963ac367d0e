// Drives RangeGraph and RangeScheduler with simulated machines.
#include "run/time_ranges/range_scheduler.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "model/scenario/scenario.h"

namespace orbitwarp {
namespace {

constexpr std::uint64_t kTrueDigest = 0;

/// A range has the true state once it has run for its convergence length.
struct Simulation {
  Simulation(Epoch epoch_count, std::size_t machine_count, std::uint32_t range_count,
             const std::vector<std::uint32_t>& load_percents = {100})
      : epoch_count(epoch_count),
        scheduler(graph,
                  {.range_count = range_count,
                   .statistics_shape = {epoch_count},
                   .load_percents = load_percents},
                  list_machines(machine_count), epoch_count) {}

  static std::vector<MachineInfo> list_machines(std::size_t machine_count) {
    std::vector<MachineInfo> machines(machine_count, {.process_count = 4, .core_count = 4});
    for (std::size_t index = 0; index < machine_count; ++index)
      machines[index].name = std::to_string(index);
    return machines;
  }

  bool is_finished() const { return graph[RangeGraph::kRoot].end_epoch == epoch_count; }

  void advance_tick() {
    ++tick_count;
    for (const RangeScheduler::RangeStart& start : scheduler.update_ranges()) {
      true_epochs[start.range] = start.predecessor
                                     ? true_epochs[*start.predecessor]
                                     : graph[start.range].first_epoch + draw_convergence_length();
      process_counts[start.range] = start.machine.process_count;
      boundaries[start.range] = start.boundaries;
      executed_epochs[start.range] = graph[start.range].first_epoch;
    }
    for (RangeId range = 0; range < graph.size(); ++range) {
      if (!scheduler.is_running(range) || !completes_segment(graph[range].node_name)) continue;
      if (++busy_ticks[range] < count_segment_ticks(range)) continue;
      busy_ticks[range] = 0;
      const Epoch first_epoch = graph[range].end_epoch;
      const Epoch epoch = ++executed_epochs[range];
      if (epoch < epoch_count && !boundaries[range].is_required(epoch) &&
          !graph[range].segments.empty())
        continue;
      graph.add_segment(
          range, {.first_epoch = first_epoch,
                  .end_epoch = epoch,
                  .checkpoint = epoch < epoch_count ? std::optional(ObjectInfo()) : std::nullopt,
                  .state_digest = epoch >= true_epochs[range] ? kTrueDigest : true_epochs[range]});
      if (const unsigned last_tick = std::exchange(segment_ticks[range], tick_count); last_tick > 0)
        scheduler.record_segment_time(range, first_epoch, tick_count - last_tick);
    }
    for (const RangeGraph::Chain& chain : graph.list_leading_chains()) {
      graph.take_join_candidate(chain.head);
    }
    for (RangeId range = 0; range < graph.size(); ++range) {
      if (!graph[range].pending_join || !completes_comparison()) continue;
      scheduler.record_join();
      graph.end_comparison(range, true);
    }
  }

  /// Returns false if it would commit an epoch twice, skip one, or take one from a false state.
  bool commit_slices() {
    const std::vector<RangeSlice> slices = graph.list_proved_slices();
    Epoch epoch = graph[RangeGraph::kRoot].end_epoch;
    for (const RangeSlice& slice : slices) {
      if (slice.first_epoch != epoch || epoch < true_epochs[slice.range]) return false;
      for (const auto& [end_epoch, segment] : graph[slice.range].segments) {
        if (segment.first_epoch == epoch && end_epoch <= slice.end_epoch) epoch = end_epoch;
      }
      if (epoch != slice.end_epoch) return false;
    }
    if (!slices.empty()) graph.advance_root(slices.back());
    return true;
  }

  void run_to_end() {
    while (!is_finished()) {
      advance_tick();
      ASSERT_TRUE(commit_slices());
      ASSERT_LT(tick_count, 10 * ticks_per_epoch * epoch_count);
    }
  }

  /// Returns the time, in segments of mean load on a whole machine. A start takes 1.5 of those.
  double measure_time(const std::vector<std::uint32_t>& load_percents = {100}) {
    ticks_per_epoch = 13;
    count_segment_ticks = [&](RangeId range) {
      const double load =
          load_percents[executed_epochs[range] * load_percents.size() / epoch_count] / 100.0;
      const double slowdown = predict_segment_time(process_counts[range]) / predict_segment_time(4);
      const bool ends_segment = boundaries[range].is_required(executed_epochs[range] + 1);
      return std::lround(ticks_per_epoch * (load * slowdown + (ends_segment ? boundary_time : 0) +
                                            (graph[range].segments.empty() ? 1.5 : 0)));
    };
    run_to_end();
    return 1.0 * tick_count / ticks_per_epoch;
  }

  Epoch epoch_count;
  RangeGraph graph{0};
  RangeScheduler scheduler;
  std::function<Epoch()> draw_convergence_length = [] { return 4; };
  std::function<bool(const std::string&)> completes_segment = [](const auto&) { return true; };
  std::function<bool()> completes_comparison = [] { return true; };
  /// In measure_time: the cost of a checkpoint.
  double boundary_time = 0;
  std::map<RangeId, RangeBoundaries> boundaries;
  std::map<RangeId, Epoch> executed_epochs;
  unsigned ticks_per_epoch = 1;
  std::function<unsigned(RangeId)> count_segment_ticks = [](RangeId) { return 1; };
  std::map<RangeId, unsigned> busy_ticks;
  std::map<RangeId, Epoch> true_epochs;
  std::map<RangeId, std::uint32_t> process_counts;
  std::map<RangeId, unsigned> segment_ticks;
  unsigned tick_count = 0;
};

TEST(RangeScheduler, DividesTheEpochsEvenly) {
  Simulation simulation(84, 8, 8);
  simulation.run_to_end();
  EXPECT_EQ(simulation.tick_count, 10 + 4);
}

TEST(RangeScheduler, LetsIdleMachinesTakeOverFromASlowOne) {
  Simulation simulation(804, 8, 8);
  simulation.completes_segment = [&](const std::string& machine) {
    return machine != "3" || simulation.tick_count % 4 == 0;
  };
  simulation.run_to_end();
  // Alone, the slow machine would need 416 ticks.
  EXPECT_LT(simulation.tick_count, 130);
}

TEST(RangeScheduler, ReleasesMachinesIfRangesNeverJoin) {
  Simulation simulation(80, 8, 8);
  simulation.draw_convergence_length = [] { return 1000; };
  while (simulation.tick_count < 40) simulation.advance_tick();
  EXPECT_EQ(simulation.scheduler.list_used_machines(), std::set<std::string>{"0"});
  simulation.run_to_end();
  EXPECT_EQ(simulation.tick_count, 80);
}

TEST(RangeScheduler, ReleasesMachinesIfRangesStopJoining) {
  Simulation simulation(400, 2, 8);
  // The trial succeeds, as it does if the traffic starts late.
  simulation.advance_tick();
  simulation.draw_convergence_length = [] { return 1000; };
  while (simulation.tick_count < 120) simulation.advance_tick();
  EXPECT_EQ(simulation.scheduler.list_used_machines().size(), 1);
  EXPECT_EQ(simulation.process_counts[simulation.graph.find_front()], 4);
  simulation.run_to_end();
}

TEST(RangeScheduler, LosesAtMost15PercentIfRangesStopJoining) {
  for (const auto& [epoch_count, machine_count, range_count] : {std::array{80U, 1U, 2U},
                                                                {80U, 1U, 4U},
                                                                {80U, 2U, 8U},
                                                                {200U, 1U, 3U},
                                                                {400U, 1U, 4U},
                                                                {400U, 2U, 8U}}) {
    for (const std::size_t converging_count : {3, 6, 9}) {
      Simulation simulation(epoch_count, machine_count, range_count);
      simulation.draw_convergence_length = [&] {
        return simulation.true_epochs.size() < converging_count ? 4 : 1000;
      };
      const double time = simulation.measure_time();
      EXPECT_LE(time, 1.15 * (1.5 + epoch_count))
          << epoch_count << " epochs, " << range_count << " ranges, " << converging_count;
    }
  }
}

TEST(RangeScheduler, LosesAtMost15PercentToCheckpointsIfRangesDoNotJoin) {
  constexpr Epoch kEpochCount = 200;
  for (const std::uint32_t machine_count : {2, 3, 8}) {
    for (const bool joins_at_first : {false, true}) {
      Simulation simulation(kEpochCount, machine_count, machine_count);
      simulation.boundary_time = 0.3;
      simulation.draw_convergence_length = [joins = joins_at_first]() mutable {
        return std::exchange(joins, false) ? 4 : 1000;
      };
      const double one_machine_time = 1.5 + kEpochCount * (1 + simulation.boundary_time / 4);
      // With two ranges, the one join leaves no boundary at which a range could fail to join.
      const bool joins_all = joins_at_first && machine_count == 2;
      EXPECT_LE(simulation.measure_time(), (joins_all ? 1 : 1.15) * one_machine_time)
          << machine_count;
      EXPECT_EQ(simulation.graph[simulation.graph.find_front()].is_sparse, !joins_all)
          << machine_count;
      EXPECT_EQ(simulation.scheduler.list_used_machines().size(), joins_all ? 2 : 1)
          << machine_count;
    }
  }
}

TEST(RangeScheduler, FrontOmitsBoundariesIfAnAbandonedRangeIsAheadOfIt) {
  Simulation simulation(80, 1, 2);
  simulation.draw_convergence_length = [] { return 1000; };
  // The second range starts two epochs ahead, and gets further by the end of the trial.
  simulation.count_segment_ticks = [&](RangeId range) {
    return range == simulation.graph.find_front() ? 2 : 1;
  };
  while (simulation.tick_count < 24) simulation.advance_tick();
  const RangeId front = simulation.graph.find_front();
  ASSERT_GT(simulation.graph.list_leading_chains().size(), 1);
  ASSERT_TRUE(simulation.graph[front].is_sparse);
  for (Epoch epoch = simulation.graph[front].first_epoch + 1; epoch < 80; ++epoch)
    EXPECT_EQ(simulation.boundaries[front].is_required(epoch), epoch % 4 == 0) << epoch;
}

TEST(RangeScheduler, GainsOnOneMachineIfRangesKeepJoining) {
  EXPECT_LT(Simulation(400, 1, 4).measure_time(), 0.95 * 400);
}

TEST(RangeScheduler, PlacesRangesByThePredictedLoad) {
  const std::vector<std::uint32_t> load_percents = {70, 70, 220, 220, 70, 70, 70, 70, 70, 70};
  EXPECT_LT(Simulation(80, 8, 8, load_percents).measure_time(load_percents),
            0.9 * Simulation(80, 8, 8).measure_time(load_percents));
}

TEST(TimeRangePlan, PredictsTheLoadOfEachSegment) {
  Scenario scenario;
  scenario.duration_ns = 4 * scenario.epoch_ns;
  scenario.traffic.resize(1);
  scenario.flows.resize(2);
  for (Flow& flow : scenario.flows) flow.stop_ns = kInfiniteTime;
  scenario.flows[0].rate_pps = 70;
  scenario.flows[1].rate_pps = 80;
  scenario.flows[1].start_ns = scenario.epoch_ns * 5 / 2;
  nlohmann::json stored = plan_time_ranges(scenario, 2);
  EXPECT_EQ(stored.get<TimeRangePlan>().load_percents, (std::vector{70U, 70U, 110U, 150U}));
  stored.erase("load_percents");
  EXPECT_EQ(stored.get<TimeRangePlan>().load_percents, std::vector{100U});
}

TEST(RangeScheduler, GivesTheFrontItsWholeMachineAfterAFailedTrial) {
  Simulation simulation(80, 1, 4);
  simulation.draw_convergence_length = [] { return 1000; };
  while (simulation.tick_count < 12) simulation.advance_tick();
  EXPECT_EQ(simulation.process_counts[simulation.graph.find_front()], 4);
  EXPECT_EQ(simulation.process_counts.size(), 3);
}

RC_GTEST_PROP(RangeScheduler, CommitsOnlyTrueSegmentsUnderFaults, (std::uint32_t seed)) {
  std::mt19937 random(seed);
  for (int repetition = 0; repetition < 3; ++repetition) {
    const Epoch epoch_count = 2 + random() % 90;
    const std::size_t machine_count = 1 + random() % 8;
    Simulation simulation(epoch_count, machine_count, 2 + random() % 12);
    simulation.draw_convergence_length = [&] {
      return 1 + random() % (random() % 5 == 0 ? 60 : 6);
    };
    simulation.completes_segment = [&](const std::string&) { return random() % 3 != 0; };
    simulation.completes_comparison = [&] { return random() % 2 == 0; };
    while (!simulation.is_finished()) {
      simulation.advance_tick();
      const RangeId range = 1 + random() % (simulation.graph.size() - 1);
      const unsigned fault = random() % 20;
      if (fault == 0 && simulation.scheduler.count_executors() > 1)
        simulation.scheduler.remove_executor(range);
      if (fault <= 1) simulation.graph.remove_range(range);
      if (fault <= 2) simulation.scheduler.free_executor(range);
      if (random() % 3 == 0) RC_ASSERT(simulation.commit_slices());
      RC_ASSERT(simulation.tick_count < 50 + 5 * epoch_count);
    }
  }
}

}  // namespace
}  // namespace orbitwarp
