#pragma once

#include <vector>

#include "model/plan/epoch_plan.h"

namespace orbitwarp {

/// Means over one epoch.
struct PredictedLoad {
  /// By router: events per second at the router and its terminals. Always positive.
  std::vector<double> router_events;
  /// By link: packets per second in both directions, or 0 for the link of a terminal.
  std::vector<float> link_packets;
  /// Packet events per second, without the work of the flows' ends.
  double event_rate = 0;
};

/// Predicts the load of an epoch before it runs, by following a sample of the flows that are
/// scheduled in it along its routes. The sample is large enough to balance `part_count` parts.
/// `measured_rates_pps` is empty, or has by flow the rate of its TCP sender; a negative one is
/// unknown.
PredictedLoad predict_load(const Scenario& scenario, const EpochPlan& plan, std::size_t part_count,
                           unsigned thread_count, std::span<const float> measured_rates_pps);

}  // namespace orbitwarp
