#pragma once

#include <vector>

#include "parallel/machine/machine_exchange.h"
#include "parallel/placement/router_graph.h"
#include "parallel/worker/machine_context.h"

namespace orbitwarp {

/// Measures what placement cannot predict: the rates of TCP flows, and the speeds of machines and
/// workers. All machines must make the same calls. Only the first gets the results for all.
class LoadMeter {
 public:
  /// `exchange` is null in a run on one machine.
  LoadMeter(const MachineContext& machine, MachineExchange* exchange)
      : machine_(machine), exchange_(exchange) {}

  /// Gives `placement` the predictions that measure_epoch compares with the workers' times.
  void store_predicted_loads(const RouterGraph& graph, Arena& arena, Placement& placement) const;
  /// Follows the execution of the stage, up to `end_ns`, by all local workers.
  void measure_epoch(const EpochContext& context, TimeNs end_ns);
  /// See predict_load.
  std::span<const float> get_flow_rates() const { return flow_rates_pps_; }

  /// By machine: its relative speed. Empty unless computing, rather than the network, limits the
  /// run.
  std::vector<double> gather_speeds(Epoch epoch);
  /// By local owner: its predicted events per second of computing, relative to the mean. That
  /// covers both its core and the errors of the prediction in its region. Empty until measured.
  std::vector<double> get_owner_speeds() const;

 private:
  /// Sums over the last epochs, of which later ones weigh more.
  struct Work {
    double predicted_events = 0;
    double computing_s = 0;
  };

  void measure_owners(const EpochContext& context, TimeNs end_ns);
  void measure_flows(const EpochContext& context, TimeNs end_ns);

  const MachineContext& machine_;
  MachineExchange* exchange_;
  std::vector<float> flow_rates_pps_;
  double speed_ = 0;
  /// By local owner.
  std::vector<Work> owner_work_;
};

}  // namespace orbitwarp
