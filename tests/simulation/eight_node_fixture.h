#pragma once

#include "simulation/simulation_checks.h"

namespace orbitwarp {

inline constexpr Epoch kLongRunEpochs = 1000;
/// The time between the commits of a healthy run.
inline constexpr Milliseconds kCommitInterval = 1s;

class EightNodeFixture : public testing::Test {
 protected:
  /// One run per node. Returns their ids by node index.
  std::map<std::size_t, std::string> fill_nodes() {
    std::map<std::size_t, std::string> ids;
    for (std::size_t count = 0; count < cluster_.get_node_count(); ++count) {
      const std::string id = start_run(kLongRunEpochs);
      ids[list_nodes_of(id).at(0)] = id;
    }
    EXPECT_EQ(ids.size(), cluster_.get_node_count());
    return ids;
  }

  std::string start_run(Epoch epoch_count, std::uint32_t machine_count = 1) {
    std::string id = cluster_.submit_run(std::to_string(run_count_++), epoch_count, machine_count);
    wait_until("a commit", [&] { return cluster_.get_status(id).committed_ns > 0; });
    started_ids_.push_back(id);
    return id;
  }

  std::vector<std::size_t> list_nodes_of(const std::string& id) {
    std::vector<std::size_t> indices;
    for (const ProcessLocation& worker : cluster_.get_status(id).workers)
      indices.push_back(SimulatedCluster::get_node_index(worker.node));
    return indices;
  }

  /// The longest time without a commit during the next 20 s, by run id.
  std::map<std::string, Milliseconds> measure_stalls() {
    std::map<std::pair<std::string, Epoch>, Milliseconds> epoch_durations;
    std::map<std::string, Milliseconds> stalls;
    for (int step = 0; step < 200; ++step, sleep_for(100ms)) {
      for (const std::string& id : started_ids_) {
        const Epoch epoch = cluster_.get_record(id).committed_epoch;
        stalls[id] = std::max(stalls[id], epoch_durations[{id, epoch}] += 100ms);
      }
    }
    return stalls;
  }

  /// Node 2 is the only etcd member whose partner is none.
  void elect_node_2() {
    for (std::size_t leader = 0; (leader = cluster_.find_leader()) != 2; sleep_for(8s))
      cluster_.get_machine(leader).threads.resume_time = SteadyClock::now() + 6s;
  }

  void archive_runs() {
    wait_until("etcd holds no run", [&] {
      const auto& entries = cluster_.get_etcd().entries;
      return entries.lower_bound(kRunKeyPrefix) == entries.end();
    });
  }

  void restart_nodes(const std::function<void()>& change) {
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.crash_node(index);
    change();
    for (std::size_t index = 0; index < cluster_.get_node_count(); ++index)
      cluster_.start_node(index);
  }

  SimulatedCluster cluster_{1, 8};

 private:
  int run_count_ = 0;
  std::vector<std::string> started_ids_;
};

}  // namespace orbitwarp
