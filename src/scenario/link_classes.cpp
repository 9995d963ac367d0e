#include "scenario/link_classes.h"

#include <algorithm>

namespace orbitwarp {
namespace {

/// The classes that every scenario has.
enum FixedLinkClass : LinkClassIndex {
  kLaser,
  kGatewayUplink,
  kGatewayDownlink,
  kTerminalUplink,
  kTerminalDownlink,
  kFixedClassCount,
};

LinkParameters get_ground_parameters(const SiteTable& table, std::int64_t rate_bps) {
  return {rate_bps, get_queue_bytes(table.queue_bytes, rate_bps), table.loss_probability,
          table.setup_ns, table.hold_during_setup};
}

}  // namespace

std::int64_t get_queue_bytes(std::optional<std::int64_t> stated_bytes, std::int64_t rate_bps) {
  constexpr std::int64_t kDefaultQueueMs = 12;
  return stated_bytes.value_or(std::max(kMinDefaultQueueBytes, rate_bps * kDefaultQueueMs / 8000));
}

std::vector<LinkParameters> list_link_classes(const Scenario& scenario) {
  std::vector<LinkParameters> classes(kFixedClassCount);
  for (std::size_t index = 0; index < classes.size(); ++index) {
    classes[index] = get_link_parameters(scenario, index);
  }
  return classes;
}

LinkClassIndex find_link_class(const Scenario& scenario, NodeId from_node, NodeId to_node) {
  if (from_node >= scenario.get_router_count()) return kTerminalUplink;
  if (to_node >= scenario.get_router_count()) return kTerminalDownlink;
  if (from_node >= scenario.get_satellite_count()) return kGatewayUplink;
  if (to_node >= scenario.get_satellite_count()) return kGatewayDownlink;
  return kLaser;
}

LinkParameters get_link_parameters(const Scenario& scenario, std::size_t link_class) {
  const LaserSettings& lasers = scenario.lasers;
  switch (link_class) {
    case kGatewayUplink:
      return get_ground_parameters(scenario.gateways, scenario.gateways.uplink_bps);
    case kGatewayDownlink:
      return get_ground_parameters(scenario.gateways, scenario.gateways.downlink_bps);
    case kTerminalUplink:
      return get_ground_parameters(scenario.terminals, scenario.terminals.uplink_bps);
    case kTerminalDownlink:
      return get_ground_parameters(scenario.terminals, scenario.terminals.downlink_bps);
    default:
      return {lasers.rate_bps, get_queue_bytes(lasers.queue_bytes, lasers.rate_bps),
              lasers.loss_probability};
  }
}

}  // namespace orbitwarp
