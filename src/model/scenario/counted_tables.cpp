#include "model/scenario/counted_tables.h"

#include <algorithm>
#include <span>

namespace orbitwarp {

bool is_counted_table(const Scenario& scenario, const TrafficTable& table) {
  const auto flows = std::span(scenario.flows).subspan(table.first_flow, table.flow_count);
  const auto stops_early = [&](const Flow& flow) { return flow.stop_ns < scenario.duration_ns; };
  return !flows.empty() && flows.size() < scenario.flows.size() &&
         (scenario.output.warmup_ns > 0 || std::ranges::all_of(flows, stops_early));
}

CountedTables::CountedTables(const Scenario& scenario) {
  for (const TrafficTable& table : scenario.traffic) {
    if (!is_counted_table(scenario, table)) continue;
    if (tables_.empty()) first_flow_ = table.first_flow;
    tables_.resize(table.first_flow - first_flow_, kNoTable);
    for (const Flow& flow : std::span(scenario.flows).subspan(table.first_flow, table.flow_count)) {
      tables_.push_back(flow.table);
      start_ns_ = std::min(start_ns_, flow.start_ns);
    }
  }
}

}  // namespace orbitwarp
