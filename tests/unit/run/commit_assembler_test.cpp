#include "run/time_ranges/commit_assembler.h"

#include <gtest/gtest.h>

namespace orbitwarp {
namespace {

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

}  // namespace
}  // namespace orbitwarp
