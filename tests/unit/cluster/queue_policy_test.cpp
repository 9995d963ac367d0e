#include "cluster/scheduler/queue_policy.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "cluster/scheduler/layout_choice.h"

namespace orbitwarp {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr double kEndless = std::numeric_limits<double>::infinity();
const RunDemand kElasticDemand{.useful_process_count = 26};
const RunDemand kManyProcessDemand{
    .process_count = 256, .useful_process_count = 26, .event_rate = 3e6};
const TimeRangePlan kRangePlan{.range_count = 2, .statistics_shape = {.epoch_count = 80}};

/// Applies schedule_runs to simulated runs on nodes of 8 cores, in simulated time.
class SimulatedQueue {
 public:
  explicit SimulatedQueue(int node_count) {
    for (int index = 0; index < node_count; ++index)
      capacities_[std::to_string(index)] = {.slots = 1024, .cores = 8};
  }

  /// `work_s` is the wall time on one core. The ids count from "0".
  void submit_runs(int run_count, QueueEntry run, double work_s = kEndless) {
    for (int index = 0; index < run_count; ++index) {
      run.id = std::to_string(work_s_.size());
      work_s_[run.id] = work_s;
      runs_.push_back(run);
    }
  }

  void set_node_memory(int node_index, std::int64_t memory_bytes) {
    capacities_.at(std::to_string(node_index)).memory_bytes = memory_bytes;
  }
  bool can_fit(const RunDemand& demand) const {
    return !choose_layout(demand, capacities_, capacities_).layout.empty();
  }

  void end_run(const std::string& id) { work_s_.at(id) = 0; }

  void advance_time(double duration_s = 30) {
    for (int step = 0; step < duration_s / kStepS; ++step) {
      for (QueueEntry& run : runs_) execute_run(run);
      std::erase_if(runs_, [&](const QueueEntry& run) { return work_s_.at(run.id) <= 0; });
      apply_decisions();
    }
  }

  bool is_empty() const { return runs_.empty(); }
  bool has_ended(const std::string& id) const { return work_s_.at(id) <= 0; }
  std::string get_last_id() const { return runs_.back().id; }
  std::int64_t count_workers() const {
    std::int64_t worker_count = 0;
    for (const QueueEntry& run : runs_) worker_count += count_processes(run.layout);
    return worker_count;
  }
  int count_runs(const std::string& user) const {
    return std::ranges::count(runs_, user, &QueueEntry::user);
  }
  int get_suspension_count() const { return suspension_count_; }
  const QueueDecision& get_decision(const std::string& id) const { return decisions_.at(id); }

  /// Of the runs of `user` that hold cores.
  std::vector<std::int64_t> list_core_counts(const std::string& user = "") const {
    std::vector<std::int64_t> counts;
    for (const QueueEntry& run : runs_) {
      if (run.user == user && !run.layout.empty()) counts.push_back(count_cores(run.layout));
    }
    return counts;
  }

  bool chooses_machine_counts = false;
  double checkpoint_interval_s = kStepS;

 private:
  static constexpr double kStepS = 0.5;
  static constexpr double kStartupS = 1.5;

  void execute_run(QueueEntry& run) {
    run.elapsed_s += kStepS;
    if (run.layout.empty() || run.elapsed_s <= kStartupS) return;
    const double core_count = count_cores(run.layout);
    // Amdahl's law, with an efficiency of 59% on 8 cores.
    const double speedup = core_count / (0.9 + 0.1 * core_count);
    run.remaining_s = (work_s_.at(run.id) -= kStepS * speedup) / speedup;
    run.generation_times = {.startup_s = kStartupS};
    if (run.remaining_s <= 0) user_ranks_[run.user] = ++last_user_rank_;
    if (std::fmod(run.elapsed_s, checkpoint_interval_s) > 0) return;
    if (std::exchange(run.is_suspending, false)) run.layout.clear();
  }

  void apply_decisions() {
    for (QueueEntry& run : runs_) run.user_rank = user_ranks_[run.user];
    std::vector<QueueEntry> queue = runs_;
    if (chooses_machine_counts) choose_machine_counts(queue, capacities_, 2e-3, queue.size());
    const std::vector<QueueDecision> decisions = schedule_runs(queue, capacities_);
    NodeResources free = capacities_;
    for (QueueEntry& run : runs_) {
      const QueueDecision& decision = decisions_[run.id] = decisions[&run - runs_.data()];
      run.is_suspending |= decision.suspends;
      if (run.layout.empty() && run.next_layout.empty()) run.start_index = ++start_count_;
      run.next_layout = decision.next_layout;
      run.pass_count = decision.pass_count;
      suspension_count_ += decision.suspends;
      if (!decision.layout.empty())
        std::tie(run.layout, run.elapsed_s, run.remaining_s) =
            std::tuple(decision.layout, 0, kEndless);
      if (!has_room(free, run.layout)) throw Error("run {} shares cores", run.id);
      acquire_layout(free, run.layout);
    }
  }

  NodeResources capacities_;
  std::vector<QueueEntry> runs_;
  std::map<std::string, double> work_s_;
  std::map<std::string, QueueDecision> decisions_;
  std::map<std::string, std::uint64_t> user_ranks_;
  std::uint64_t last_user_rank_ = 0;
  std::uint64_t start_count_ = 0;
  int suspension_count_ = 0;
};

TEST(QueuePolicyTest, WaitingRunLeavesANodeThatHasLostItsRoom) {
  const NodeResources capacities = {{"a", {.slots = 8, .cores = 8, .disk_bytes = 10}},
                                    {"b", {.slots = 8, .cores = 8, .disk_bytes = 100}},
                                    {"c", {.slots = 1, .cores = 1, .disk_bytes = 100}}};
  const std::vector<QueueEntry> queue = {
      {.demand = {.process_count = 8, .disk_bytes = 20},
       .next_layout = {{"a", {.slots = 8, .cores = 8, .disk_bytes = 20}}}}};
  EXPECT_TRUE(schedule_runs(queue, capacities).at(0).layout.contains("b"));
}

TEST(QueuePolicyTest, PreemptorTakesANodeThatBecomesIdleBeforeALesserPriority) {
  const Resources node{.slots = 8, .cores = 8};
  const RunDemand demand{.process_count = 8};
  const std::vector<QueueEntry> queue = {
      {.demand = demand, .layout = {{"a", node}}, .is_suspending = true, .elapsed_s = 100},
      {.demand = demand, .priority = -1},
      {.demand = demand, .priority = 1, .next_layout = {{"a", node}}}};
  const std::vector<QueueDecision> decisions = schedule_runs(queue, {{"a", node}, {"b", node}});
  EXPECT_TRUE(decisions[2].layout.contains("b"));
  EXPECT_TRUE(decisions[1].layout.empty());
}

TEST(QueuePolicyTest, PreemptorTakesAnIdleNodeBeforeLaterAndUnfitRunsOfItsPriority) {
  const Resources node{.slots = 8, .cores = 8};
  const RunDemand demand{.process_count = 8};
  for (const QueueEntry& rival :
       {QueueEntry{.demand = demand, .priority = 1},
        {.demand = {.process_count = 2, .machine_count = 2}, .user = "bob", .priority = 1},
        {.demand = {.process_count = 3, .machine_count = 3}, .user = "bob", .priority = 1}}) {
    const std::vector<QueueEntry> queue = {
        {.demand = demand, .layout = {{"a", node}}, .is_suspending = true, .elapsed_s = 100},
        {.demand = demand, .priority = 1, .next_layout = {{"a", node}}},
        rival};
    EXPECT_TRUE(schedule_runs(queue, {{"a", node}, {"b", node}})[1].layout.contains("b"));
  }
}

TEST(QueuePolicyTest, PreemptorTakesNoIdleNodeWithoutRoomForTheSecondCopy) {
  const Resources machine{.slots = 8, .cores = 8, .disk_bytes = 40, .copy_bytes = 40};
  const RunDemand demand{.process_count = 8, .disk_bytes = 40};
  for (const std::int64_t other_disk_bytes : {0, 100}) {
    const std::vector<QueueEntry> queue = {
        {.demand = demand,
         .layout = {{"a", {.slots = 8, .cores = 8}}},
         .is_suspending = true,
         .elapsed_s = 100},
        {.demand = demand, .layout = {{"b", machine}}, .elapsed_s = 100},
        {.demand = demand, .priority = 1, .next_layout = {{"a", machine}}}};
    const NodeResources capacities = {
        {"a", {.slots = 8, .cores = 8, .disk_bytes = 60}},
        {"b", {.slots = 16, .cores = 16, .disk_bytes = 1000}},
        {"c", {.slots = 1, .cores = 1, .disk_bytes = other_disk_bytes}}};
    EXPECT_EQ(schedule_runs(queue, capacities)[2].layout.contains("b"), other_disk_bytes > 0);
  }
}

TEST(QueuePolicyTest, LaterRunLeavesTheSpaceForTheCopiesOfABlockedOne) {
  const NodeResources capacities = {
      {"a", {.slots = 8, .cores = 8, .disk_bytes = 100, .node_index = 0}},
      {"b", {.slots = 8, .cores = 8, .disk_bytes = 50, .node_index = 1}},
      {"c", {.slots = 1, .cores = 1, .disk_bytes = 1000, .node_index = 2}}};
  const RunDemand small{.process_count = 2, .machine_count = 1, .disk_bytes = 1};
  const std::vector<QueueEntry> queue = {
      {.demand = small, .layout = {{"b", get_machine_resources(small, 1, 2, 2)}}},
      {.demand = {.process_count = 8, .disk_bytes = 80}},
      {.demand = small}};
  const std::vector<QueueDecision> decisions = schedule_runs(queue, capacities);
  EXPECT_TRUE(decisions[1].reason.ends_with("for the second copy"));
  EXPECT_TRUE(decisions[2].layout.empty());
}

TEST(QueuePolicyTest, BacklogIsPackedEvenlyAlthoughItArrivesGradually) {
  SimulatedQueue queue(8);
  for (int batch = 0; batch < 6; ++batch) {
    queue.submit_runs(4, {.demand = kElasticDemand}, 200);
    queue.advance_time(0.5);
  }
  queue.advance_time(7);
  const std::vector<std::int64_t> counts = queue.list_core_counts();
  EXPECT_EQ(std::ranges::count(counts, 3), 16);
  EXPECT_EQ(std::ranges::count(counts, 2), 8);
  EXPECT_EQ(queue.count_workers(), 8 * 7);
  // One run per machine at a time would take 132 s, and packing without widening 112 s.
  queue.advance_time(90);
  EXPECT_TRUE(queue.is_empty());
}

TEST(QueuePolicyTest, LastRunsWidenAndMoveToAnIdleNode) {
  SimulatedQueue queue(2);
  queue.submit_runs(4, {.demand = kElasticDemand});
  queue.advance_time();
  EXPECT_THAT(queue.list_core_counts(), ElementsAre(4, 4, 4, 4));
  queue.end_run("1");
  queue.end_run("3");
  queue.advance_time();
  EXPECT_THAT(queue.list_core_counts(), ElementsAre(8, 8));
  EXPECT_EQ(queue.get_suspension_count(), 2);
}

TEST(QueuePolicyTest, MigrationsCeaseBesideRunsThatCannotShrink) {
  SimulatedQueue queue(3);
  queue.submit_runs(2, {.demand = {6}, .user = "ada", .priority = 1});
  queue.submit_runs(2, {.demand = {.useful_process_count = 2}, .user = "ada"});
  queue.submit_runs(5, {.demand = {.useful_process_count = 7}, .user = "bob"});
  queue.advance_time();
  const int suspension_count = queue.get_suspension_count();
  queue.advance_time();
  EXPECT_EQ(queue.get_suspension_count(), suspension_count);
}

TEST(QueuePolicyTest, SuspensionsCeaseIfMemoryLimitsTheCores) {
  struct Batch {
    int run_count;
    std::string user;
    std::int32_t priority;
    std::uint32_t useful_process_count;
    std::uint64_t machine_memory_bytes;
    std::uint64_t process_memory_bytes;
  };
  const std::vector<std::pair<std::array<int, 3>, std::vector<Batch>>> cases = {
      {{8, 32, 16}, {{2, "ada", 1, 12, 2, 2}, {4, "bob", 0, 6, 3, 1}}},
      {{4, 8, 16}, {{3, "ada", 1, 6, 0, 1}, {3, "ada", 0, 12, 2, 0}}},
      {{8, 4, 32}, {{3, "ada", 0, 10, 1, 0}, {4, "ada", 0, 8, 5, 1}}},
      {{16, 32, 8}, {{3, "cyd", 0, 10, 7, 0}, {1, "bob", 0, 5, 6, 3}, {2, "ada", 0, 2, 2, 3}}}};
  for (const auto& [memory_bytes, batches] : cases) {
    for (const auto& [gap_s, interval_s] :
         {std::pair(0, 0.5), {1, 0.5}, {3, 0.5}, {1, 2}, {3, 2}}) {
      SimulatedQueue queue(3);
      queue.checkpoint_interval_s = interval_s;
      for (int index = 0; index < 3; ++index) queue.set_node_memory(index, memory_bytes[index]);
      for (const Batch& batch : batches) {
        const RunDemand demand{.useful_process_count = batch.useful_process_count,
                               .machine_memory_bytes = batch.machine_memory_bytes,
                               .process_memory_bytes = batch.process_memory_bytes};
        queue.submit_runs(batch.run_count,
                          {.demand = demand, .user = batch.user, .priority = batch.priority});
        queue.advance_time(gap_s);
      }
      queue.advance_time();
      const int suspension_count = queue.get_suspension_count();
      queue.advance_time();
      EXPECT_EQ(queue.get_suspension_count(), suspension_count)
          << testing::PrintToString(std::tuple(memory_bytes, gap_s, interval_s));
    }
  }
}

TEST(QueuePolicyTest, RunNearItsEndIsNotWidened) {
  SimulatedQueue queue(1);
  queue.submit_runs(1, {.demand = kElasticDemand}, 100);
  queue.submit_runs(1, {.demand = kElasticDemand}, 110);
  queue.advance_time(40);
  EXPECT_TRUE(queue.is_empty());
  EXPECT_EQ(queue.get_suspension_count(), 0);
}

TEST(QueuePolicyTest, ManyProcessesSpreadOnlyWhileNoOtherRunNeedsTheMachines) {
  SimulatedQueue queue(8);
  queue.chooses_machine_counts = true;
  // A run spreads only once it has a forecast, which an endless one lacks.
  queue.submit_runs(1, {.demand = kManyProcessDemand, .user = "ada"}, 1e6);
  queue.advance_time();
  EXPECT_THAT(queue.list_core_counts("ada"), ElementsAre(64));

  // The first has a lesser priority, and the second would not fit beside it.
  queue.submit_runs(1, {.demand = kElasticDemand, .user = "bob", .priority = -1});
  queue.submit_runs(1, {.demand = {.process_count = 64, .machine_count = 8}, .user = "bob"});
  queue.advance_time();
  EXPECT_EQ(queue.get_suspension_count(), 0);
  queue.end_run("1");
  queue.end_run("2");

  queue.submit_runs(7, {.demand = kManyProcessDemand, .user = "bob"}, 100);
  queue.advance_time(5);
  EXPECT_THAT(queue.list_core_counts("ada"), ElementsAre(8));
  EXPECT_EQ(queue.list_core_counts("bob"), std::vector<std::int64_t>(7, 8));
  queue.advance_time();
  EXPECT_THAT(queue.list_core_counts("ada"), ElementsAre(64));
  EXPECT_EQ(queue.get_suspension_count(), 2);
}

TEST(QueuePolicyTest, SecondUserGetsHalfOfTheCores) {
  SimulatedQueue queue(2);
  queue.submit_runs(30, {.demand = kElasticDemand, .user = "ada"});
  queue.advance_time();
  queue.submit_runs(2, {.demand = kElasticDemand, .user = "bob"});
  queue.advance_time();
  EXPECT_THAT(queue.list_core_counts("bob"), ElementsAre(4, 4));
  EXPECT_EQ(queue.list_core_counts("ada").size(), 8U);
  EXPECT_EQ(queue.get_suspension_count(), 8);
  queue.end_run("0");
  queue.advance_time();
  EXPECT_EQ(queue.get_suspension_count(), 8);
}

TEST(QueuePolicyTest, UsersAlternateIfOneRunFillsTheCluster) {
  SimulatedQueue queue(1);
  queue.submit_runs(3, {.demand = {8}, .user = "ada"});
  queue.submit_runs(2, {.demand = {8}, .user = "bob"});
  queue.advance_time();
  EXPECT_EQ(queue.get_decision("3").queue_position, 1U);
  EXPECT_EQ(queue.get_decision("1").queue_position, 2U);
  for (const auto& [id, user] : {std::pair("0", "ada"), {"3", "bob"}, {"1", "ada"}, {"4", "bob"}}) {
    EXPECT_THAT(queue.list_core_counts(user), ElementsAre(8)) << id;
    queue.end_run(id);
    queue.advance_time();
  }
  EXPECT_EQ(queue.get_suspension_count(), 0);
}

TEST(QueuePolicyTest, PriorityPreemptsOnlyTheRunsWhoseCoresItNeeds) {
  SimulatedQueue queue(2);
  queue.submit_runs(8, {.demand = {2}});
  queue.advance_time();
  queue.submit_runs(1, {.demand = {3}, .user = "bob", .priority = 1});
  queue.advance_time();
  EXPECT_THAT(queue.list_core_counts("bob"), ElementsAre(3));
  EXPECT_EQ(queue.get_suspension_count(), 2);
  queue.end_run("8");
  queue.advance_time();
  EXPECT_EQ(queue.list_core_counts().size(), 8U);
}

TEST(QueuePolicyTest, ExplicitProcessesOversubscribeOnlyTheirOwnCores) {
  SimulatedQueue queue(1);
  queue.submit_runs(1, {.demand = {100}});
  queue.submit_runs(20, {.demand = {1}});
  queue.advance_time();
  EXPECT_THAT(queue.list_core_counts(), ElementsAre(8));
  queue.end_run("0");
  queue.advance_time();
  EXPECT_THAT(queue.list_core_counts(), testing::AllOf(testing::SizeIs(8), Each(1)));
}

TEST(QueuePolicyTest, BackfillUsesOnlyCoresThatTheBlockedRunDoesNotNeed) {
  SimulatedQueue queue(1);
  for (const std::uint32_t count : {4, 7, 1, 1}) queue.submit_runs(1, {.demand = {count}});
  queue.advance_time();
  EXPECT_THAT(queue.list_core_counts(), ElementsAre(4, 1));
  EXPECT_THAT(queue.get_decision("3").reason, HasSubstr("delay the earlier run 1"));
}

TEST(QueuePolicyTest, SmallRunsOfOneUserDoNotStarveALargeRunOfAnother) {
  SimulatedQueue queue(1);
  queue.submit_runs(30, {.demand = {1}});
  queue.advance_time();
  queue.submit_runs(1, {.demand = {7}, .user = "bob"});
  for (int id = 0; id < 7; ++id) {
    queue.end_run(std::to_string(id));
    queue.advance_time(2);
  }
  EXPECT_THAT(queue.list_core_counts("bob"), ElementsAre(7));
}

TEST(QueuePolicyTest, DisplacedRunSharesCoresInsteadOfWaiting) {
  const NodeResources node = {{"a", {.slots = 16, .cores = 8}}};
  std::vector<QueueEntry> queue = {{.demand = {8}, .layout = {{"a", {.slots = 8, .cores = 8}}}},
                                   {.demand = kElasticDemand}};
  EXPECT_TRUE(schedule_runs(queue, node)[1].layout.empty());
  queue[1].is_displaced = true;
  EXPECT_EQ(count_cores(schedule_runs(queue, node)[1].layout), 1);
}

TEST(QueuePolicyTest, DisplacedRunLeavesTheNodeOfAWaitingPreemptor) {
  const NodeResources half = {{"a", {.slots = 4, .cores = 4}}};
  const NodeResources node = {{"a", {.slots = 8, .cores = 8}}};
  const std::vector<QueueEntry> queue = {
      {.demand = {4}, .is_displaced = true},
      {.demand = {4}, .layout = half, .is_suspending = true, .elapsed_s = 100},
      {.demand = {8}, .priority = 1, .next_layout = node}};
  EXPECT_TRUE(schedule_runs(queue, node)[0].layout.empty());
}

TEST(QueuePolicyTest, ReservationDoesNotWaitForARunThatGivesNoPrediction) {
  const Resources core{.slots = 1, .cores = 1};
  const Resources node{.slots = 8, .cores = 8};
  const std::vector<QueueEntry> queue = {
      {.demand = {1}, .layout = {{"a", core}}, .start_index = 1, .elapsed_s = 20},
      {.demand = {1}, .layout = {{"b", core}}, .start_index = 2, .elapsed_s = 5, .remaining_s = 5},
      {.demand = {8}, .pass_count = kMaxPassCount},
      {.demand = {1}}};
  EXPECT_TRUE(schedule_runs(queue, {{"a", node}, {"b", node}})[3].layout.contains("a"));
}

TEST(QueuePolicyTest, RunThatCannotShrinkDoesNotWidenIntoAReservation) {
  SimulatedQueue queue(1);
  for (const std::uint32_t count : {3, 6}) queue.submit_runs(1, {.demand = {count}});
  queue.submit_runs(1, {.demand = kElasticDemand, .is_suspendable = false});
  queue.advance_time();
  queue.end_run("0");
  queue.advance_time();
  EXPECT_THAT(queue.list_core_counts(), ElementsAre(6, 2));
}

TEST(QueuePolicyTest, TimeRangesOnOneMachineGetAllOfItsCores) {
  SimulatedQueue queue(1);
  queue.submit_runs(1, {.demand = {.useful_process_count = 26, .time_ranges = kRangePlan}});
  queue.advance_time();
  EXPECT_THAT(queue.list_core_counts(), ElementsAre(8));
}

TEST(QueuePolicyTest, PreemptionSparesTheProvisionalWorkOfTimeRanges) {
  for (const std::int32_t priority : {0, 1}) {
    SimulatedQueue queue(1);
    queue.submit_runs(1, {.demand = {3}});
    queue.submit_runs(1, {.demand = {.process_count = 5, .time_ranges = kRangePlan}});
    queue.advance_time();
    queue.submit_runs(1, {.demand = {2}, .user = "bob", .priority = priority});
    queue.advance_time();
    EXPECT_THAT(queue.list_core_counts(), ElementsAre(5));
    EXPECT_THAT(queue.list_core_counts("bob"), ElementsAre(2));
  }
}

std::uint32_t draw_index(std::uint32_t count) {
  return *rc::gen::resize(100, rc::gen::inRange(0U, count));
}

RunDemand draw_any_layout(std::uint32_t node_count) {
  RunDemand demand{.useful_process_count = 1 + draw_index(26)};
  if (draw_index(4) > 0) demand.machine_count = 1 + draw_index(node_count);
  if (draw_index(4) > 0)
    demand.process_count = std::max(*rc::gen::element(2U, 7U, 256U, 1000U), node_count);
  if (draw_index(2) == 0) demand.is_replicated = draw_index(2) == 0;
  if (draw_index(4) == 0) demand.time_ranges = kRangePlan;
  return demand;
}

RC_GTEST_PROP(QueuePolicyTest, EndlessStreamsOfSmallRunsStarveNoLayout, ()) {
  constexpr std::uint32_t kNodeCount = 4;
  constexpr std::uint32_t kMaxWorkS = 10;
  SimulatedQueue queue(kNodeCount);
  // Each stream keeps its user's number of unfinished runs constant.
  std::vector<std::pair<QueueEntry, int>> streams;
  for (std::uint32_t user = 0, user_count = 1 + draw_index(3); user < user_count; ++user) {
    QueueEntry run{.demand = {.useful_process_count = 1 + draw_index(8)},
                   .user = std::to_string(user),
                   .priority = draw_index(5) == 0 ? -1 : 0};
    if (draw_index(2) == 0) run.demand.process_count = 1 + draw_index(3);
    if (draw_index(5) == 0) run.demand.time_ranges = kRangePlan;
    streams.emplace_back(run, *rc::gen::element(3, 6, 40));
  }
  std::minstd_rand generator(draw_index(1000));
  const auto advance_streams = [&] {
    for (const auto& [run, run_count] : streams) {
      while (queue.count_runs(run.user) < run_count)
        queue.submit_runs(1, run, 1 + generator() % kMaxWorkS);
    }
    queue.advance_time(1);
  };
  // An endless run of the same user leaves one node fewer to the measured one.
  const std::uint32_t endless_count = draw_index(2);
  queue.submit_runs(endless_count, {.demand = {1}, .user = "0"});
  for (int step = 0; step < 5; ++step) advance_streams();

  queue.submit_runs(1, {.demand = draw_any_layout(kNodeCount - endless_count), .user = "0"},
                    kMaxWorkS);
  const std::string id = queue.get_last_id();
  // The user's earlier runs, the passes, the runs that have passed, and the run itself.
  constexpr int kMaxLatencyS = (4 + 3 + 1 + 1) * (kMaxWorkS + 2);
  for (int step = 0; step < kMaxLatencyS && !queue.has_ended(id); ++step) advance_streams();
  RC_ASSERT(queue.has_ended(id));
}

void submit_random_runs(SimulatedQueue& queue, bool are_endless) {
  for (int batch = *rc::gen::inRange(1, 8); batch > 0; --batch) {
    RunDemand demand{.useful_process_count = 1 + draw_index(12)};
    if (draw_index(3) == 0) demand.process_count = 2 + draw_index(10);
    if (draw_index(5) == 0) demand.machine_count = 2;
    const QueueEntry run{
        .demand = demand, .user = std::to_string(draw_index(3)), .priority = draw_index(4) == 0};
    const double work_s = are_endless ? kEndless : 1 + draw_index(60);
    queue.submit_runs(1 + draw_index(6), run, work_s);
    queue.advance_time(draw_index(4));
  }
}

RC_GTEST_PROP(QueuePolicyTest, EveryRunEndsWithoutSharingCores, ()) {
  SimulatedQueue queue(3);
  submit_random_runs(queue, false);
  queue.advance_time(2000);
  RC_ASSERT(queue.is_empty());
}

RC_GTEST_PROP(QueuePolicyTest, SuspensionsCeaseWhileNoRunArrivesOrEnds, ()) {
  SimulatedQueue queue(3);
  submit_random_runs(queue, true);
  queue.advance_time();
  const int suspension_count = queue.get_suspension_count();
  queue.advance_time(10);
  RC_ASSERT(queue.get_suspension_count() == suspension_count);
}

/// Returns the queue after submissions of runs that each fit the idle cluster.
SimulatedQueue create_queue_with_unequal_memory(bool are_endless) {
  SimulatedQueue queue(3);
  for (int index = 0; index < 3; ++index) queue.set_node_memory(index, 4 << draw_index(4));
  for (std::uint32_t batch = 1 + draw_index(7); batch > 0; --batch) {
    RunDemand demand{.useful_process_count = 1 + draw_index(12),
                     .machine_memory_bytes = draw_index(8),
                     .process_memory_bytes = draw_index(4)};
    if (draw_index(3) == 0) demand.process_count = 2 + draw_index(10);
    if (draw_index(5) == 0) demand.machine_count = 2;
    if (!queue.can_fit(demand)) continue;
    const QueueEntry run{
        .demand = demand, .user = std::to_string(draw_index(3)), .priority = draw_index(4) == 0};
    const double work_s = are_endless ? kEndless : 1 + draw_index(60);
    queue.submit_runs(1 + draw_index(4), run, work_s);
    queue.advance_time(draw_index(4));
  }
  return queue;
}

RC_GTEST_PROP(QueuePolicyTest, EveryRunEndsOnNodesWithUnequalMemory, ()) {
  SimulatedQueue queue = create_queue_with_unequal_memory(false);
  queue.advance_time(2000);
  RC_ASSERT(queue.is_empty());
}

RC_GTEST_PROP(QueuePolicyTest, SuspensionsCeaseOnNodesWithUnequalMemory, ()) {
  SimulatedQueue queue = create_queue_with_unequal_memory(true);
  queue.advance_time();
  const int suspension_count = queue.get_suspension_count();
  queue.advance_time(10);
  RC_ASSERT(queue.get_suspension_count() == suspension_count);
}

RC_GTEST_PROP(QueuePolicyTest, ChangesOfTheMachineCountCease, ()) {
  SimulatedQueue queue(3);
  queue.chooses_machine_counts = true;
  const RunDemand heavy_demand{.useful_process_count = 1000, .event_rate = 3e9};
  queue.submit_runs(1, {.demand = draw_index(2) == 0 ? kManyProcessDemand : heavy_demand});
  queue.advance_time(draw_index(5));
  submit_random_runs(queue, true);
  queue.advance_time();
  const int suspension_count = queue.get_suspension_count();
  queue.advance_time(10);
  RC_ASSERT(queue.get_suspension_count() == suspension_count);
}

}  // namespace
}  // namespace orbitwarp
