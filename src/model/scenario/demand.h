// The sizes and pauses of TCP flows and applications, and the load of a traffic table over time.
#pragma once

#include <optional>

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// The size of a transfer of `flow`, whose index has the low bits `transfer_id`. A packet carries
/// only those bits. Empty if the transfers of `table` are unlimited.
std::optional<std::int64_t> draw_transfer_bytes(const Scenario& scenario, const TrafficTable& table,
                                                FlowId flow, std::uint16_t transfer_id);

/// The end of pause `index` of `flow`, which begins at `start_ns`. Requires `tcp.think_ns`.
/// kInfiniteTime if the load never ends it.
TimeNs draw_pause_end_ns(const Scenario& scenario, const TrafficTable& table, FlowId flow,
                         std::uint32_t index, TimeNs start_ns);

/// The mean pause of `flow`, with its skew and the mean load of its active time.
double estimate_pause_s(const Scenario& scenario, FlowId flow);

/// The step that applies at `time_ns`. Requires a step.
const LoadStep& find_load_step(const DemandSettings& demand, TimeNs time_ns);
/// The start of the step after `step`, or kInfiniteTime.
TimeNs get_step_end_ns(const DemandSettings& demand, const LoadStep& step);
/// The mean share in [start_ns, end_ns), or 1 if that is empty.
double compute_mean_load(const DemandSettings& demand, TimeNs start_ns, TimeNs end_ns);
/// The time from which the share is positive and its integral since `start_ns` has reached
/// `load_ns`, or kInfiniteTime. Requires a step.
TimeNs find_load_end_ns(const DemandSettings& demand, TimeNs start_ns, double load_ns);

}  // namespace orbitwarp
