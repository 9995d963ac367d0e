#pragma once

#include <optional>

#include "engine/core/event.h"
#include "engine/host/tcp/flow_settings.h"
#include "model/plan/links/link_plan.h"

namespace orbitwarp {

/// The packet id of the timer that delivers a notice. It follows the packets of its flow, and
/// precedes the endpoint's own timer.
inline constexpr PacketId kNoticePacketId = kTimerPacketId - 1;

/// The notice that an endpoint gets in the epoch of `plan`, if any. Its time may be beyond the run.
inline std::optional<HandoverNotice> find_handover_notice(const Scenario& scenario,
                                                          const LinkPlan& plan, FlowId flow,
                                                          unsigned direction) {
  const TrafficTable& table = get_traffic_table(scenario, flow);
  if (table.get_handover_lead_ns() == 0 || (direction == 1 && !table.application))
    return std::nullopt;
  const std::array ends = {scenario.flows[flow].source, scenario.flows[flow].destination};
  const TimeNs handover_ns = plan.start_ns + scenario.epoch_ns;
  const HandoverNotice notice{std::max(handover_ns - table.get_handover_lead_ns(), plan.start_ns),
                              handover_ns, plan.expects_handover(ends[direction]),
                              plan.expects_handover(ends[1 - direction])};
  if (!notice.affects_sender && !notice.affects_receiver) return std::nullopt;
  return notice;
}

}  // namespace orbitwarp
