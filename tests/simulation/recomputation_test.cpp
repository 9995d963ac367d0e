// What a recomputation and a drain do to saved runs. All times are virtual.
#include "base/version.h"
#include "run/generation_monitor.h"
#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

class RecomputationTest : public EightNodeFixture {
 protected:
  /// Removes all copies of the run's traces, and has the leader notice it.
  void erase_traces(const std::string& id) {
    wait_for_replication(cluster_);
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
      std::map<std::string, Bytes>& objects = cluster_.get_machine(index).disk.objects[id];
      previous_objects_[index] = objects;
      std::erase_if(objects, [](const auto& object) { return object.first.ends_with(".trace"); });
    }
    restart_last_node();
  }

  void restore_traces(const std::string& id) {
    for (const auto& [index, objects] : previous_objects_)
      cluster_.get_machine(index).disk.objects[id] = objects;
    restart_last_node();
  }

  void restart_last_node() {
    cluster_.crash_node(7);
    cluster_.start_node(7);
  }

  void set_failing_method(const std::string& method) {
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.get_machine(index).failing_method = method;
  }

  void fail_recomputation(const std::string& id) {
    set_failing_method(PrepareMachineRequest::kMethod);
    erase_traces(id);
    wait_until("the run is lost", [&] { return cluster_.get_status(id).is_output_lost; });
    set_failing_method("");
  }

 private:
  std::map<std::size_t, std::map<std::string, Bytes>> previous_objects_;
};

TEST_F(RecomputationTest, FailureKeepsTheEndState) {
  for (const RunState state : {RunState::kFinished, RunState::kCancelled}) {
    const std::string id = start_run(state == RunState::kFinished ? 3 : kLongRunEpochs);
    if (state == RunState::kCancelled) cluster_.call_leader(CancelRunRequest{id});
    ASSERT_EQ(wait_for_end(cluster_, id).state, state);
    fail_recomputation(id);
    restore_traces(id);
    wait_until("the run is back", [&] { return !cluster_.get_status(id).is_output_lost; });
    EXPECT_EQ(cluster_.get_status(id).state, state);
    EXPECT_EQ(cluster_.get_status(id).reason, "");
  }
}

TEST_F(RecomputationTest, CrashedRecomputationIsRepeatedOnlyAfterAChangeOfTheNodes) {
  const std::string id = start_run(3);
  wait_for_end(cluster_, id);
  fail_recomputation(id);
  const std::uint32_t generation = cluster_.get_record(id).generation;
  sleep_for(60s);
  EXPECT_EQ(cluster_.get_record(id).generation, generation);
  restart_last_node();
  wait_until("the run is back",
             [&] { return cluster_.get_status(id).state == RunState::kFinished; });
  EXPECT_GE(count_output_copies(cluster_, id), 2U);
}

TEST_F(RecomputationTest, ErrorOfTheNodesIsNotPermanent) {
  const auto set_library_missing = [&](bool is_missing) {
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.get_machine(index).lacks_library = is_missing;
  };
  const std::string id = wait_for_end(cluster_, start_run(3)).id;
  set_library_missing(true);
  erase_traces(id);
  wait_until("the run is lost", [&] { return cluster_.get_status(id).is_output_lost; });
  set_library_missing(false);
  restart_last_node();
  wait_until("the run is back",
             [&] { return cluster_.get_status(id).state == RunState::kFinished; });
}

TEST_F(RecomputationTest, RunThatLosesItsInputsMeanwhileReturnsWithThem) {
  const std::string id = start_run(30);
  wait_for_end(cluster_, id);
  erase_traces(id);
  wait_until("the recomputation", [&] { return cluster_.get_record(id).needs_recomputation; });
  const ObjectInfo bundle = cluster_.get_record(id).input_bundle;
  Bytes content;
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
    if (auto copy = cluster_.get_machine(index).disk.objects[id].extract(bundle.name))
      content = copy.mapped();
  }
  restart_last_node();
  wait_until("the run is lost", [&] { return cluster_.get_status(id).is_output_lost; });
  cluster_.get_machine(0).disk.objects[id][bundle.name] = content;
  wait_until("the run is back",
             [&] { return cluster_.get_status(id).state == RunState::kFinished; });
}

TEST_F(RecomputationTest, DeletionOfUnfinishedRunsSparesAnEndedOne) {
  const std::string id = wait_for_end(cluster_, start_run(30)).id;
  erase_traces(id);
  wait_until("the recomputation", [&] { return !cluster_.get_status(id).has_ended(); });
  RunFilter filter{
      .states = {RunState::kQueued, RunState::kRunning, RunState::kHalted, RunState::kRecovering}};
  ASSERT_FALSE(cluster_.call_leader(CancelRunRequest{id, /*deletes_data=*/true, filter}));
  filter.states.push_back(RunState::kFinished);
  EXPECT_TRUE(cluster_.call_leader(CancelRunRequest{id, /*deletes_data=*/true, filter}));
}

TEST_F(RecomputationTest, CancellationDoesNotRestartIt) {
  for (const RunState state : {RunState::kFinished, RunState::kCancelled}) {
    const std::string id = start_run(state == RunState::kFinished ? 20 : kLongRunEpochs);
    sleep_for(25s);
    erase_traces(id);
    wait_until("the recomputation", [&] { return cluster_.get_record(id).needs_recomputation; });
    sleep_for(5s);
    const std::uint32_t restart_count = cluster_.get_status(id).restarts;
    ASSERT_EQ(restart_count, 1U);
    cluster_.call_leader(CancelRunRequest{id});
    EXPECT_EQ(wait_for_end(cluster_, id).state, state);
    EXPECT_EQ(cluster_.get_status(id).restarts, restart_count);
    EXPECT_GE(count_output_copies(cluster_, id), 2U);
  }
}

TEST_F(RecomputationTest, FatalErrorOfAWorkerIsPermanentOnlyWithAnEarlierModel) {
  const auto set_process_failure = [&](const std::optional<MachineFailed>& failure) {
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.get_machine(index).process_failure = failure;
  };
  for (const bool has_earlier_model : {false, true}) {
    const std::string id = wait_for_end(cluster_, start_run(3)).id;
    restart_nodes([&] {
      RunRecord record = cluster_.get_record(id);
      record.model_version = kModelVersion - has_earlier_model;
      ++record.sequence;
      for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
        cluster_.get_machine(index).disk.markers[id] = record;
    });
    set_process_failure(MachineFailed{MachineFailed::Kind::kFatal, "invalid port"});
    erase_traces(id);
    wait_until("the run is lost", [&] { return cluster_.get_status(id).is_output_lost; });
    set_process_failure({});
    restart_last_node();
    sleep_for(60s);
    const RunStatus status = cluster_.get_status(id);
    EXPECT_EQ(status.state, has_earlier_model ? RunState::kFailed : RunState::kFinished);
    EXPECT_EQ(status.reason.ends_with("invalid port"), has_earlier_model) << status.reason;
  }
}

TEST_F(RecomputationTest, OutputOfAnInterruptedAttemptIsRemoved) {
  const std::string id = wait_for_end(cluster_, start_run(60)).id;
  const auto list_trace_generations = [&] {
    std::set<std::uint32_t> generations;
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
      for (const auto& [name, content] : cluster_.get_machine(index).disk.objects[id]) {
        if (name.ends_with(".trace")) generations.insert(find_generation_counter(name).value());
      }
    }
    return generations;
  };
  erase_traces(id);
  wait_until("the first output", [&] { return !list_trace_generations().empty(); });
  restart_nodes([] {});
  sleep_for(30s);
  ASSERT_TRUE(cluster_.get_record(id).needs_recomputation);
  EXPECT_THAT(list_trace_generations(), testing::ElementsAre(cluster_.get_record(id).generation));
}

class ScrubTest : public EightNodeFixture {};

TEST_F(ScrubTest, ShortTermsReachTheOldestRun) {
  std::vector<std::string> ids(40);
  for (std::string& id : ids) id = start_run(1);
  archive_runs();
  restart_nodes([&] {
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.get_machine(index).scrubbed_run_ids.clear();
  });
  for (int term = 0; term < 20; ++term) {
    cluster_.find_leader();
    sleep_for(8s);
    restart_nodes([] {});
  }
  std::size_t holder_count = 0;
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
    FakeMachine& machine = cluster_.get_machine(index);
    if (machine.disk.objects[ids.front()].empty()) continue;
    ++holder_count;
    EXPECT_TRUE(machine.scrubbed_run_ids.contains(ids.front())) << index;
  }
  EXPECT_GE(holder_count, kCopyCount);
}

class DrainTest : public EightNodeFixture {};

TEST_F(DrainTest, OutputOfADrainingNodeHasTwoOtherCopies) {
  const std::string id = start_run(kLongRunEpochs);
  const std::size_t index = list_nodes_of(id).at(0);
  FakeMachine& machine = cluster_.get_machine(index);
  cluster_.call_leader(SetMembershipRequest{machine.name, Membership::kDraining});
  sleep_for(5s);
  for (int sample = 0; sample < 20; ++sample, sleep_for(700ms)) {
    const std::vector<LocatedObject> objects =
        cluster_.call_leader(LocateOutputRequest{id}).objects;
    wait_for_replication(cluster_);
    for (const LocatedObject& located : objects) {
      std::size_t copy_count = 0;
      for (std::size_t other = 0; other < cluster_.get_node_count(); ++other) {
        if (other != index)
          copy_count += cluster_.get_machine(other).disk.objects[id].count(located.object.name);
      }
      ASSERT_GE(copy_count, 2U) << located.object.name;
    }
  }
}

}  // namespace
}  // namespace orbitwarp
