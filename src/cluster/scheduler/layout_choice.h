// Chooses what a submission leaves open about the number of its machines. Pure functions.
#pragma once

#include <span>

#include "cluster/scheduler/queue_entry.h"

namespace orbitwarp {

/// Sets the machine count with which the run ends soonest on the fastest nodes. `run_count` runs
/// share the cluster: time ranges then take their share of the machines, and other runs one, which
/// gives the most throughput.
RunDemand choose_machine_count(RunDemand demand, const NodeResources& capacities,
                               double round_trip_s, std::size_t run_count);

/// Applies choose_machine_count to the waiting runs, and sets QueueEntry::fastest_layout.
void choose_machine_counts(std::span<QueueEntry> queue, const NodeResources& capacities,
                           double round_trip_s, std::size_t run_count);

/// Wall seconds per simulated second on those nodes of `layout` that are in `capacities`, or 0 if
/// none is.
double predict_layout_time_s(const RunDemand& demand, const NodeResources& layout,
                             const NodeResources& capacities, double round_trip_s);

/// A note for the user, if the requested layout is predicted to be slower than the default on one
/// machine.
std::optional<std::string> describe_slow_layout(const RunDemand& demand,
                                                const NodeResources& capacities,
                                                double round_trip_s);

}  // namespace orbitwarp
