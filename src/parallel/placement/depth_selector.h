// Selects the depth of the halos from predicted and measured times. journal/transmitter-halos.md
// has the data.
#pragma once

#include <vector>

#include "parallel/placement/execution_model.h"

namespace orbitwarp {

/// What a halo on each machine would cost and gain.
struct DepthEstimate {
  /// Identifies how the depths were chosen. 0 means no halos.
  std::size_t level = 0;
  /// Between the least and the mean of the machines.
  TimeNs lookahead_ns = kTypicalLookaheadNs;
  /// The greatest factor by which a machine's halo lengthens its computing.
  double slowdown = 1;
  /// The most packets per simulated second that a machine receives.
  double input_rate_pps = 0;
  /// Packet events per simulated second, without copies.
  double event_rate = 0;
};

/// How a machine, or the whole run, executed a stage.
struct EpochTiming {
  /// The wall time of the busiest worker.
  double computing_s = 0;
  /// The rest of that worker's time.
  double waiting_s = 0;
  /// The events of the owners.
  double event_count = 0;
  TimeNs duration_ns = 0;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(computing_s, waiting_s, event_count, duration_ns);
  }
};

/// Tries the levels that promise a gain, and keeps one only while it measures faster than level 0.
class DepthSelector {
 public:
  /// `model` predicts the times until one is measured.
  explicit DepthSelector(const ExecutionModel& model) : model_(model) {}

  /// `estimates` is indexed by level. Only the first call may change the level.
  void set_estimates(std::vector<DepthEstimate> estimates);
  /// `estimate` is the one with which the stage ran.
  void add_timing(const DepthEstimate& estimate, const EpochTiming& timing);

  std::size_t get_level() const { return level_; }
  const DepthEstimate& get_estimate() const { return estimates_[level_]; }

 private:
  /// Sums over the stages of one level, of which later ones weigh more.
  struct Measurement {
    double computing_s = 0;
    double waiting_s = 0;
    /// Times the slowdown.
    double event_count = 0;
    /// The number of lookaheads.
    double round_count = 0;
    /// `wall_s_` after the last stage.
    double end_s = 0;
  };

  bool is_measured(std::size_t level) const;
  double predict_time_s(const DepthEstimate& estimate) const;
  void select_level();

  ExecutionModel model_;
  std::vector<DepthEstimate> estimates_;
  /// By level.
  std::vector<Measurement> measurements_;
  /// The sum over all timings.
  double wall_s_ = 0;
  std::size_t level_ = 0;
};

}  // namespace orbitwarp
