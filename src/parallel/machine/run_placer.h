#pragma once

#include <optional>

#include "parallel/machine/load_meter.h"
#include "parallel/machine/relay.h"
#include "parallel/machine/sparse_vector.h"
#include "parallel/placement/worker_placer.h"
#include "results/statistics/run_statistics.h"

namespace orbitwarp {

/// One machine's part in dividing the work among all machines and their workers. All machines must
/// make the same calls.
class RunPlacer {
 public:
  /// `relay` and `exchange` are null in a run on one machine.
  RunPlacer(const MachineContext& machine, Relay* relay, MachineExchange* exchange);

  /// Sets the placement of `context`, which has its plan, and allocates its load measurements.
  /// Throws Error if the plan differs from that of the first machine.
  void place_epoch(EpochContext& context, Arena& arena);
  /// Follows the execution of `context` by all local workers.
  void measure_epoch(const EpochContext& context) { load_meter_.measure_epoch(context); }

  /// The mode of the last placement.
  ExecutionMode get_mode() const { return mode_; }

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
  std::size_t count_balanced_parts() const;
  MachineAssignment assign_machines(const RouterGraph& graph, std::vector<double> speeds);
  void exchange_directive(EpochDirective& directive, RouterGraph& graph);
  void exchange_worker_maps(Epoch epoch, Placement& placement, Arena& arena);

  const MachineContext& machine_;
  const MachineJob& job_;
  Relay* relay_;
  MachineExchange* exchange_;
  std::vector<std::uint32_t> process_counts_;
  LoadMeter load_meter_{machine_, exchange_};
  std::optional<MachineAssigner> assigner_;
  WorkerPlacer placer_;
  ExecutionMode mode_ = ExecutionMode::kPartitioned;
};

/// Passes `records`, which a checkpoint holds, to the local workers that need them in `context`.
void send_checkpoint_records(const MachineBus& bus, const EpochContext& context, ByteView records);

}  // namespace orbitwarp
