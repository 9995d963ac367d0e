#include "engine/forwarding/router_agents.h"

#include "base/current_exception.h"
#include "model/scenario/schedule.h"

namespace orbitwarp {
namespace {

/// A larger state takes several records, since a record must fit an inbox.
constexpr std::size_t kStateBytesPerRecord = 1 << 20;
// The keys of the two kinds of kAgentWakeup, which precede and follow all packets.
constexpr std::uint64_t kStatusKey = 0;
constexpr std::uint64_t kTimerKey = UINT64_MAX;

Event make_wakeup(NodeId router, TimeNs time_ns, std::uint64_t key) {
  return make_node_timer(time_ns, router, NodeTimer::kAgentWakeup, key);
}

}  // namespace

void RouterAgents::run_callbacks(AgentHost& host, TimeNs now_ns, auto call_agent) {
  context_.select_router(host, now_ns);
  try {
    call_agent();
  } catch (...) {
    const Scenario& scenario = state_.model.scenario;
    // No scheme can replace a distributed one.
    throw Error("routing scheme '{}' in epoch {}: node {} at {} ns: {}",
                list_routing_phases(scenario).back().name.value, now_ns / scenario.epoch_ns,
                host.router, now_ns, describe_current_exception());
  }
  if (host.is_wakeup_stale) schedule_wakeup(host);
}

void RouterAgents::schedule_wakeup(AgentHost& host) {
  host.is_wakeup_stale = false;
  const TimeNs wakeup_ns = host.timers.get_next_expiry_ns();
  if (wakeup_ns >= std::min(host.wakeup_ns, state_.end_ns)) return;
  host.wakeup_ns = wakeup_ns;
  state_.queue.schedule(make_wakeup(host.router, wakeup_ns, kTimerKey));
}

void RouterAgents::begin_epoch(const EpochPlan& plan, std::span<const NodeId> nodes) {
  context_.begin_epoch(plan);
  is_suspended_ = true;
  hosts_.clear();
  ports_.clear();
  // The hosts point into `ports_`.
  ports_.reserve(plan.ports.size());
  for (const NodeId router : nodes) {
    if (router >= router_count_) break;
    const std::size_t first_port = ports_.size();
    for (const Port& port : plan.get_ports(router)) {
      const Link& link = plan.links[port.link];
      const LinkParameters parameters = plan.get_parameters(port.link, router);
      ports_.push_back({.neighbor = port.neighbor,
                        .delay_ns = link.midpoint_delay_ns,
                        .rate_bps = parameters.rate_bps,
                        .max_queue_delay_ns =
                            get_serialization_ns(parameters.queue_bytes, parameters.rate_bps)});
    }
    hosts_.push_back({.ports = std::span(ports_).subspan(first_port),
                      .transmitters = state_.transmitters.get_first(router),
                      .router = router});
  }
  for (AgentHost& host : hosts_)
    addresses_[host.router] = {&host, nullptr, host.ports.data(), host.transmitters};
}

void RouterAgents::restore_snapshot(NodeId router, ByteReader& payload) {
  const auto offset = payload.read_value<std::uint64_t>();
  const ByteView part = payload.get_remaining();
  Bytes& state = get_host(router).saved_state;
  state.resize(std::max(state.size(), offset + part.size()));
  state.replace(offset, part.size(), part);
}

void RouterAgents::resume_agents() {
  is_suspended_ = false;
  const bool begins_epoch = state_.resume_ns == state_.start_ns;
  for (AgentHost& host : hosts_) {
    // Within an epoch, a change of the status at `resume_ns` is an ordinary event.
    run_callbacks(host, begins_epoch ? state_.start_ns : state_.resume_ns - 1, [&] {
      if (const Bytes state = std::exchange(host.saved_state, {}); !state.empty()) {
        StateArchive archive(state);
        archive(host.timers, host.known_links);
        if (auto retained = retained_agents_.extract(host.router)) {
          host.agent = std::move(retained.mapped());
        } else {
          host.agent = state_.model.distributed_scheme->create_agent();
          archive(*host.agent);
        }
        if (!begins_epoch) archive_epoch_state(host, archive, /*is_restored=*/true);
      }
      update_status(host, begins_epoch);
    });
  }
}

void RouterAgents::archive_epoch_state(AgentHost& host, StateArchive& archive, bool is_restored) {
  host.agent->declare_epoch_state(archive);
  for (Transmitter& port : std::span(host.transmitters, host.ports.size())) {
    TimeNs limit_ns = state_.transmitters.get_bypass_limit_ns(port);
    archive(limit_ns);
    if (is_restored) state_.transmitters.set_bypass_limit(port, limit_ns);
  }
}

void RouterAgents::save_snapshots(SnapshotWriter& writer, TimeNs time_ns) {
  for (AgentHost& host : hosts_) {
    if (host.agent == nullptr) continue;
    StateArchive archive;
    run_callbacks(host, time_ns - 1, [&] {
      archive(host.timers, host.known_links, *host.agent);
      if (time_ns < state_.end_ns) archive_epoch_state(host, archive, /*is_restored=*/false);
    });
    if (state_.options.retains_agents) retained_agents_[host.router] = std::move(host.agent);
    host.agent.reset();
    const ByteView state = archive.get_saved_bytes();
    for (std::uint64_t offset = 0; offset < state.size(); offset += kStateBytesPerRecord) {
      writer.write_record(host.router, SnapshotKind::kRouterAgent, [&](Bytes& payload) {
        append_value(payload, offset);
        payload += state.substr(offset, kStateBytesPerRecord);
      });
    }
  }
}

TimeNs RouterAgents::get_appearance_ns(const AgentHost& host, const RouterPort& port) const {
  const EpochPlan& plan = state_.transmitters.get_plan();
  const GatewayBackup* const backup =
      plan.find_gateway_backup(plan.get_ports(host.router)[&port - host.ports.data()].link);
  return backup == nullptr ? 0 : backup->detected_ns;
}

void RouterAgents::schedule_status_update(const AgentHost& host) {
  const FailureSchedule& failures = state_.model.failures;
  const TimeNs now_ns = context_.get_time_ns();
  TimeNs next_ns = state_.end_ns;
  const auto add_interval = [&](TimeNs start_ns, TimeNs stop_ns) {
    const TimeNs change_ns = start_ns > now_ns ? start_ns : stop_ns;
    if (change_ns > now_ns) next_ns = std::min(next_ns, change_ns);
  };
  for (const Downtime* failure : failures.get_failures(host.router))
    add_interval(failure->start_ns, failure->stop_ns);
  for (const RouterPort& port : host.ports) {
    for (const Downtime* failure : failures.list_port_failures(host.router, port.neighbor))
      add_interval(failure->start_ns + failure->detection_ns, failure->stop_ns);
    add_interval(0, get_appearance_ns(host, port));
  }
  if (next_ns < state_.end_ns) state_.queue.schedule(make_wakeup(host.router, next_ns, kStatusKey));
}

void RouterAgents::update_status(AgentHost& host, bool begins_epoch) {
  const FailureSchedule& failures = state_.model.failures;
  const TimeNs now_ns = context_.get_time_ns();
  host.is_wakeup_stale = true;
  schedule_status_update(host);
  if (failures.is_failed(host.router, now_ns)) {
    host.agent.reset();
    host.timers = {};
    return host.known_links.clear();
  }
  for (RouterPort& port : host.ports) {
    port.is_up =
        now_ns >= get_appearance_ns(host, port) &&
        std::ranges::none_of(failures.list_port_failures(host.router, port.neighbor),
                             [&](const Downtime* failure) { return failure->is_detected(now_ns); });
  }

  const bool is_new = host.agent == nullptr;
  if (is_new || begins_epoch) {
    for (Transmitter& port : std::span(host.transmitters, host.ports.size()))
      state_.transmitters.set_bypass_limit(port, kNoBypass);
    if (is_new) {
      host.agent = state_.model.distributed_scheme->create_agent();
      host.agent->start_router(context_);
    }
    host.agent->begin_epoch(context_);
  }
  addresses_[host.router].agent = host.agent.get();
  report_link_changes(host);
}

void RouterAgents::report_link_changes(AgentHost& host) {
  const auto report = [&](NodeId neighbor, LinkChange change) {
    host.agent->handle_link_change(context_, neighbor, change);
  };
  std::erase_if(host.known_links, [&](const auto& link) {
    const bool has_ended = context_.find_port(link.first) == kNoPort;
    if (has_ended) report(link.first, LinkChange::kEnded);
    return has_ended;
  });
  for (const RouterPort& port : host.ports) {
    const auto [link, is_new] = host.known_links.try_emplace(port.neighbor, false);
    if (std::exchange(link->second, port.is_up) == port.is_up) continue;
    const LinkChange change = port.is_up ? LinkChange::kRecovered : LinkChange::kFailed;
    report(port.neighbor, is_new ? LinkChange::kAppeared : change);
  }
}

void RouterAgents::execute_event(Event& event) {
  AgentHost& host = get_host(event.node);
  const TimeNs now_ns = event.time_ns;
  if (event.kind == EventKind::kControlPacket) {
    if (!event.is_at_destination()) return control_packets_.offer_held_packet(event);
    if (host.agent == nullptr) return state_.attachments.release(event);
    const ByteView content = control_packets_.receive_message(event);
    run_callbacks(host, now_ns, [&] {
      host.agent->handle_message(context_, event.get_control_sender(), content);
    });
  } else if (event.key == kStatusKey) {
    run_callbacks(host, now_ns, [&] { update_status(host, /*begins_epoch=*/false); });
  } else {
    if (host.wakeup_ns == now_ns) host.wakeup_ns = kInfiniteTime;
    host.is_wakeup_stale = true;
    run_callbacks(host, now_ns, [&] {
      while (host.timers.get_next_expiry_ns() == now_ns) {
        host.agent->handle_timer(context_, host.timers.take_next_timer());
      }
    });
  }
}

[[gnu::flatten]] Transmitter* RouterAgents::choose_transmitter(Event& packet,
                                                               const Transmitter* planned,
                                                               NodeId target) {
  AgentHost& host = get_host(packet.node);
  const PortIndex planned_port = planned == nullptr ? kNoPort : planned - host.transmitters;
  if (planned != nullptr && !packet.has_routing_header &&
      !state_.transmitters.needs_decision(*planned, packet.time_ns)) {
    return host.transmitters + planned_port;
  }
  RoutedPacket routed{.destination = packet.get_destination(),
                      .target = target,
                      .flow = packet.get_flow(),
                      .planned_port = planned_port,
                      .id = packet.get_packet(),
                      .size_bytes = static_cast<std::uint16_t>(packet.size_bytes),
                      .hop_count = static_cast<std::uint8_t>(packet.hop_count),
                      .header = state_.attachments.get_routing_header(packet)};
  PortIndex port = kNoPort;
  run_callbacks(host, packet.time_ns, [&] {
    port = host.agent->choose_port(context_, routed);
    if (port != kNoPort) context_.validate_next_hop(port, target);
  });
  if (port == kNoPort) return nullptr;
  state_.attachments.set_routing_header(packet, routed.header);
  return host.transmitters + port;
}

}  // namespace orbitwarp
