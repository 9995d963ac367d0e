// Predicts wall seconds per simulated second. It chooses layouts, and so can never change a result.
// journal/execution-model.md and journal/machine-choice.md have the measurements.
#pragma once

#include <cstdint>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// What the partitioner usually achieves between machines in a low-orbit network.
inline constexpr TimeNs kTypicalLookaheadNs = 2 * kMillisecond;

/// The share of its time that a core of a shared host loses to other tenants.
inline constexpr double kTypicalStallShare = 0.03;

/// The wall time that a machine adds to each second of its run, if each of its cores stalls for
/// `stall_share` of the time.
double compute_stall_delay(double stall_share);

struct ExecutionModel {
  /// Packet events per simulated second.
  double event_rate = 0;
  std::uint32_t machine_count = 1;
  /// The cores that run workers, per machine.
  double core_count = 1;
  /// The least round trip between two idle machines.
  double round_trip_s = 0;
  TimeNs lookahead_ns = kTypicalLookaheadNs;
  /// The root mean square of compute_stall_delay over the machines.
  double stall_delay = compute_stall_delay(kTypicalStallShare);
  /// The mean speed of the machines, relative to the median node.
  double speed = 1;
  /// The predicted load over `event_rate`. It also counts the work at the ends of the flows.
  double load_per_event = 1;

  double predict_one_machine_s() const;
  double predict_replicated_s() const;
  /// Without halos.
  double predict_partitioned_s() const;
  /// Without halos: the part that depends on the load.
  double predict_computing_s() const;
  /// Without halos: the part that depends on the lookahead.
  double predict_waiting_s() const;
};

}  // namespace orbitwarp
