// The speeds of the machines of a run, from the times of their owners. journal/machine-speeds.md
// has the measurements.
#pragma once

#include <span>
#include <vector>

#include "parallel/placement/machine_assigner.h"

namespace orbitwarp {

/// By machine: its predicted work, with the ends of flows and the crossings, per packet event. It
/// depends on the mix of the traffic, and hardly on an error in the predicted rates.
std::vector<double> predict_work_per_event(const RouterGraph& graph,
                                           const MachineAssignment& assignment,
                                           std::size_t machine_count);

/// What one machine did in one stage.
struct MachineWork {
  /// In the unit of PredictedLoad::router_events.
  double work = 0;
  /// The mean over its busy cores.
  double computing_s = 0;
  unsigned busy_core_count = 1;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(work, computing_s, busy_core_count);
  }
};

/// Averages the speeds over the recent stages, each of which weighs by its computing time.
class SpeedEstimator {
 public:
  /// `stage` is indexed by machine.
  void add_stage(std::span<const MachineWork> stage);
  /// By machine: the relative load that it should get. Empty before the first stage.
  std::vector<double> get_speeds() const;
  /// Whether get_speeds() would shorten the computing enough to repay a cut. `placed_speeds` are
  /// those of the running placement.
  bool is_placement_outdated(std::span<const double> placed_speeds) const;

 private:
  std::vector<MachineWork> sums_;
};

}  // namespace orbitwarp
