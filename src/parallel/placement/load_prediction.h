#pragma once

#include <vector>

#include "engine/units/unit_map.h"

namespace orbitwarp {

/// The events per second of a port or a downlink.
struct TransmitterLoad {
  float hop_events = 0;
  /// Those that a Detachment can move: of the TCP endpoints whose first hop is the port, or of the
  /// terminals of the downlink.
  float detachable_events = 0;
};

/// Means over one epoch.
struct PredictedLoad {
  /// By router: events per second at the router and its terminals. Always positive.
  std::vector<double> router_events;
  /// By link: packets per second in both directions, or 0 for the link of a terminal.
  std::vector<float> link_packets;
  /// Packet events per second, without the work of the flows' ends.
  double event_rate = 0;
  // The parts of `router_events`.
  /// Parallel to LinkPlan::ports.
  std::vector<TransmitterLoad> ports;
  /// By LinkPlan::get_downlink_index.
  std::vector<TransmitterLoad> downlinks;
  /// By router: the events of its UDP sinks.
  std::vector<float> sink_events;
  /// By router: the work of all ends of flows. Only the machine that predicts the load has it.
  std::vector<float> endpoint_events;
};

/// Predicts the load of an epoch before it runs, by following a sample of the flows that are
/// scheduled in it along its routes. The sample is large enough to balance `part_count` parts.
/// `measured_rates_pps` is empty, or has by flow the rate of its TCP sender; a negative one is
/// unknown.
PredictedLoad predict_load(const Scenario& scenario, const EpochPlan& plan, std::size_t part_count,
                           unsigned thread_count, std::span<const float> measured_rates_pps);

/// By unit: its part of PredictedLoad::router_events. `units` may be a result of number_units.
std::vector<double> get_unit_loads(const LinkPlan& plan, const PredictedLoad& load,
                                   const UnitMap& units);

}  // namespace orbitwarp
