#pragma once

#include "run/execution.h"
#include "run/generation_monitor.h"
#include "run/machine_handle.h"

namespace orbitwarp {

/// A generation of one machine process on this machine.
class LocalGeneration final : public Execution {
 public:
  explicit LocalGeneration(const MachineJob& job)
      : machine_(job),
        monitor_(job.machines, {job.first_epoch, job.start_ns}),
        end_ns_(job.stop_ns) {}

  std::vector<CompleteSegment> take_segments(Milliseconds timeout) override {
    monitor_.record_reports(0, machine_.read_reports(timeout));
    return monitor_.take_segments(0ms);
  }
  void acknowledge_commit(TimeNs end_ns) override {
    machine_.acknowledge_segment(end_ns);
    if (end_ns == end_ns_) machine_.request_exit();
  }
  std::optional<MachineFailed> get_failure() const override { return monitor_.get_failure(); }
  void update_status(RunStatus& status) const override { monitor_.update_status(status); }
  std::vector<MachineMeasurement> list_measurements() const override {
    return monitor_.list_measurements();
  }

 private:
  MachineHandle machine_;
  GenerationMonitor monitor_;
  const TimeNs end_ns_;
};

}  // namespace orbitwarp
