#pragma once

#include "base/stopwatch.h"
#include "parallel/worker/machine_job.h"

namespace orbitwarp {

/// The least wall time from a checkpoint to a regular cut.
inline constexpr double kMinCutIntervalS = 10;
/// With the pause and the commit, a crash then loses less than 30 s.
inline constexpr double kMaxCutIntervalS = 24;
/// A cut also waits this many times the interval of boundaries, so that short epochs need none.
inline constexpr double kBoundaryMargin = 1.25;
/// The pace covers neither planning nor the calls of schemes, which limit a run with few events.
inline constexpr double kMinPredictedEpochS = 0.125;

inline double get_min_cut_interval_s(const ExecutionOptions& options) {
  return std::max(kMinCutIntervalS, kBoundaryMargin * options.checkpoint_interval_s);
}

/// Decides on the first machine where the segments of a job end. See docs/checkpoints.md.
///
/// With mirrors, both copies of that machine must decide alike. So the schedule then ignores
/// requests, and takes its wall times from a predicted *pace*, in wall seconds per simulated
/// second, times MachineJob::pace_factor.
class CheckpointSchedule {
 public:
  explicit CheckpointSchedule(const MachineJob& job);

  /// Whether a segment ends with `epoch`. Called once for each epoch, when it is planned.
  /// `predicted_s` is the epoch's wall time at the pace.
  bool decide_boundary(Epoch epoch, bool is_requested, double predicted_s);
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

  /// True with a seed or with mirrors. plan_cut_ns then replaces is_cut_due.
  bool plans_cuts() const { return seed_ || job_.has_mirrors(); }
  /// The cut of a stage of `epoch` that may last from `start_ns` to `end_ns`, or kInfiniteTime.
  TimeNs plan_cut_ns(Epoch epoch, TimeNs start_ns, TimeNs end_ns, double pace);
  /// Whether a planned cut gets a new placement.
  bool decide_new_placement(TimeNs cut_ns, bool is_placement_outdated) const;

 private:
  double get_boundary_interval_s(Epoch epoch) const;
  double get_cut_interval_s() const;
  TimeNs draw_cut_ns(TimeNs start_ns, TimeNs end_ns) const;

  const MachineJob& job_;
  std::optional<std::uint64_t> seed_;
  bool has_checkpoint_ = false;
  bool is_paused_ = false;
  /// From the last cut until the workers advanced again.
  double pause_s_ = 0;
  /// Boundaries are decided about two epochs before they are reached.
  Stopwatch time_since_decision_;
  Stopwatch time_since_checkpoint_;
  /// Replaces `time_since_decision_` with mirrors.
  double predicted_since_decision_s_ = 0;
  /// Once the job's first stage is planned: its cut, or its start if it has none.
  std::optional<TimeNs> first_cut_ns_;
};

}  // namespace orbitwarp
