#pragma once

#include <deque>

#include "cluster/leader/execution/remote_machine.h"
#include "cluster/leader/link_monitor.h"
#include "run/execution.h"
#include "run/generation_monitor.h"

namespace orbitwarp {

/// A generation whose machines all execute the same epochs together, each with one or two copies.
class RemoteGeneration final : public Execution {
 public:
  RemoteGeneration(NodeDirectory& nodes, LinkMonitor& links, const std::string& run_id,
                   MachineJob job);

  /// Copies `objects` to every node. An adopted generation omits this.
  void copy_objects(const std::vector<LocatedObject>& objects);
  /// Lets the nodes, which hold `input_bundle`, choose the ports of the job. An adopted generation
  /// omits this, and so does one that continues a standby.
  void prepare_machines(const ObjectInfo& input_bundle);
  /// The segments start at `committed`.
  void start_machines(CommitPosition committed);
  /// See RemoteMachine::release_process.
  void release_machines();
  /// With its ports, after prepare_machines.
  const MachineJob& get_job() const { return job_; }

  std::vector<CompleteSegment> take_segments(Milliseconds timeout) override;
  void replace_lost_shares(std::span<CompleteSegment> segments) override {
    monitor_->replace_lost_shares(segments);
  }
  void acknowledge_commit(TimeNs end_ns) override;
  void request_checkpoint() override;
  std::optional<MachineFailed> get_failure() const override;
  void update_status(RunStatus& status) const override { monitor_->update_status(status); }
  std::vector<MachineMeasurement> list_measurements() const override {
    return monitor_->list_measurements();
  }
  bool uses_machine(const std::string& node_name) const override;
  void release_copy(const std::string& node_name, const std::string& reason) override;
  std::vector<DroppedCopy> list_dropped_copies() const override {
    return monitor_->list_dropped_copies();
  }

 private:
  struct Copy {
    CopyId id;
    std::string node_name;
    /// Empty once it is dropped.
    std::optional<RemoteMachine> process;
    TimeNs acknowledged_ns = 0;
  };

  /// Stops the dropped copies, and passes the commits on to the others.
  void update_copies();
  /// Absent unless the directory has found the node down for kUnreachableTimeout.
  std::optional<std::string> describe_node_loss(const Copy& copy) const;
  /// Those without which the generation cannot continue.
  std::vector<const Copy*> list_only_copies() const;
  void suspect_links(const Copy& copy, const MachineReport& report);
  /// Moves the sources that `node_name` cannot reach to the end.
  std::vector<LocatedObject> order_sources(const std::string& node_name,
                                           std::vector<LocatedObject> objects) const;

  NodeDirectory& nodes_;
  LinkMonitor& links_;
  MachineJob job_;
  std::optional<GenerationMonitor> monitor_;
  /// Guards Copy::process and Copy::acknowledged_ns after start_machines.
  mutable std::mutex mutex_;
  /// In the order of list_copies.
  std::deque<Copy> copies_;
};

}  // namespace orbitwarp
