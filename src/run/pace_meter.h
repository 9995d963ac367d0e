#pragma once

#include "run/complete_segment.h"

namespace orbitwarp {

/// A job with mirrors plans its checkpoints from predicted wall times. This class compares them
/// with the measured ones. See docs/checkpoints.md.
class PaceMeter {
 public:
  explicit PaceMeter(const MachineJob& job);

  /// Call once for each segment, in order.
  void record_segment(const CompleteSegment& segment);

  /// MachineJob::pace_factor for the next generation.
  double get_pace_factor() const { return pace_factor_; }
  /// Whether the job's checkpoints will be too far apart, so that it should end at the next commit.
  bool needs_new_generation() const { return needs_new_generation_; }

 private:
  struct Sample {
    /// The measured wall time over the predicted one.
    double ratio = 0;
    /// Whether the segment, or a regular one at that ratio, exceeds the bound on lost work.
    bool is_too_slow = false;
  };

  const double job_pace_factor_;
  /// The wall time that the job intends between two cuts.
  const double cut_interval_s_;
  const TimeNs stop_ns_;
  TimeNs end_ns_;
  std::optional<Sample> last_sample_;
  double pace_factor_ = job_pace_factor_;
  bool needs_new_generation_ = false;
};

}  // namespace orbitwarp
