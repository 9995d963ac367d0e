#pragma once

#include "cluster/leader/node_directory.h"
#include "parallel/machine/machine_protocol.h"

namespace orbitwarp {

/// The failure that `error` means if it ends a step of the leader for a run.
MachineFailed classify_leader_exception(const std::exception& error);

/// The leader's end of one machine process on a node. Call copy_objects, prepare_process and
/// start_process in this order; the first two block, and throw if the node fails.
class RemoteMachine {
 public:
  /// Called on another thread: at once for each report other than a heartbeat, and also without
  /// reports, at least every kHeartbeatTimeout. A node that stays unreachable for
  /// kUnreachableTimeout is reported as MachineFailed.
  using ReportHandler = std::function<void(const std::vector<MachineReport>&)>;

  /// `generation` is MachineJob::generation, which must be unique on the node. The node stops the
  /// run's processes that have a lower generation counter.
  RemoteMachine(NodeDirectory& nodes, const std::string& node_name, std::string run_id,
                std::string generation);
  RemoteMachine(const RemoteMachine&) = delete;
  /// Stops the process without waiting for the node. Waits for a call of the ReportHandler in
  /// progress, so the caller must not hold a mutex that the handler takes.
  ~RemoteMachine();

  /// Makes the node hold the input bundle, checkpoints and statistics that the job needs.
  void copy_objects(const std::vector<LocatedObject>& objects);
  /// Returns the port on which the process will listen, if it `has_peers`. The node waits only
  /// seconds for start_process.
  std::uint16_t prepare_process(const ObjectInfo& input_bundle, bool has_peers,
                                bool is_standby = false);
  /// Returns at once. If an earlier leader has started the process, this adopts it, and the reports
  /// start with all but its committed segments.
  void start_process(const MachineJob& job, ReportHandler handle_reports);

  /// Leaves the process running when this object is destroyed, for another to adopt.
  void release_process() { is_released_ = true; }

  /// Whether the node has been unreachable for kUnreachableTimeout. Thread-safe.
  bool is_unreachable() const;

  /// Lets the process continue past its segments up to `end_ns`. Returns at once. Thread-safe.
  void acknowledge_commit(TimeNs end_ns);
  /// See Execution. Returns at once.
  void request_checkpoint();

 private:
  /// Shared with the polling thread, which may outlast this object.
  struct Supervisor;

  NodeDirectory& nodes_;
  const std::string node_name_;
  const std::string run_id_;
  const std::shared_ptr<Supervisor> supervisor_;
  bool is_released_ = false;
};

}  // namespace orbitwarp
