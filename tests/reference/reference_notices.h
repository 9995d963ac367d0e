// The notices of handovers that a congestion control can ask for.
#pragma once

#include <optional>

#include "model/plan/planner.h"

namespace orbitwarp::reference {

/// Throws unless `plan` has announced exactly the handovers of `next_plan`. With link counters, or
/// before a scheduled change of a handover scheme, the forecast may be wrong.
inline void check_forecast(const Scenario& scenario, const LinkPlan& plan,
                           const LinkPlan& next_plan) {
  if (plan.next_handovers.empty() || needs_link_counters(scenario)) return;
  for (const auto* phases :
       {&scenario.schedule.gateway_handover, &scenario.schedule.terminal_handover}) {
    if (std::ranges::count(*phases, next_plan.epoch, &SchemePhase::first_epoch) > 0) return;
  }
  const SiteTable& terminals = scenario.terminals;
  for (std::size_t index = 0; index < terminals.sites.size(); ++index) {
    const NodeId before = plan.primary_satellites[index];
    const NodeId after = next_plan.primary_satellites[index];
    const bool is_interrupted = before != after || terminals.restarts_every_epoch(kUplink) ||
                                terminals.restarts_every_epoch(kDownlink);
    if (plan.next_handovers[index] != (is_interrupted && before != kNoNode && after != kNoNode))
      throw Error("the forecast of epoch {} is wrong for terminal {}", plan.epoch, index);
  }
}

inline std::optional<HandoverNotice> find_notice(const Scenario& scenario, const LinkPlan& plan,
                                                 FlowId flow, unsigned direction) {
  const TrafficTable& table = scenario.traffic[scenario.flows[flow].table];
  const bool sends_data = table.application ? !table.has_datagram_endpoints() : direction == 0;
  if (!table.congestion || table.congestion->profile.handover_lead_ns == 0 || !sends_data)
    return std::nullopt;
  const auto has_handover = [&](NodeId site) {
    return scenario.get_node_kind(site) == NodeKind::kTerminal &&
           plan.next_handovers[site - scenario.get_router_count()] == 1;
  };
  HandoverNotice notice{
      .handover_ns = (plan.epoch + 1) * scenario.epoch_ns,
      .affects_sender = has_handover(get_packet_source(scenario.flows[flow], direction)),
      .affects_receiver = has_handover(get_packet_destination(scenario.flows[flow], direction))};
  notice.now_ns =
      notice.handover_ns - std::min(table.congestion->profile.handover_lead_ns, scenario.epoch_ns);
  if (notice.affects_sender || notice.affects_receiver) return notice;
  return std::nullopt;
}

}  // namespace orbitwarp::reference
