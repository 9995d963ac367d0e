#include "parallel/placement/execution_model.h"

#include <cmath>

namespace orbitwarp {
namespace {

// Core seconds per event, with the time for which workers in lockstep wait for the slowest, but
// without stalls.
constexpr double kLocalEventS = 45e-9;
constexpr double kPartitionedEventS = 90e-9;

constexpr double kReplicaCoreShare = 0.75;

constexpr double kFrameHandlingS = 60e-6;
/// A lookahead waits for the slowest frame between any two machines: this many round
/// trips times the square root of the machine count.
constexpr double kRoundTripsPerLookahead = 0.25;

/// A stall of one core stops the other workers too, unless they have work queued.
constexpr double kStallAmplification = 7;

/// The stalls of several machines overlap, so their delays add in quadrature.
double get_stall_factor(const ExecutionModel& model) {
  return 1 + model.stall_delay * std::sqrt(model.machine_count);
}

}  // namespace

double compute_stall_delay(double stall_share) {
  return kStallAmplification * stall_share / (1 - stall_share);
}

double ExecutionModel::predict_one_machine_s() const {
  return event_rate * kLocalEventS / (core_count * speed) * (1 + stall_delay);
}

double ExecutionModel::predict_replicated_s() const {
  return predict_one_machine_s() * load_per_event * (1 + 1.0 / machine_count) / kReplicaCoreShare;
}

double ExecutionModel::predict_partitioned_s() const {
  return predict_computing_s() + predict_waiting_s();
}

double ExecutionModel::predict_computing_s() const {
  return event_rate * kPartitionedEventS / (core_count * speed * machine_count) *
         get_stall_factor(*this);
}

double ExecutionModel::predict_waiting_s() const {
  const double lookahead_s =
      kFrameHandlingS + round_trip_s * kRoundTripsPerLookahead * std::sqrt(machine_count);
  return lookahead_s * kSecond / static_cast<double>(lookahead_ns) * get_stall_factor(*this);
}

}  // namespace orbitwarp
