// Tells lasting slowness from passing noise. See journal/machine-replacement.md.
#pragma once

#include <deque>

#include "cluster/leader/node_directory.h"
#include "cluster/scheduler/admission.h"
#include "run/profile/machine_recorder.h"

namespace orbitwarp {

/// What a run can expect of one of its machines.
struct MachineForecast {
  NodeCondition condition;
  /// The share of the wall time in which its busiest worker works.
  double work_share = 0;
  /// For how long it has been slower than the others, and how long that must last to count.
  double slow_duration_s = 0;
  double required_duration_s = 0;
  /// True if it has been very slow in the last seconds.
  bool is_severe = false;
  /// True if `slow_duration_s` is the sum of several phases.
  bool is_recurring = false;

  bool is_slow() const { return slow_duration_s > 0 && slow_duration_s >= required_duration_s; }
};

struct RunForecast {
  /// By node name.
  std::map<std::string, MachineForecast> machines;
  /// A spare would do no better than this. The run's own threads preempt its workers there too.
  MachineForecast typical_machine;
};

/// The conditions of a run's machines in the last minutes, in samples of a few seconds.
class MachineHistory {
 public:
  /// `machines` are those of the current generation. `capacities` add their round trips.
  void record_usage(const std::vector<MachineMeasurement>& machines,
                    const NodeResources& capacities, const NodeNames& colocated_names);
  void start_generation();

  /// The wall time that the samples of the current generation cover.
  double get_generation_s() const { return generation_s_; }
  /// Packet events per wall second, in the samples of the last `duration_s`.
  double compute_event_rate(double duration_s) const;

  /// For the machines of the last sample. One is slow if it has been so for `hold_s`, or for
  /// `severe_hold_s` if it is very slow, and for twice as long as any equally slow phase that has
  /// ended by itself.
  /// One that has had several slow phases lately is slow once they add up to `hold_s` more than
  /// twice those of the median machine.
  RunForecast forecast_machines(double hold_s, double severe_hold_s) const;

 private:
  struct Sample {
    double duration_s = 0;
    std::uint64_t packet_events = 0;
    std::map<std::string, MachineForecast> machines;
  };
  struct SlowPhases {
    double current_s = 0;
    double longest_ended_s = 0;
    // Within the recurrence window.
    double recent_s = 0;
    int recent_count = 0;
  };

  MachineForecast average_samples(const std::string& name, double duration_s) const;
  SlowPhases measure_slow_phases(const std::string& name, double min_delay) const;

  /// The newest is first.
  std::deque<Sample> samples_;
  /// By node name: at the end of the newest sample of this generation.
  std::map<std::string, MachineUsage> usages_;
  double generation_s_ = 0;
};

}  // namespace orbitwarp
