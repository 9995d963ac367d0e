#pragma once

#include <mutex>

#include "run/execution.h"
#include "run/profile/run_profile.h"

namespace orbitwarp {

/// Builds the RunProfile of a run, over all generations that this process coordinates. The run
/// starts when this object is constructed. Thread-safe.
class RunProfiler {
 public:
  /// `stored` is the profile of the last commit. It matters only if another process made that
  /// commit. If its last generation is that of `job`, that generation continues.
  void start_generation(const MachineJob& job, const std::optional<RunProfile>& stored);
  void record_progress(const Execution& execution);
  /// `save_times` has the time at which each machine's objects were saved.
  void record_commit(std::span<const CompleteSegment> segments,
                     const std::map<std::string, SteadyClock::time_point>& save_times);
  void end_generation(const std::optional<MachineFailed>& failure);

  /// Absent before the first generation.
  std::optional<RunProfile> get_profile() const;

 private:
  /// `clock_s` is a result of convert_to_clock_s.
  double get_run_time_s(double clock_s) const { return clock_s - origin_clock_s_; }
  double get_elapsed_s() const { return get_run_time_s(convert_to_clock_s(SteadyClock::now())); }
  void archive_generation();
  void align_adopted_clock(const std::vector<MachineMeasurement>& machines);
  void record_segment(const CompleteSegment& segment, const PhaseTimes& commit);

  mutable std::mutex mutex_;
  double origin_clock_s_ = convert_to_clock_s(SteadyClock::now());
  RunProfile profile_;
  /// The time between the stored profile and the adoption of its generation is not yet known.
  bool needs_alignment_ = false;
  /// The machine that has been silent the longest, if any.
  std::string silent_machine_;
};

}  // namespace orbitwarp
