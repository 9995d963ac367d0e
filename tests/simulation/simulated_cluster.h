#pragma once

#include <deque>

#include "cluster/leader/election.h"
#include "simulation/fake_metadata.h"
#include "simulation/fake_node.h"

namespace orbitwarp {

/// The real election and leader on each of several fake nodes, with a network that can be cut. The
/// first three nodes, or the first of two, are the members of a FakeEtcd.
class SimulatedCluster {
 public:
  SimulatedCluster(std::uint64_t seed, std::size_t node_count);
  ~SimulatedCluster();

  std::size_t get_node_count() const { return machines_.size(); }
  FakeMachine& get_machine(std::size_t index) { return machines_[index]; }
  ClusterFile& get_file() { return file_; }
  FakeNode& get_node(std::size_t index);
  FakeEtcd& get_etcd() { return etcd_; }
  const RunRecord& get_record(const std::string& run_id) const {
    return checker_.get_record(run_id);
  }
  std::size_t count_processes() const;
  static std::size_t get_node_index(const std::string& name) { return std::stoul(name.substr(4)); }

  /// Its connections time out, as after a power loss.
  void crash_node(std::size_t index);
  void start_node(std::size_t index);
  /// Cuts or restores the links between the two sets. Cuts of one link nest. A message waits until
  /// its link is restored, as with TCP.
  void set_links_cut(const std::vector<std::size_t>& first, const std::vector<std::size_t>& second,
                     bool is_cut);
  void set_partitioned(const std::vector<std::size_t>& separated, bool is_cut);

  /// As a client: repeats the request on random nodes while they are unavailable.
  template <typename Request>
  typename Request::Response call_leader(const Request& request, ByteView attachment = {}) {
    return call_any_node(wrap_request(request, attachment));
  }
  /// Each epoch is one second, of simulated time and of the virtual clock. With
  /// `has_time_ranges`, each machine has one.
  std::string submit_run(const std::string& key, Epoch epoch_count, std::uint32_t machine_count = 1,
                         bool has_time_ranges = false, bool uses_mirrors = false);
  RunStatus get_status(const std::string& run_id) {
    return call_leader(RunStatusRequest{run_id}).at(0);
  }
  /// One request to the node `index`. Returns nothing if it is unavailable.
  std::optional<RunStatus> query_status(std::size_t index, const std::string& run_id);
  std::size_t find_leader() {
    return get_node_index(call_leader(ClusterStatusRequest()).at("leader"));
  }

 private:
  struct Daemon;
  class Transport;

  nlohmann::json call_any_node(const RequestEnvelope& request);
  bool is_connected(std::size_t first, std::size_t second) const;
  FakeNode* find_peer(std::size_t caller, std::size_t peer) const;
  bool reaches_quorum(std::size_t caller) const;

  const std::size_t member_count_;
  ClusterFile file_;
  StorageChecker checker_;
  FakeEtcd etcd_;
  std::deque<FakeMachine> machines_;
  std::multiset<std::pair<std::size_t, std::size_t>> cut_links_;
  /// By node index. A daemon that has crashed stays until the next one starts.
  std::vector<std::shared_ptr<Daemon>> daemons_;
  TaskGroup tasks_;
};

}  // namespace orbitwarp
