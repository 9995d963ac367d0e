#include "run/time_ranges/commit_assembler.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace orbitwarp {
namespace {

using testing::ElementsAre;

/// Its operations end when the test runs them.
struct ManualHost final : RangeHost {
  void execute_job(MachineJob, const ReportHandler&, std::atomic<bool>&,
                   const std::stop_token&) override {}
  bool compare_checkpoints(Epoch, const HeldObject&, const HeldObject&) override { return true; }
  ObjectInfo merge_statistics(const std::string&, const StatisticsMerge& merge) override {
    return {merge.name};
  }
  std::string copy_objects(const std::string&, const std::vector<ObjectInfo>& objects,
                           const std::string&) override {
    for (const ObjectInfo& object : objects) EXPECT_TRUE(copied_names.insert(object.name).second);
    return "partner";
  }
  void start_task(std::function<void()> task) override { tasks.push_back(std::move(task)); }
  bool is_machine_up(const std::string&) const override { return true; }
  MachineFailed classify_failure(const std::exception&) const override { return {}; }

  std::deque<std::function<void()>> tasks;
  std::set<std::string> copied_names;
};

TEST(CommitAssembler, BoundsCopiesAndKeepsCommittingOnASlowNetwork) {
  constexpr Epoch kRangeEpochs = 300;
  const MachineJob job{.machines = {{"a"}, {"b"}},
                       .options = {.checkpoint_interval_s = 0},
                       .end_epoch = 2 * kRangeEpochs};
  auto owned_host = std::make_unique<ManualHost>();
  ManualHost& host = *owned_host;
  RangeTasks tasks(std::move(owned_host));
  RangeGraph graph(0);
  const std::array ranges = {graph.add_range(0, "a"), graph.add_range(kRangeEpochs, "b")};
  graph.add_join(RangeGraph::kRoot, {ranges[0], 0});
  CommitAssembler assembler(graph, tasks, job, {.statistics_shape = {.epoch_count = job.end_epoch}},
                            [](RangeId, const MachineFailed&) { ADD_FAILURE(); });

  // In each step, a range writes ten segments, and the network copies one object.
  Epoch committed_epoch = 0;
  for (std::size_t step = 0, commit_step = 0; committed_epoch < job.end_epoch; ++step) {
    for (unsigned count = 0; count < 10 && graph[ranges[0]].end_epoch < kRangeEpochs; ++count) {
      for (const RangeId range : ranges) {
        const Epoch epoch = graph[range].end_epoch;
        graph.add_segment(range, {.first_epoch = epoch,
                                  .end_epoch = epoch + 1,
                                  .trace = {std::to_string(epoch) + ".trace"},
                                  .statistics = {std::to_string(epoch) + ".statistics"}});
      }
    }
    if (graph[ranges[0]].end_epoch == kRangeEpochs)
      graph.add_join(ranges[0], {ranges[1], kRangeEpochs});
    for (; !host.tasks.empty() && host.copied_names.size() <= step; host.tasks.pop_front())
      host.tasks.front()();
    tasks.run_completions();
    for (const CompleteSegment& segment : assembler.take_commit()) {
      ASSERT_EQ(segment.get_end_epoch(), ++committed_epoch);
      ASSERT_TRUE(host.copied_names.contains(segment.shares.front().trace.name));
      commit_step = step;
    }
    assembler.prepare_output();
    // Three copies and two merges per holder.
    ASSERT_LE(host.tasks.size(), 10);
    ASSERT_LT(step - commit_step, 120);
  }
}

/// The front and a later range have both reached epoch 2. An epoch lasts 10 ns.
class CutCommitTest : public testing::Test {
 protected:
  CutCommitTest() {
    graph.add_join(RangeGraph::kRoot, {front, 0});
    add_segments(front, {10, 20});
    add_segments(later, {20});
  }

  void add_segments(RangeId range, const std::vector<TimeNs>& ends_ns) {
    for (const TimeNs end_ns : ends_ns) {
      const std::string name = fmt::format("{}{}", graph[range].node_name, end_ns);
      graph.add_segment(range, {.end_epoch = static_cast<Epoch>(end_ns / 10),
                                .end_ns = end_ns,
                                .ends_within_epoch = end_ns % 10 != 0,
                                .trace = {name},
                                .statistics = {name + ".statistics"}});
    }
  }

  /// Returns the traces of all commits that are possible.
  std::vector<std::string> commit_traces() {
    std::vector<std::string> names;
    for (int step = 0; step < 10; ++step) {
      for (const CompleteSegment& segment : assembler.take_commit())
        names.push_back(segment.shares.front().trace.name);
      for (; !host->tasks.empty(); host->tasks.pop_front()) host->tasks.front()();
      tasks.run_completions();
    }
    return names;
  }

  const MachineJob job{
      .machines = {{"a"}, {"b"}}, .options = {.checkpoint_interval_s = 0}, .end_epoch = 100};
  ManualHost* const host = new ManualHost;
  RangeTasks tasks{std::unique_ptr<RangeHost>(host)};
  RangeGraph graph{0};
  const RangeId front = graph.add_range(0, "a");
  const RangeId later = graph.add_range(1, "b");
  CommitAssembler assembler{graph,
                            tasks,
                            job,
                            {.statistics_shape = {.epoch_count = job.end_epoch}},
                            [](RangeId, const MachineFailed&) { ADD_FAILURE(); }};
};

TEST_F(CutCommitTest, FrontJoinsOnlyAfterItsCommittedCut) {
  add_segments(front, {23});
  add_segments(later, {27, 30, 34, 40});
  EXPECT_THAT(commit_traces(), ElementsAre("a10", "a20", "a23"));
  graph.add_join(front, {later, 2});
  EXPECT_THAT(commit_traces(), ElementsAre());
  add_segments(front, {25, 30});
  graph.add_join(front, {later, 3});
  EXPECT_THAT(commit_traces(), ElementsAre("a25", "a30", "b34", "b40"));
}

TEST_F(CutCommitTest, JoinDiscardsAnUncommittedCut) {
  add_segments(front, {23});
  add_segments(later, {27});
  graph.add_join(front, {later, 2});
  EXPECT_THAT(commit_traces(), ElementsAre("a10", "a20", "b27"));
}

TEST_F(CutCommitTest, CutOfAFrontThatIsBehindTheCommittedStateIsIgnored) {
  add_segments(front, {30});
  EXPECT_THAT(commit_traces(), ElementsAre("a10", "a20", "a30"));
  graph.add_join(front, {later, 2});
  add_segments(later, {27});
  EXPECT_THAT(commit_traces(), ElementsAre());
  add_segments(later, {30, 32});
  EXPECT_THAT(commit_traces(), ElementsAre("b32"));
}

}  // namespace
}  // namespace orbitwarp
