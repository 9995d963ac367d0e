#include "model/plan/links/handover_forecaster.h"

namespace orbitwarp {

std::span<const std::uint8_t> HandoverForecaster::forecast_handovers(
    Epoch epoch, const HandoverPlanner& gateways, const HandoverPlanner& terminals,
    MeasuredLinks measured_links, Arena& arena) {
  geometry_.set_epoch(epoch + 1);
  gateways_.select_scheme(epoch);
  terminals_.select_scheme(epoch);
  gateways_.restore_state(gateways.save_state());
  terminals_.restore_state(terminals.save_state());
  gateways_.assign_satellites(measured_links);
  terminals_.assign_satellites(measured_links, gateways_.get_assignment().list_links());

  const Scenario& scenario = geometry_.get_scenario();
  const bool interrupts_all = scenario.terminals.restarts_every_epoch(kUplink) ||
                              scenario.terminals.restarts_every_epoch(kDownlink);
  const std::span handovers = arena.allocate<std::uint8_t>(scenario.terminals.sites.size());
  for (NodeId index = 0; index < handovers.size(); ++index) {
    const NodeId terminal = scenario.get_router_count() + index;
    const NodeId satellite = terminals.get_assignment().get_first_satellite(terminal);
    const NodeId next_satellite = terminals_.get_assignment().get_first_satellite(terminal);
    handovers[index] = satellite != kNoNode && next_satellite != kNoNode &&
                       (interrupts_all || next_satellite != satellite);
  }
  return handovers;
}

}  // namespace orbitwarp
