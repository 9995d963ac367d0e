#include "engine/partition/network_model.h"

#include "base/parallel.h"
#include "model/scenario/schedule.h"

namespace orbitwarp {
namespace {

/// Groups by node the endpoints for which `is_selected(protocol, direction)`.
template <typename Predicate>
GroupedValues<EndpointInfo> group_endpoints(const Scenario& scenario, Predicate is_selected) {
  return group_values<EndpointInfo>(scenario.get_node_count(), [&](auto emit) {
    for (FlowId id = 0; id < scenario.flows.size(); ++id) {
      const Flow& flow = scenario.flows[id];
      const Protocol protocol = scenario.traffic[flow.table].protocol;
      const std::array ends = {flow.source, flow.destination};
      for (const std::uint8_t direction : {0, 1}) {
        if (!is_selected(protocol, direction)) continue;
        emit(ends[direction], EndpointInfo{id, ends[1 - direction], flow.table, flow.packet_bytes,
                                           direction, protocol});
      }
    }
  });
}

bool is_source(Protocol protocol, unsigned direction) {
  return protocol != Protocol::kTcp && direction == 0;
}

bool is_receiver(Protocol protocol, unsigned direction) {
  return protocol != Protocol::kUdp || direction == 1;
}

}  // namespace

NetworkModel::NetworkModel(const Scenario& scenario, const Ephemeris& ephemeris,
                           const Planner& planner)
    : scenario(scenario),
      ephemeris(ephemeris),
      planner(planner),
      link_classes(make_link_classes(scenario)),
      queue_table(make_queue_table(scenario)),
      failures(scenario),
      receiver_ordinals(2 * scenario.flows.size()) {
  for (const SchemePhase& phase : list_routing_phases(scenario)) {
    if (const Forwarder* const phase_forwarder = planner.get_forwarder(phase.first_epoch))
      max_node_state_bytes =
          std::max(max_node_state_bytes, phase_forwarder->get_node_state_bytes());
  }
  select_routing_scheme(0);
  constexpr std::size_t kFlowCostNs = 100;
  const ThreadBudget threads;
  threads.run_tasks(2, scenario.flows.size() * kFlowCostNs, [&](std::size_t task) {
    (task == 0 ? sources : receivers) =
        group_endpoints(scenario, task == 0 ? is_source : is_receiver);
  });
  for (const Flow& flow : scenario.flows) total_source_rate_pps += flow.rate_pps;
  run_in_chunks(scenario.get_node_count(), [&](NodeId node) {
    std::uint32_t ordinal = 0;
    for (const EndpointInfo& endpoint : receivers[node]) {
      receiver_ordinals[2 * endpoint.flow + endpoint.direction] = ordinal++;
    }
  });
}

void NetworkModel::select_routing_scheme(Epoch epoch) const {
  if (forwarder == planner.get_forwarder(epoch) &&
      distributed_scheme == planner.get_distributed_scheme(epoch))
    return;
  forwarder = planner.get_forwarder(epoch);
  unconditional_forwarder =
      forwarder != nullptr && forwarder->keeps_idle_planned_port() ? nullptr : forwarder;
  distributed_scheme = planner.get_distributed_scheme(epoch);
  has_packet_decisions =
      distributed_scheme != nullptr || (forwarder != nullptr && !forwarder->is_constant_per_flow());
}

}  // namespace orbitwarp
