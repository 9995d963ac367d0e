#pragma once

#include <deque>

#include "parallel/machine/machine_protocol.h"
#include "run/timing.h"

namespace orbitwarp {

/// What the coordinating process knows of one machine of the current generation. The times are on
/// its own clock: see convert_to_clock_s.
struct MachineMeasurement {
  std::string name;
  /// Since the start of the generation.
  MachineUsage usage;
  /// In the last kRecentUsageWindowS.
  MachineUsage recent_usage;
  std::optional<double> loaded_s;
  std::optional<double> planned_s;
  /// From the start of its process until its first events. 0 until then, or if it was adopted
  /// later.
  double startup_s = 0;
  /// Since its last report.
  double silence_s = 0;
  /// As in its last Heartbeat.
  bool is_standing_by = false;
  /// The node that executes the same partition. Empty if there is none, or it was dropped.
  std::string other_copy{};
};

/// A copy of a mirrored machine without which its generation has continued.
struct DroppedCopy {
  std::string machine;
  std::string reason;
  /// As in a MachineMeasurement, or in a RunProfile from the start of the run.
  double time_s = 0;
};

inline constexpr double kRecentUsageWindowS = 10;

/// Keeps the measurements of one machine process, and converts its times to the local clock.
///
/// The offset between the clocks is the least that any recent report showed, so it is wrong by the
/// least delay of a report.
class MachineRecorder {
 public:
  void record_heartbeat(const Heartbeat& heartbeat);
  /// Also converts the times of `segment`.
  void record_segment(SegmentWritten& segment);

  MachineMeasurement get_measurement(const std::string& name) const;

 private:
  void record_clock(double machine_clock_s);
  void record_usage(const MachineUsage& usage);

  /// The local clock less that of the machine.
  std::optional<double> clock_offset_s_;
  SteadyClock::time_point report_time_ = SteadyClock::now();
  std::optional<double> loaded_s_;
  std::optional<double> planned_s_;
  double startup_s_ = 0;
  bool is_standing_by_ = false;
  MachineUsage usage_;
  /// At the end of the previous segment, or of the start-up.
  MachineUsage segment_usage_;
  /// Values of `usage_`, at least a second apart. The first begins the recent window.
  std::deque<MachineUsage> earlier_usages_{1};
};

}  // namespace orbitwarp
