// Selects the depth of the halos from predicted and measured times. journal/halo.md has the data.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "parallel/placement/execution_model.h"

namespace orbitwarp {

/// What a halo on each machine would cost and gain.
struct DepthEstimate {
  /// Identifies how the depths were chosen. 0 means no halos.
  std::size_t level = 0;
  /// Between the least and the mean of the machines.
  TimeNs lookahead_ns = kTypicalLookaheadNs;
  /// The greatest result of divide_cores.
  double slowdown = 1;
  /// The most packets per simulated second that a machine receives.
  double input_rate_pps = 0;
  /// Packet events per simulated second, without copies.
  double event_rate = 0;
};

/// The wall seconds per simulated second that an epoch took.
struct EpochTiming {
  /// That of the busiest worker of any machine.
  double computing_s = 0;
  /// The rest of that worker's time.
  double waiting_s = 0;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(computing_s, waiting_s);
  }
};

class DepthSelector {
 public:
  /// `model` predicts the times until one is measured.
  explicit DepthSelector(const ExecutionModel& model) : model_(model) {}

  /// Among levels that are equally fast, selects the first of `estimates`.
  void select_level(std::span<const DepthEstimate> estimates);
  std::size_t get_level() const { return selected_level_; }
  /// `estimate` is the one with which the epoch ran.
  void add_timing(const DepthEstimate& estimate, const EpochTiming& timing);

 private:
  struct Measurement {
    /// Wall seconds per event of the run, without the slowdown.
    double event_s = 0;
    /// Wall seconds of waiting per lookahead.
    double round_s = 0;
    std::uint64_t ordinal = 0;
  };

  double predict_time_s(const DepthEstimate& estimate) const;

  ExecutionModel model_;
  /// By level: the recent ones.
  std::map<std::size_t, Measurement> measurements_;
  std::uint64_t measurement_count_ = 0;
  std::size_t last_measured_level_ = 0;
  std::size_t selected_level_ = 0;
};

}  // namespace orbitwarp
