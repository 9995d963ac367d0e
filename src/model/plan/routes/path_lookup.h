// The only implementation of "Weighted paths" of docs/packet-rules.md.
#pragma once

#include "base/prefetch.h"
#include "model/plan/epoch_plan.h"

namespace orbitwarp {

/// A packet of `endpoint` that has reached `router` in `hop_count` hops, on its way to `target`.
struct PacketPosition {
  NodeId router = kNoNode;
  NodeId target = kNoNode;
  EndpointId endpoint = 0;
  std::uint32_t hop_count = 0;
};

/// The port of the packet's weighted path, or kNoPort if the packet is not on one whose remaining
/// links are up in `revision`. Requires that `plan` has paths.
inline PortIndex find_path_port(const EpochPlan& plan, const PacketPosition& position,
                                std::uint32_t revision) {
  const PathTable::Choice choice = plan.paths.choices[position.endpoint];
  const std::uint32_t index = position.hop_count - choice.first_hop;
  if (index >= choice.link_count) return kNoPort;
  const auto steps =
      plan.paths.steps.subspan(choice.first_step + index, choice.link_count - index + 1);
  if (steps.front().router != position.router || steps.back().router != position.target)
    return kNoPort;
  if (revision == 0) return steps.front().port;
  for (const auto [router, port] : steps.first(steps.size() - 1)) {
    if (!plan.revisions.is_port_up(revision, plan.first_port[router] + port)) return kNoPort;
  }
  return steps.front().port;
}

/// The planned port of a packet. `table_port` is that of the route table of `revision`, which the
/// packet's weighted path replaces unless it is kNoPort.
inline PortIndex apply_weighted_path(const EpochPlan& plan, const PacketPosition& position,
                                     PortIndex table_port, std::uint32_t revision = 0) {
  if (plan.paths.is_empty() || table_port == kNoPort) return table_port;
  const PortIndex path_port = find_path_port(plan, position, revision);
  return path_port == kNoPort ? table_port : path_port;
}

/// Starts loading what apply_weighted_path will read first.
inline void prefetch_weighted_path(const EpochPlan& plan, EndpointId endpoint) {
  if (!plan.paths.is_empty()) prefetch(&plan.paths.choices[endpoint]);
}

}  // namespace orbitwarp
