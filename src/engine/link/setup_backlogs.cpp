#include "engine/link/setup_backlogs.h"

#include "model/plan/routes/route_setups.h"

namespace orbitwarp {

void SetupBacklogs::begin_epoch() {
  backlogs_.clear();
  latest_end_ns_ = 0;
}

SetupBacklogs::Backlog& SetupBacklogs::open_backlog(const Transmitter& transmitter, TimeNs start_ns,
                                                    TimeNs setup_ns) {
  Backlog& backlog = backlogs_[transmitter.link.queue_index];
  backlog.start_ns = start_ns;
  const LinkParameters parameters = transmitters_.get_parameters(transmitter);
  backlog.end_ns =
      start_ns + setup_ns + get_serialization_ns(parameters.queue_bytes, parameters.rate_bps);
  latest_end_ns_ = std::max(latest_end_ns_, backlog.end_ns);
  return backlog;
}

void SetupBacklogs::add_held_packet(const Event& packet, const Transmitter& transmitter,
                                    TimeNs setup_ns) {
  const TimeNs setup_end_ns = transmitters_.get_plan().start_ns + setup_ns;
  open_backlog(transmitter, setup_end_ns, setup_ns).size_bytes += packet.size_bytes;
}

TimeNs SetupBacklogs::get_uplink_setup_ns(NodeId terminal) const {
  const EpochPlan& plan = transmitters_.get_plan();
  const NodeId index = terminal - scenario_.get_router_count();
  const LinkIndex link = plan.get_standby_satellite(index) == kNoNode ? plan.terminal_links[index]
                                                                      : plan.secondary_links[index];
  return link == kNoLink ? 0 : plan.get_setup_ns(link, terminal);
}

bool SetupBacklogs::has_link_setup(NodeId site) const {
  const EpochPlan& plan = transmitters_.get_plan();
  return std::ranges::any_of(plan.get_ports(site), [&](const Port& port) {
    return port.neighbor < scenario_.get_satellite_count() &&
           plan.links[port.link].previous_index == kNoLink && !plan.links[port.link].is_backup;
  });
}

bool SetupBacklogs::has_neighbor_with_setup(NodeId site) const {
  return std::ranges::any_of(transmitters_.get_plan().get_ports(site), [&](const Port& port) {
    return port.neighbor >= scenario_.get_satellite_count() && has_link_setup(port.neighbor);
  });
}

TimeNs SetupBacklogs::find_earlier_setup_ns(const Event& packet) const {
  const EpochPlan& plan = transmitters_.get_plan();
  const TimeNs created_offset_ns = static_cast<TimeNs>(packet.created_ns) - plan.start_ns;
  // This test spares most drops the cache miss at their flow.
  if (plan.epoch == 0 || created_offset_ns >= std::max(scenario_.gateways.setup_ns,
                                                       scenario_.terminals.get_max_setup_ns())) {
    return 0;
  }
  const auto spans_setup = [&](const SiteTable& sites, TimeNs setup_ns) {
    return sites.hold_during_setup && setup_ns > 0 && created_offset_ns < setup_ns &&
           packet.time_ns >= plan.start_ns + setup_ns;
  };
  const bool spans_gateway_setup = spans_setup(scenario_.gateways, scenario_.gateways.setup_ns);
  const NodeId source = get_packet_source(scenario_.flows[packet.get_flow()], packet.get_packet());
  if (created_offset_ns >= 0) {
    if (source >= scenario_.get_router_count()) {
      const TimeNs setup_ns = get_uplink_setup_ns(source);
      if (spans_setup(scenario_.terminals, setup_ns)) return setup_ns;
    } else if (spans_gateway_setup && (has_link_setup(source) ||
                                       (packet.hop_count > 0 && has_neighbor_with_setup(source)))) {
      return scenario_.gateways.setup_ns;
    }
  }
  // A packet that a satellite has sent to a gateway has made two hops at least.
  const bool is_at_relay = packet.hop_count >= 2 && packet.node >= scenario_.get_satellite_count();
  const bool may_be_held = spans_gateway_setup &&
                           ((is_at_relay && has_link_setup(packet.node)) ||
                            has_gateway_setup_on_route(
                                plan, get_sending_endpoint(packet.get_flow(), packet.get_packet()),
                                source, packet.get_destination(), packet.hop_count));
  return may_be_held ? scenario_.gateways.setup_ns : 0;
}

Outcome SetupBacklogs::attribute_drop(const Event& packet, const Transmitter& transmitter) {
  if (const TimeNs setup_ns = find_earlier_setup_ns(packet); setup_ns > 0) {
    Backlog& backlog = open_backlog(transmitter, packet.time_ns, setup_ns);
    backlog.size_bytes =
        std::max<std::int64_t>(backlog.size_bytes - packet.size_bytes,
                               transmitters_.get_parameters(transmitter).queue_bytes);
    return Outcome::kSetupOverflow;
  }
  if (packet.time_ns > latest_end_ns_) return Outcome::kQueueFull;
  const auto entry = backlogs_.find(transmitter.link.queue_index);
  if (entry == backlogs_.end()) return Outcome::kQueueFull;
  Backlog& backlog = entry->second;
  if (packet.time_ns < backlog.start_ns || packet.time_ns > backlog.end_ns ||
      backlog.size_bytes <= 0) {
    return Outcome::kQueueFull;
  }
  backlog.size_bytes -= packet.size_bytes;
  return Outcome::kSetupOverflow;
}

void SetupBacklogs::save_snapshots(SnapshotWriter& writer) const {
  for (const auto& [index, backlog] : backlogs_) {
    transmitters_.write_queue_record(writer, SnapshotKind::kSetupBacklog, index, backlog.end_ns,
                                     view_bytes(std::array{backlog.start_ns, backlog.size_bytes}));
  }
}

void SetupBacklogs::restore_snapshot(NodeId node, ByteReader& payload) {
  const auto [queue, end_ns] = transmitters_.read_queue_record(node, payload);
  if (queue == nullptr) return;
  const auto [start_ns, size_bytes] = payload.read_value<std::array<std::int64_t, 2>>();
  backlogs_[queue - transmitters_.get_array()] = {start_ns, end_ns, size_bytes};
  latest_end_ns_ = std::max(latest_end_ns_, end_ns);
}

}  // namespace orbitwarp
