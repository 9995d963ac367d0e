// The loss of several disks of eight nodes. All times are virtual.
#include "simulation/eight_node_fixture.h"

namespace orbitwarp {
namespace {

using testing::HasSubstr;

class DataLossTest : public EightNodeFixture {
 protected:
  /// Returns the previous disks.
  std::vector<FakeDisk> erase_objects(const std::string& run_id, const std::string& suffix = "") {
    std::vector<FakeDisk> disks;
    restart_nodes([&] {
      for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
        FakeDisk& disk = cluster_.get_machine(index).disk;
        disks.push_back(disk);
        std::erase_if(disk.objects[run_id],
                      [&](const auto& object) { return object.first.ends_with(suffix); });
      }
    });
    return disks;
  }

  void erase_disk(std::size_t index) {
    cluster_.crash_node(index);
    cluster_.get_machine(index).disk = {};
    cluster_.start_node(index);
  }

  /// Their output then takes minutes to copy. Returns their ids.
  std::vector<std::string> archive_large_runs() {
    std::vector<std::string> ids(16);
    for (std::string& id : ids) id = start_run(50);
    archive_runs();
    wait_for_replication(cluster_);
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.get_machine(index).write_duration = 250ms;
    return ids;
  }
};

TEST_F(DataLossTest, RunWithoutOutputAndInputsIsReportedAsLostUntilItsDisksReturn) {
  const std::string archived_id = start_run(2);
  archive_runs();
  for (const std::string& id : {start_run(60), archived_id}) {
    const std::vector<FakeDisk> disks = erase_objects(id);
    cluster_.find_leader();
    sleep_for(5s);
    const RunStatus status = cluster_.get_status(id);
    ASSERT_EQ(status.state, RunState::kFailed);
    EXPECT_THAT(status.reason, HasSubstr("saved data is lost"));
    EXPECT_THAT([&] { cluster_.call_leader(LocateOutputRequest{id}); },
                testing::ThrowsMessage<Error>(HasSubstr("saved data is lost")));
    archive_runs();
    EXPECT_THAT(cluster_.call_leader(RunStatusRequest{.filter = {.states = {RunState::kFailed}}}),
                testing::ElementsAre(testing::Field(&RunStatus::id, id)));
    wait_for_replication(cluster_);

    restart_nodes([&] {
      for (std::size_t index = 0; index < disks.size(); ++index)
        cluster_.get_machine(index).disk.objects = disks[index].objects;
    });
    wait_until("the run is back",
               [&] { return cluster_.get_status(id).state == RunState::kFinished; });
    EXPECT_GE(count_output_copies(cluster_, id), 2U);
  }
}

TEST_F(DataLossTest, RunIsNotLostWhileANodeIsDown) {
  const std::string id = start_run(2);
  wait_for_end(cluster_, id);
  erase_objects(id);
  cluster_.crash_node(7);
  sleep_for(60s);
  EXPECT_EQ(cluster_.get_status(id).state, RunState::kFinished);
}

TEST_F(DataLossTest, InputsSurviveTheLossOfOneDiskAfterAnother) {
  const std::vector<std::string> ids = archive_large_runs();
  for (std::size_t index = 0; index < cluster_.get_node_count(); ++index) {
    erase_disk(index);
    sleep_for(6s);
  }
  for (const std::string& id : ids) {
    std::size_t copy_count = 0;
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      copy_count += cluster_.get_machine(index).disk.objects[id].count("input.bundle");
    EXPECT_GE(copy_count, 5U) << id;
  }
}

TEST_F(DataLossTest, UnderReplicatedObjectsAreCountedBeforeTheyAreRepaired) {
  archive_large_runs();
  std::size_t trace_count = 0;
  for (const auto& [id, objects] : cluster_.get_machine(5).disk.objects) {
    for (const auto& [name, content] : objects) trace_count += name.ends_with(".trace");
  }
  erase_disk(5);
  const auto get_status = [&] { return cluster_.call_leader(ClusterStatusRequest()); };
  wait_until("the leader notices", [&] { return get_status().at("under_replicated_objects") > 0; });
  sleep_for(2s);
  // Two threads copy four objects per second each.
  EXPECT_NEAR(get_status().at("under_replicated_objects"), trace_count, 20);
  EXPECT_EQ(get_status().at("is_checking_copies"), false);
}

TEST_F(DataLossTest, ErasedDiskIsReportedBeforeTheNextPoll) {
  archive_large_runs();
  erase_disk(5);
  EXPECT_GT(cluster_.call_leader(ClusterStatusRequest()).at("under_replicated_objects"), 0);
}

TEST_F(DataLossTest, EndedRunIsNeverQueuedDuringItsRecomputation) {
  const std::string id = start_run(3);
  wait_for_end(cluster_, id);
  sleep_for(1s);
  // Only a run that had been suspended looked like one that had never failed.
  RunRecord record = cluster_.get_record(id);
  record.suspensions = 1;
  cluster_.get_etcd().entries.at(kRunKeyPrefix + id).value = encode_json(record);
  erase_objects(id, ".trace");
  std::set<RunState> states;
  for (const auto start_time = SteadyClock::now(); !has_elapsed(start_time, 30s);)
    states.insert(cluster_.get_status(id).state);
  EXPECT_THAT(states, testing::ElementsAre(RunState::kRecovering, RunState::kFinished));
}

}  // namespace
}  // namespace orbitwarp
