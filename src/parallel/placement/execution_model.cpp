#include "parallel/placement/execution_model.h"

#include <cmath>

namespace orbitwarp {
namespace {

// Core seconds per event, with the time for which workers in lockstep wait for the slowest.
constexpr double kLocalEventS = 55e-9;
constexpr double kPartitionedEventS = 120e-9;

constexpr double kFrameHandlingS = 60e-6;
/// A lookahead waits for the slowest frame between any two machines: this many round
/// trips times the square root of the machine count.
constexpr double kRoundTripsPerLookahead = 0.6;

}  // namespace

double ExecutionModel::predict_one_machine_s() const {
  return event_rate * kLocalEventS / core_count;
}

double ExecutionModel::predict_replicated_s() const {
  return predict_one_machine_s() * (1 + 1.0 / machine_count);
}

double ExecutionModel::predict_computing_s() const {
  return event_rate * kPartitionedEventS / (core_count * machine_count);
}

double ExecutionModel::predict_partitioned_s() const {
  const double lookahead_s =
      kFrameHandlingS + round_trip_s * kRoundTripsPerLookahead * std::sqrt(machine_count);
  return predict_computing_s() + lookahead_s * kSecond / static_cast<double>(lookahead_ns);
}

}  // namespace orbitwarp
