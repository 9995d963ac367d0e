#pragma once

#include <algorithm>

#include "model/plan/links/link_plan.h"
#include "orbitwarp/forwarding.h"

namespace orbitwarp {

/// Returns kNoPort unless `router` has a link to the router `neighbor`.
inline PortIndex find_port(const LinkPlan& plan, NodeId router, NodeId neighbor) {
  const std::span<const Port> ports = plan.get_ports(router);
  const auto port = std::ranges::lower_bound(ports, neighbor, {}, &Port::neighbor);
  return port == ports.end() || port->neighbor != neighbor ? kNoPort : port - ports.begin();
}

/// The primary or secondary link between `satellite` and `terminal`, or kNoLink.
inline LinkIndex find_terminal_link(const LinkPlan& plan, NodeId satellite, NodeId terminal) {
  const NodeId index = terminal - (plan.first_port.size() - 1);
  if (plan.primary_satellites[index] == satellite) return plan.terminal_links[index];
  const LinkIndex link = plan.get_secondary_link(index);
  return link != kNoLink && plan.links[link].node_a == satellite ? link : kNoLink;
}

}  // namespace orbitwarp
