#pragma once

#include <optional>
#include <vector>

#include "parallel/placement/execution_model.h"
#include "parallel/placement/halo.h"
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
  /// By machine. Empty if `is_replicated`, and on one machine.
  std::vector<Halo> halos;
  /// CutOrder::lookahead_ns of the machines without halos, or 0 if all routers are whole.
  TimeNs cycle_lookahead_ns = 0;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(owners, is_replicated, divisions, halos, cycle_lookahead_ns);
  }
};

/// The partitioned assignment of a run on one machine. `worker_count` is that of
/// divide_hot_routers.
MachineAssignment assign_to_one_machine(const RouterGraph& graph, std::size_t worker_count);

/// Assigns routers to machines. It depends on measured times, so only the first machine runs it.
class MachineAssigner {
 public:
  /// `process_counts` is indexed by machine. Without `is_replicated`, `model` decides for each
  /// epoch, from that epoch's event rate and lookahead.
  MachineAssigner(PartitionMode mode, const std::vector<std::uint32_t>& process_counts,
                  std::optional<bool> is_replicated, const ExecutionModel& model);

  /// `speeds` is that of Partitioner::set_speeds. `worker_count` is that of divide_hot_routers.
  MachineAssignment assign_routers(const RouterGraph& graph, std::vector<double> speeds = {},
                                   std::size_t worker_count = 0);
  /// By machine: the relative load that assign_routers gives it in the partitioned mode.
  std::span<const double> get_speeds() const { return partitioner_.get_speeds(); }

 private:
  /// Sets `lookahead_ns_`.
  MachineAssignment partition_units(const RouterGraph& graph, std::size_t worker_count);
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
