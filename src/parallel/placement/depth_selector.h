// Selects the depth of the halos from predicted and measured times. journal/halo.md has the data.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "parallel/placement/execution_model.h"

namespace orbitwarp {

/// What the halos of one depth would cost and gain.
struct DepthEstimate {
  TimeNs depth_ns = 0;
  /// The least of any machine.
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

  /// Among depths that are equally fast, selects the first of `estimates`.
  void select_depth(std::span<const DepthEstimate> estimates);
  TimeNs get_depth_ns() const { return selected_depth_ns_; }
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
  /// By depth: the recent ones.
  std::map<TimeNs, Measurement> measurements_;
  std::uint64_t measurement_count_ = 0;
  TimeNs last_measured_depth_ns_ = 0;
  TimeNs selected_depth_ns_ = 0;
};

}  // namespace orbitwarp
