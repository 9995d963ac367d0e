#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "run/generation_monitor.h"
#include "run/profile/run_profiler.h"

namespace orbitwarp {
namespace {

using enum TimeCategory;

/// 100 s of a machine with two equal workers, which wait for other machines in the remaining time.
MachineUsage make_usage(double computing_s, std::uint64_t packet_events,
                        TimeCategory other_category = kStalled, double other_s = 0) {
  MachineUsage usage{.wall_s = 100, .core_s = 200, .packet_events = packet_events};
  usage.busiest_worker[kComputing] = computing_s;
  usage.busiest_worker[other_category] = other_s;
  usage.busiest_worker[kWaitingForMachines] = 100 - computing_s - other_s;
  usage.workers.add_times(usage.busiest_worker, 2);
  return usage;
}

std::string find_cause(const MachineUsage& odd,
                       const MachineUsage& typical = make_usage(20, 1000)) {
  const Bottleneck bottleneck =
      find_bottleneck({{"a", typical}, {"b", typical}, {"odd", odd}, {"z", typical}}).value();
  return bottleneck.machine + " " + bottleneck.cause;
}

TEST(Bottleneck, NamesTheCategoryInWhichAMachineDiffers) {
  EXPECT_EQ(find_cause(make_usage(20, 1000, kStalled, 15)), "odd stalled");
  EXPECT_EQ(find_cause(make_usage(20, 1000, kPreempted, 60)), "odd preempted");
  EXPECT_EQ(find_cause(make_usage(20, 1000, kDisk, 60)), "odd disk");
  EXPECT_EQ(find_cause(make_usage(20, 1000, kPlanning, 60)), "odd planning");
}

TEST(Bottleneck, TellsSpeedFromWorkAndImbalance) {
  EXPECT_EQ(find_cause(make_usage(80, 1000)), "odd slower");
  EXPECT_EQ(find_cause(make_usage(80, 4000)), "odd more_work");
  MachineUsage uneven = make_usage(20, 1000);
  uneven.busiest_worker = make_usage(39, 0).busiest_worker;
  EXPECT_EQ(find_cause(uneven), "odd imbalance");
}

TEST(Bottleneck, CoresWithoutWorkersAreNoImbalance) {
  MachineUsage usage = make_usage(90, 1000);
  usage.core_s = 800;
  EXPECT_EQ(find_bottleneck({{"a", usage}}).value().cause, "computing");
}

TEST(Bottleneck, PreemptionInProportionToTheWorkIsNoCause) {
  EXPECT_EQ(find_cause(make_usage(30, 3000, kPreempted, 60), make_usage(10, 1000, kPreempted, 20)),
            "odd more_work");
}

TEST(Bottleneck, SimilarMachinesEitherWaitOrCompute) {
  EXPECT_EQ(find_cause(make_usage(22, 1000)), "odd waiting");
  EXPECT_EQ(find_cause(make_usage(92, 1000), make_usage(90, 1000)), "odd computing");
  EXPECT_FALSE(find_bottleneck({{"unmeasured", {}}}));
}

TEST(PhaseTimes, CountsTheMachinesThatHadFinished) {
  std::map<std::string, double> end_times_s;
  for (int index = 1; index <= 32; ++index) end_times_s["node" + std::to_string(index)] = index;
  const PhaseTimes times = summarize_phase(end_times_s);
  EXPECT_EQ(times.half_s, 16);
  EXPECT_EQ(times.p90_s, 29);
  EXPECT_EQ(times.all_s, 32);
  EXPECT_EQ(times.last_machine, "node32");
}

TEST(MachineRecorder, TimesDoNotDependOnTheOriginOfAMachinesClock) {
  GenerationMonitor monitor({{.name = "early"}, {.name = "late"}}, {});
  const double before_s = convert_to_clock_s(SteadyClock::now());
  monitor.record_reports(0, {SegmentWritten{.end_epoch = 1, .executed_s = 7, .written_s = 10}});
  monitor.record_reports(1,
                         {SegmentWritten{.end_epoch = 1, .executed_s = 9e8 - 3, .written_s = 9e8}});
  const double after_s = convert_to_clock_s(SteadyClock::now());
  const std::vector<CompleteSegment> segments = monitor.take_segments(0ms);
  for (const SegmentShare& share : segments.at(0).shares) {
    EXPECT_GE(share.executed_s, before_s - 3.001);
    EXPECT_LE(share.executed_s, after_s - 2.999);
  }
}

TEST(MachineRecorder, RecentUsageForgetsEarlierStalls) {
  MachineRecorder recorder;
  Heartbeat heartbeat;
  for (int second = 0; second < 60; ++second) {
    heartbeat.usage.wall_s += 1;
    heartbeat.usage.workers[second < 40 ? kStalled : kComputing] += 1;
    recorder.record_heartbeat(heartbeat);
  }
  const MachineMeasurement measurement = recorder.get_measurement("node");
  EXPECT_EQ(measurement.usage.workers[kStalled], 40);
  EXPECT_EQ(measurement.recent_usage.workers[kStalled], 0);
  EXPECT_EQ(measurement.recent_usage.workers[kComputing], kRecentUsageWindowS);
}

TEST(MachineRecorder, TheFirstSegmentOmitsTheStartup) {
  MachineRecorder recorder;
  Heartbeat startup{.usage = {.wall_s = 50}};
  startup.usage.workers[kPlanning] = 50;
  recorder.record_heartbeat(startup);
  SegmentWritten segment{.usage = startup.usage};
  segment.usage.add_usage(make_usage(20, 1000));
  recorder.record_segment(segment);
  EXPECT_EQ(segment.usage.wall_s, 100);
  EXPECT_EQ(segment.usage.workers[kPlanning], 0);
  EXPECT_TRUE(recorder.get_measurement("node").planned_s);
}

TEST(RunProfiler, KeepsTheFirstAndTheLatestGenerations) {
  RunProfiler profiler;
  for (int index = 0; index < 100; ++index) {
    profiler.start_generation({.generation = std::to_string(index)}, {});
    profiler.end_generation(MachineFailed{.message = std::string(4000, '\xff')});
  }
  const RunProfile profile = profiler.get_profile().value();
  EXPECT_EQ(profile.generations.size() + profile.omitted_generation_count, 100U);
  EXPECT_EQ(profile.generations.front().name, "0");
  EXPECT_EQ(profile.generations.back().name, "99");
  EXPECT_LT(nlohmann::json(profile).dump().size(), 40'000U);
}

TEST(RunProfiler, ContinuesAStoredProfile) {
  const RunProfile stored{.elapsed_s = 500,
                          .generations = {{.name = "old", .saved_work_s = 480}},
                          .machines = {{"node", make_usage(20, 1000)}}};
  RunProfiler adopter;
  adopter.start_generation({.generation = "old"}, stored);
  EXPECT_EQ(adopter.get_profile().value().generations.size(), 1U);

  RunProfiler successor;
  successor.start_generation({.generation = "new", .first_epoch = 3}, stored);
  const RunProfile profile = successor.get_profile().value();
  EXPECT_TRUE(profile.generations.back().follows_gap);
  EXPECT_DOUBLE_EQ(profile.generations.back().lost_s, profile.elapsed_s - 480);
  EXPECT_EQ(profile.sum_machine_usages().at("node").packet_events, 1000U);
}

}  // namespace
}  // namespace orbitwarp
