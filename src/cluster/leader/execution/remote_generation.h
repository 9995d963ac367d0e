#pragma once

#include <deque>

#include "cluster/leader/execution/remote_machine.h"
#include "cluster/leader/link_monitor.h"
#include "run/execution.h"
#include "run/generation_monitor.h"

namespace orbitwarp {

/// A generation whose machines all execute the same epochs together.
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

  std::vector<CompleteSegment> take_segments(Milliseconds timeout) override {
    return monitor_->take_segments(timeout);
  }
  void acknowledge_commit(TimeNs end_ns) override;
  void request_checkpoint() override { machines_.front().request_checkpoint(); }
  std::optional<MachineFailed> get_failure() const override;
  void update_status(RunStatus& status) const override { monitor_->update_status(status); }
  std::vector<MachineMeasurement> list_measurements() const override {
    return monitor_->list_measurements();
  }

 private:
  void suspect_links(std::uint32_t machine_index, const MachineReport& report);
  /// Moves the sources that `node_name` cannot reach to the end.
  std::vector<LocatedObject> order_sources(const std::string& node_name,
                                           std::vector<LocatedObject> objects) const;

  NodeDirectory& nodes_;
  LinkMonitor& links_;
  MachineJob job_;
  std::optional<GenerationMonitor> monitor_;
  /// By machine index.
  std::deque<RemoteMachine> machines_;
};

}  // namespace orbitwarp
