#pragma once

#include <map>
#include <optional>
#include <vector>

#include "parallel/placement/depth_selector.h"
#include "parallel/placement/halo_candidates.h"

namespace orbitwarp {

/// Plans the halos of all machines, epoch after epoch. Only the first machine runs it.
class HaloPlanner {
 public:
  /// `capacities` is indexed by machine. Without `depth_ns`, a DepthSelector with `model` decides.
  HaloPlanner(std::vector<MachineCapacity> capacities, std::optional<TimeNs> depth_ns,
              const ExecutionModel& model)
      : capacities_(std::move(capacities)), forced_depth_ns_(depth_ns), selector_(model) {}

  /// Sets the `halos` of `assignment` and divides the routers in them, unless it is replicated.
  DepthEstimate add_halos(const RouterGraph& graph, MachineAssignment& assignment);
  /// `timing` covers a stage of `epoch`, or its last one if `ends_epoch`.
  void add_timing(Epoch epoch, bool ends_epoch, const EpochTiming& timing);
  /// True if the timings call for other halos than those of the first epoch that has not ended.
  bool is_outdated() const;

 private:
  void estimate_levels(const RouterGraph& graph, MachineAssignment assignment);
  /// By machine.
  std::vector<TimeNs> choose_depths_ns(const RouterGraph& graph,
                                       const MachineAssignment& assignment);

  std::vector<MachineCapacity> capacities_;
  std::optional<TimeNs> forced_depth_ns_;
  DepthSelector selector_;
  // The last call of estimate_levels.
  /// By level and machine.
  std::vector<std::vector<TimeNs>> level_depths_ns_;
  TimeNs estimated_ns_ = 0;
  std::size_t estimated_level_ = 0;
  Epoch running_epoch_ = 0;
  /// The estimates of the epochs that have not ended, and whose level `selector_` chose.
  std::map<Epoch, DepthEstimate> placed_estimates_;
};

}  // namespace orbitwarp
