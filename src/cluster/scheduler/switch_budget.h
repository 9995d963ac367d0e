#pragma once

namespace orbitwarp {

/// Decides whether a run can afford a switch, and learns from the results of its earlier ones.
class SwitchBudget {
 public:
  /// For how long a machine must have been slow.
  double get_hold_s() const;
  /// The same for a very slow one. Only failed switches away from such machines prolong it.
  double get_severe_hold_s() const;
  /// The wall time that a switch takes from the run.
  double get_cost_s() const { return cost_s_; }
  /// What switches have cost, and not saved again.
  double get_wasted_s() const { return wasted_s_; }

  /// `age_s` is the wall time for which the run has executed.
  bool is_affordable(double speedup, double age_s, double remaining_s) const;

  /// Whether a measured speedup exceeds the noise of the rates.
  static bool is_proven(double speedup);

  /// Whether a run may switch although that has no predicted gain.
  bool is_negligible(double remaining_s) const;

  /// `startup_s` is that of a generation that had no standby.
  void record_startup(double startup_s);
  /// `pause_s` lasted from the request for the checkpoint until the first events after it.
  void record_switch(double preparation_s, double pause_s);
  /// `preparation_s` is that of a standby that did not take over.
  void record_abandonment(double preparation_s);
  /// The speedup that the last switch has proved to have, `duration_s` after it. `was_severe` is
  /// true if it removed a very slow machine.
  void record_result(double speedup, double duration_s, bool was_severe);
  /// The last switch has slowed the run, and another reverses it.
  void record_undo();
  /// Lets the run forget its failed switches, one after another.
  void advance_time(double age_s);

 private:
  double cost_s_ = 0;
  double wasted_s_ = 0;
  /// The hold time doubles with each.
  int failure_count_ = 0;
  int severe_failure_count_ = 0;
  double age_s_ = 0;
  /// The age at the last failure, or when the last one was forgotten.
  double decay_start_s_ = 0;
};

}  // namespace orbitwarp
