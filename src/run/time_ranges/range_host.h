#pragma once

#include <atomic>
#include <functional>
#include <stop_token>

#include "parallel/machine/machine_protocol.h"
#include "results/statistics/statistics_shape.h"
#include "run/complete_segment.h"

namespace orbitwarp {

/// The machines that execute time ranges and hold their objects: this one, or nodes of a cluster.
/// Thread-safe. The operations may block, and throw if a machine fails.
class RangeHost {
 public:
  using ReportHandler = std::function<void(const std::vector<MachineReport>&)>;

  virtual ~RangeHost() = default;

  /// Runs `job` on its only machine until a stop is requested. Calls `handle_reports` as
  /// GenerationMonitor::record_reports requires. Clears `needs_checkpoint` whenever it is set, and
  /// asks the process for a checkpoint.
  virtual void execute_job(MachineJob job, const ReportHandler& handle_reports,
                           std::atomic<bool>& needs_checkpoint,
                           const std::stop_token& stop_token) = 0;

  /// have_equal_states for two checkpoints from which `epoch` starts.
  virtual bool compare_checkpoints(Epoch epoch, const HeldObject& first,
                                   const HeldObject& second) = 0;

  /// merge_statistics_objects on the node that holds the objects.
  virtual ObjectInfo merge_statistics(const std::string& node_name,
                                      const StatisticsMerge& merge) = 0;

  /// Gives the objects their second copy ahead of the commit, and returns the node that has it.
  /// `target_name`, unless empty, is tried first.
  virtual std::string copy_objects(const std::string& node_name,
                                   const std::vector<ObjectInfo>& objects,
                                   const std::string& target_name) = 0;

  // These do not block.
  /// Runs `task` on a thread that may outlast the RangeExecution.
  virtual void start_task(std::function<void()> task) = 0;
  virtual bool is_machine_up(const std::string& node_name) const = 0;
  /// The meaning of an exception of an operation.
  virtual MachineFailed classify_failure(const std::exception& error) const = 0;
};

}  // namespace orbitwarp
