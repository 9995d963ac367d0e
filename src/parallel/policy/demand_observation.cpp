#include "parallel/policy/demand_observation.h"

#include <algorithm>

namespace orbitwarp {

DemandObservation::DemandObservation(const RoutingContext& context, std::size_t row_count)
    : mask_(row_count),
      ingresses_(row_count, kNoNode),
      targets_(row_count, kNoNode),
      rates_mbps_(row_count),
      flow_counts_(row_count),
      terminal_satellites_(context.get_terminal_satellites().begin(),
                           context.get_terminal_satellites().end()) {
  const double epoch_s = static_cast<double>(context.get_epoch_ns()) / kSecond;
  std::size_t row = 0;
  for (const Demand& demand : context.get_demands()) {
    mask_.at(row) = 1;
    ingresses_[row] = demand.ingress;
    targets_[row] = demand.target;
    rates_mbps_[row] = 8 * static_cast<double>(demand.bytes) / epoch_s / 1e6;
    flow_counts_[row++] = demand.flow_count;
  }
  for (NodeId router = 0; router < context.get_router_count(); ++router)
    relay_flags_.push_back(context.can_relay(router) ? 1 : 0);
}

void DemandObservation::add_arrays(PolicyMessage& message) const {
  message.add_array("demand_mask", mask_);
  message.add_array("demand_ingress", ingresses_);
  message.add_array("demand_target", targets_);
  message.add_array("demand_mbps", rates_mbps_);
  message.add_array("demand_flow_count", flow_counts_);
  message.add_array("terminal_satellite", terminal_satellites_);
  message.add_array("can_relay", relay_flags_);
}

std::size_t count_max_demands(const Scenario& scenario) {
  std::size_t sender_count = 0;
  for (const Flow& flow : scenario.flows)
    sender_count += scenario.traffic[flow.table].protocol == Protocol::kUdp ? 1 : 2;
  const std::size_t router_count = scenario.get_router_count();
  return std::min(sender_count, router_count * router_count);
}

}  // namespace orbitwarp
