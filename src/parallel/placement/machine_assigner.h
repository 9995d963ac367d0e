#pragma once

#include <optional>
#include <vector>

#include "parallel/placement/execution_model.h"
#include "parallel/placement/partitioner.h"

namespace orbitwarp {

/// The part of a placement on which all machines must agree.
struct MachineAssignment {
  /// By unit: the machine that owns it.
  std::vector<std::uint32_t> owners;
  /// Every machine also runs a replica of the whole network, and so waits for no other.
  bool is_replicated = false;
  /// They define the units. Empty if `is_replicated`.
  std::vector<RouterDivision> divisions;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(owners, is_replicated, divisions);
  }
};

/// Assigns routers to machines. It depends on measured times, so only the first machine runs it.
class MachineAssigner {
 public:
  /// `process_counts` is indexed by machine. Without `is_replicated`, `model` decides for each
  /// epoch, from that epoch's event rate and lookahead.
  MachineAssigner(PartitionMode mode, const std::vector<std::uint32_t>& process_counts,
                  std::optional<bool> is_replicated, const ExecutionModel& model);

  /// `speeds` is that of Partitioner::set_speeds.
  MachineAssignment assign_routers(const RouterGraph& graph, std::vector<double> speeds = {});

 private:
  bool choose_replication(const RouterGraph& graph, TimeNs lookahead_ns) const;

  Partitioner partitioner_;
  /// For replicated epochs. Each replica then feeds an equal share of its machine's owners.
  std::optional<Partitioner> scattering_partitioner_;
  /// That of the last result of `partitioner_`.
  TimeNs lookahead_ns_ = 5 * kMillisecond;
  std::optional<bool> is_replicated_;
  ExecutionModel model_;
};

}  // namespace orbitwarp
