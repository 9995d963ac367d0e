#pragma once

#include <optional>

#include "parallel/machine/epoch_timer.h"
#include "parallel/machine/imbalance_monitor.h"
#include "parallel/machine/load_meter.h"
#include "parallel/machine/relay.h"
#include "parallel/machine/sparse_vector.h"
#include "parallel/placement/halo_planner.h"
#include "parallel/placement/worker_placer.h"
#include "results/statistics/run_statistics.h"

namespace orbitwarp {

/// One machine's part in dividing the work among all machines and their workers. All machines must
/// make the same calls.
class RunPlacer {
 public:
  /// `relay` and `exchange` are null in a run on one machine.
  RunPlacer(const MachineContext& machine, Relay* relay, MachineExchange* exchange);

  /// Sets the placement of `context`, which has its plan, and allocates its load measurements. It
  /// may follow a cut, whose time is not yet known.
  /// Throws Error if the plan differs from that of the first machine.
  void place_epoch(EpochContext& context, Arena& arena);
  /// Lets `context`, a copy of the previous stage's, keep its placement after a cut.
  void continue_placement(EpochContext& context, Arena& arena) const;
  /// Follows the execution of `context`, up to `end_ns`, by all local workers.
  void measure_epoch(const EpochContext& context, TimeNs end_ns);
  // See LoadMeter. Only the first machine has flow rates.
  Bytes encode_flow_rates() const { return load_meter_.encode_flow_rates(); }
  void restore_flow_rates(ByteView encoded) { load_meter_.restore_flow_rates(encoded); }
  /// Polled on the first machine while an epoch runs. If it is true, the epoch is cut at once, and
  /// place_epoch places its rest.
  bool is_placement_outdated() const {
    return imbalance_.is_imbalanced() || are_speeds_outdated_ ||
           (halo_planner_ && halo_planner_->is_outdated());
  }

  /// On the first machine of a job with mirrors: the wall seconds per simulated second that a model
  /// predicts for the last placement.
  double get_predicted_pace() const { return predicted_pace_; }

  /// What a placement remembers of the earlier ones. A cut inserts a stage before one that has
  /// already been placed, so it returns to an earlier state.
  struct History {
    std::optional<MachineAssigner> assigner;
    WorkerPlacer placer;
    ExecutionMode mode;
  };
  History save_history() const { return {assigner_, *placer_, mode_}; }
  void restore_history(const History& history);

  static ExecutionMode get_mode(const Placement& placement) {
    return placement.node_map.is_replicated ? ExecutionMode::kReplicated
                                            : ExecutionMode::kPartitioned;
  }

 private:
  /// The decisions that the first machine makes for all.
  struct EpochDirective {
    std::uint64_t plan_hash = 0;
    MachineAssignment assignment;
    // The PredictedLoad, if it depends on measured rates, which the other machines lack.
    std::vector<float> router_events;
    SparseVector<float> link_packets;
    double event_rate = 0;
    SparseVector<TransmitterLoad> ports;
    SparseVector<TransmitterLoad> downlinks;
    SparseVector<float> sink_events;

    template <typename Archive>
    void serialize(Archive& archive) {
      archive(plan_hash, assignment, router_events, link_packets, event_rate, ports, downlinks,
              sink_events);
    }
  };

  bool is_first_machine() const { return job_.machine_index == 0; }
  void allocate_measurements(EpochContext& context, Arena& arena) const;
  void measure_imbalance(const EpochContext& context, TimeNs end_ns);
  ExecutionModel make_execution_model() const;
  void predict_pace(const RouterGraph& graph, const Placement& placement);
  std::size_t count_balanced_parts() const;
  /// The workers of all machines, or 0 if some of them share cores.
  std::size_t count_concurrent_workers() const;
  MachineAssignment assign_machines(const RouterGraph& graph, std::vector<double> speeds);
  void exchange_directive(EpochDirective& directive, RouterGraph& graph);
  void exchange_worker_maps(Epoch epoch, Placement& placement, Arena& arena);

  const MachineContext& machine_;
  const MachineJob& job_;
  Relay* relay_;
  MachineExchange* exchange_;
  std::vector<std::uint32_t> process_counts_;
  LoadMeter load_meter_{machine_, exchange_};
  ImbalanceMonitor imbalance_;
  bool are_speeds_outdated_ = false;
  /// The last stage that was placed at a cut.
  std::optional<Stage> cut_stage_;
  std::optional<MachineAssigner> assigner_;
  std::optional<HaloPlanner> halo_planner_;
  EpochTimer timer_{machine_.bus, machine_.settings.core_count};
  std::optional<WorkerPlacer> placer_;
  double predicted_pace_ = 1;
  /// That of the last placement.
  ExecutionMode mode_ = ExecutionMode::kPartitioned;
};

}  // namespace orbitwarp
