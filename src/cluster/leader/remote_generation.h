#pragma once

#include "cluster/leader/node_directory.h"
#include "run/generation_monitor.h"

namespace orbitwarp {

/// The machine processes of one generation. They are stopped when this object is destroyed.
class RemoteGeneration {
 public:
  /// `endpoints` is parallel to `job.machines`, whose ports the nodes choose.
  RemoteGeneration(NodeDirectory& nodes, std::string run_id, MachineJob job,
                   std::vector<Endpoint> endpoints);

  /// Copies `objects`, which include `input_bundle`, to every node, and starts the processes.
  void start_machines(const ObjectInfo& input_bundle, const std::vector<LocatedObject>& objects);

  const MachineJob& get_job() const { return job_; }
  const Endpoint& get_endpoint(std::size_t machine_index) const {
    return endpoints_[machine_index];
  }
  GenerationMonitor& get_monitor() { return *monitor_; }
  void acknowledge_commit(Epoch end_epoch) { committed_epoch_ = end_epoch; }

  /// Like destruction, but without waiting for the nodes.
  void stop_machines();

 private:
  void supervise_machine(const std::stop_token& stop_token, std::uint32_t machine_index);

  NodeDirectory& nodes_;
  const std::string run_id_;
  MachineJob job_;
  const std::vector<Endpoint> endpoints_;
  std::optional<GenerationMonitor> monitor_;
  std::atomic<Epoch> committed_epoch_ = 0;
  std::vector<std::jthread> supervisors_;
};

}  // namespace orbitwarp
