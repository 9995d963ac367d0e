#pragma once

#include <optional>
#include <vector>

#include "parallel/machine/machine_exchange.h"
#include "parallel/placement/machine_speeds.h"
#include "parallel/worker/machine_context.h"

namespace orbitwarp {

/// Measures what placement cannot predict: the rates of TCP flows, and the speeds of the machines.
/// All machines must make the same calls, and only the first gets the results.
class LoadMeter {
 public:
  /// `exchange` is null in a run on one machine.
  LoadMeter(const MachineContext& machine, MachineExchange* exchange)
      : machine_(machine), exchange_(exchange) {}

  /// Follows the execution of the stage, up to `end_ns`, by all local workers.
  void measure_epoch(const EpochContext& context, TimeNs end_ns);
  /// See predict_load.
  std::span<const float> get_flow_rates() const { return flow_rates_pps_; }
  /// The flow rates for a checkpoint. Empty if none has been measured.
  Bytes encode_flow_rates() const;
  /// Continues from a result of encode_flow_rates. Ignores one with another number of flows, which
  /// a branch may inherit.
  void restore_flow_rates(ByteView encoded);

  /// True if computing, rather than the network, may limit the run, and it has no mirrors.
  /// measure_epoch then needs EpochContext::work_per_event on the first machine.
  bool measures_speeds() const;
  /// By machine: its relative speed. Empty if they are unknown. Called for each placement.
  std::vector<double> gather_speeds(Epoch epoch);
  /// Whether the speeds that measure_epoch has found call for a new placement of `context`.
  bool are_speeds_outdated(const EpochContext& context) const;

 private:
  void measure_speeds(const EpochContext& context);
  void measure_flows(const EpochContext& context, TimeNs end_ns);

  const MachineContext& machine_;
  MachineExchange* exchange_;
  std::vector<float> flow_rates_pps_;
  /// The start of the first stage that `flow_rates_pps_` covers.
  TimeNs measurement_start_ns_ = kInfiniteTime;
  SpeedEstimator estimator_;
  /// They place the stages that precede the first measurement. Unset before the first placement.
  std::optional<std::vector<double>> calibrated_speeds_;
};

}  // namespace orbitwarp
