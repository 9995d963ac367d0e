#pragma once

#include <map>
#include <optional>
#include <vector>

#include "parallel/placement/depth_selector.h"
#include "parallel/placement/halo_cores.h"
#include "parallel/placement/machine_assigner.h"

namespace orbitwarp {

/// Plans the halos of all machines, epoch after epoch. Only the first machine runs it.
class HaloPlanner {
 public:
  /// `capacities` is indexed by machine. Without `depth_ns`, a DepthSelector with `model` decides.
  HaloPlanner(std::vector<MachineCapacity> capacities, std::optional<TimeNs> depth_ns,
              const ExecutionModel& model)
      : capacities_(std::move(capacities)), forced_depth_ns_(depth_ns), selector_(model) {}

  /// Sets the `halos` of `assignment`, which is not replicated, and divides the routers in them.
  DepthEstimate add_halos(const RouterGraph& graph, MachineAssignment& assignment);
  void add_timing(Epoch epoch, const EpochTiming& timing);

 private:
  /// Sets `depths_ns_`.
  void select_depths(const RouterGraph& graph, MachineAssignment assignment);

  std::vector<MachineCapacity> capacities_;
  std::optional<TimeNs> forced_depth_ns_;
  DepthSelector selector_;
  /// By machine.
  std::vector<TimeNs> depths_ns_ = std::vector<TimeNs>(capacities_.size());
  /// The start of the epoch for which `depths_ns_` were selected.
  TimeNs selection_ns_ = kInfiniteTime;
  /// Of the last epoch with a timing, and the later ones.
  std::map<Epoch, DepthEstimate> estimates_;
};

}  // namespace orbitwarp
