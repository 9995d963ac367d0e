#pragma once

#include "base/stopwatch.h"
#include "parallel/worker/machine_job.h"

namespace orbitwarp {

/// Decides on the first machine where the segments of a job end. See docs/checkpoints.md.
class CheckpointSchedule {
 public:
  explicit CheckpointSchedule(const MachineJob& job);

  /// Whether a segment ends with `epoch`. Called once for each epoch, when it is planned.
  bool decide_boundary(Epoch epoch, bool is_requested);
  /// Whether `epoch`, which is being executed, should be cut now.
  bool is_cut_due(Epoch epoch) const;
  /// Called until the workers have started.
  void restart_interval() { time_since_checkpoint_.restart(); }
  /// Called when the workers have reached the end of a segment.
  void record_checkpoint(bool is_cut);
  /// Called whenever the workers are seen beyond the start of their stage.
  void record_progress();
  /// From a cut until that call.
  bool is_paused() const { return is_paused_; }

  // With a seed, these two replace is_cut_due.
  bool has_seed() const { return seed_.has_value(); }
  /// The cut of a stage that may last from `start_ns` to `end_ns`, or kInfiniteTime.
  TimeNs draw_cut_ns(TimeNs start_ns, TimeNs end_ns) const;
  /// Whether that cut gets a new placement.
  bool draw_new_placement(TimeNs cut_ns) const;

 private:
  double get_boundary_interval_s(Epoch epoch) const;
  double get_cut_interval_s() const;

  const MachineJob& job_;
  std::optional<std::uint64_t> seed_;
  bool has_checkpoint_ = false;
  bool is_paused_ = false;
  /// From the last cut until the workers advanced again.
  double pause_s_ = 0;
  /// Boundaries are decided about two epochs before they are reached.
  Stopwatch time_since_decision_;
  Stopwatch time_since_checkpoint_;
};

}  // namespace orbitwarp
