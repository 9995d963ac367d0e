#include "tools/verify/queue_rules.h"

#include "model/scenario/serialization_time.h"

namespace orbitwarp {

DisciplineBounds bound_discipline(const Scenario& scenario, const HopRecord& hop,
                                  const QueueSettings& queue, const LinkParameters& parameters,
                                  bool has_control_packets) {
  const auto [satellite, site] = std::minmax(hop.from_node, hop.to_node);
  const bool is_ground_link =
      satellite < scenario.get_satellite_count() && site >= scenario.get_satellite_count();
  const bool has_varying_rate =
      is_ground_link && (!scenario.get_site_table(site).rate_steps.empty() ||
                         (scenario.beams && hop.to_node >= scenario.get_router_count()));
  DisciplineBounds bounds{parameters.rate_bps};
  if (has_varying_rate && hop.enqueue_ns / scenario.epoch_ns != hop.send_ns / scenario.epoch_ns)
    bounds.max_rate_bps =
        scenario.get_site_table(site).get_rate_bps(get_direction(hop.from_node, hop.to_node));
  const bool is_fifo = queue.discipline == QueueDiscipline::kDropFront ||
                       queue.discipline == QueueDiscipline::kCodel;
  if (is_fifo && !has_varying_rate && !has_control_packets) {
    // The transmitter has one more packet.
    bounds.max_wait_ns =
        get_serialization_ns(parameters.queue_bytes + kMaxPacketBytes, parameters.rate_bps);
  }
  return bounds;
}

bool has_codel(const Scenario& scenario, NodeId sender) {
  const NodeKind kind = scenario.get_node_kind(sender);
  if (kind == NodeKind::kTerminal) return scenario.terminals.queues[kUplink].has_codel();
  if (kind == NodeKind::kSatellite) {
    return scenario.lasers.queue.has_codel() || scenario.gateways.queues[kDownlink].has_codel() ||
           scenario.terminals.queues[kDownlink].has_codel();
  }
  return (kind == NodeKind::kGateway && scenario.gateways.queues[kUplink].has_codel()) ||
         std::ranges::any_of(scenario.terrestrial_tables, &QueueSettings::has_codel,
                             &TerrestrialTable::queue);
}

}  // namespace orbitwarp
