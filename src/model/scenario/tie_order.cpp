#include "model/scenario/tie_order.h"

#include <algorithm>
#include <vector>

namespace orbitwarp {
namespace {

/// At this rate, one packet in a thousand shares its nanosecond with another, and the order of the
/// flow ids shifts a flow's loss by at most 0.05 percentage points (journal/timing-noise.md).
constexpr double kMinShuffledRatePps = 1e6;

/// The rate of a UDP or ping flow while it is on.
double get_peak_rate_pps(const TrafficTable& table, const Flow& flow) {
  if (table.arrivals != ArrivalProcess::kOnOff) return flow.rate_pps;
  return flow.rate_pps * static_cast<double>(table.on_ns + table.off_ns) / table.on_ns;
}

/// The first time at which the started UDP and ping flows of a site have kMinShuffledRatePps.
TimeNs find_dense_traffic_start_ns(const Scenario& scenario) {
  std::vector<const Flow*> flows;
  for (const TrafficTable& table : scenario.traffic) {
    if (table.protocol == Protocol::kTcp) continue;
    for (const Flow& flow : std::span(scenario.flows).subspan(table.first_flow, table.flow_count))
      flows.push_back(&flow);
  }
  if (!std::ranges::is_sorted(flows, {}, &Flow::start_ns))
    std::ranges::stable_sort(flows, {}, &Flow::start_ns);
  std::vector<double> site_rates_pps(scenario.get_node_count());
  for (const Flow* flow : flows) {
    for (const NodeId site : {flow->source, flow->destination}) {
      site_rates_pps[site] += get_peak_rate_pps(scenario.traffic[flow->table], *flow);
      if (site_rates_pps[site] >= kMinShuffledRatePps) return flow->start_ns;
    }
  }
  return kInfiniteTime;
}

}  // namespace

TimeNs read_shuffled_ties_ns(const TableReader& root, const Scenario& scenario) {
  if (!root.has_key(kShuffleTiesKey)) return find_dense_traffic_start_ns(scenario);
  return root.read_boolean(kShuffleTiesKey, false) ? 0 : kInfiniteTime;
}

}  // namespace orbitwarp
