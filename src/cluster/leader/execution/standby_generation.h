#pragma once

#include "cluster/leader/execution/remote_generation.h"
#include "cluster/leader/leader_context.h"
#include "cluster/scheduler/admission.h"

namespace orbitwarp {

/// Prepares the next generation of a run while the current one executes. Its processes write
/// nothing, and the run's record does not name them, so it can be destroyed at any time. That stops
/// them, and may wait for a node. Thread-safe.
class StandbyGeneration {
 public:
  /// `on_change` is called on another thread when it has become ready or has failed.
  StandbyGeneration(const LeaderContext& leader, std::string run_id, NodeResources layout,
                    std::function<void()> on_change);

  /// All its machines have planned and placed the epoch of the commit from which it started.
  bool is_ready() const;
  std::optional<MachineFailed> get_failure() const;

  /// Waits until it is ready. False after a failure or a stop request.
  bool wait_until_ready(const std::stop_token& stop_token) const;
  /// Gives `job` the name and the ports of the ready processes, if they can execute it.
  bool try_assign_job(MachineJob& job) const;
  /// Leaves the processes to the RemoteGeneration of that job.
  void release_machines() { generation_->release_machines(); }

 private:
  /// Returns the object from which the machines restore the planner.
  ObjectInfo start_machines();
  void supervise_machines(const std::stop_token& stop_token);

  const LeaderContext& leader_;
  const std::string run_id_;
  const NodeResources layout_;
  const std::function<void()> on_change_;
  /// Only `thread_` uses it until `is_ready_`.
  std::optional<RemoteGeneration> generation_;

  mutable std::mutex mutex_;
  bool is_ready_ = false;
  std::optional<MachineFailed> failure_;
  Thread thread_;
};

}  // namespace orbitwarp
