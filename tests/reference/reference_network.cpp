#include "reference_network.h"

#include <cmath>

#include "base/random.h"
#include "model/orbit/site_conditions.h"
#include "model/plan/routes/route_setups.h"
#include "reference_paths.h"

namespace orbitwarp::reference {

Network::Network(const Scenario& scenario)
    : scenario_(scenario), ephemeris_(scenario), planner_(scenario, ephemeris_, 1) {
  if (scenario.beams) cell_grid_.emplace(scenario.beams->cell_diameter_km);
}

void Network::start_next_epoch() {
  const Epoch epoch = epochs_.size();
  std::vector<LinkCounters> counters;
  if (planner_.needs_counters() && epoch >= 2) counters = epochs_[epoch - 2].counters;
  const EpochPlan plan = planner_.plan_next_epoch(
      arena_, counters, epoch >= 2 ? epochs_[epoch - 2].created_bytes : CreatedBytes());
  EpochState state{.plan = plan, .routes = revise_routes(plan)};
  for (LinkIndex index = 0; index < state.plan.links.size(); ++index) {
    const Link& link = state.plan.links[index];
    const LinkState* previous = epoch == 0 ? nullptr : find_link(link.node_a, link.node_b);
    state.links[{link.node_a, link.node_b}] = {index, previous ? previous->first_epoch : epoch};
    if (is_terminal(link.node_b)) state.satellites_by_site.emplace(link.node_b, link.node_a);
  }
  state.counters.resize(2 * state.links.size());
  state.created_bytes.resize(2 * scenario_.flows.size());
  epochs_.push_back(std::move(state));
  if (scenario_.schedule.changes_routing_at(epoch)) node_states_.clear();
  divide_beams();
  restart_access_links();
}

EpochRoutes Network::revise_routes(const EpochPlan& plan) const {
  const DistributedScheme* const scheme = planner_.get_distributed_scheme(plan.epoch);
  if (!scenario_.routing.replan ||
      (scheme != nullptr && scheme->get_plan_use() != PlanUse::kRevisedDistances)) {
    return {scenario_, plan, nullptr};
  }
  return {scenario_, plan, [&](NodeId node, NodeId other_node, TimeNs time_ns) {
            return is_known_down(node, other_node, time_ns, plan.start_ns) ||
                   is_known_down(other_node, node, time_ns, plan.start_ns);
          }};
}

CellId Network::get_cell(NodeId terminal) const {
  return cell_grid_.value().find_site_cell(scenario_.get_site(terminal),
                                           get_epoch() * scenario_.epoch_ns);
}

void Network::divide_beams() {
  if (!scenario_.beams) return;
  epochs_.back().cells = divide_beams_among_links(/*includes_backups=*/false);
  epochs_.back().cells.merge(divide_beams_among_links(/*includes_backups=*/true));
}

Network::CellStates Network::divide_beams_among_links(bool includes_backups) const {
  const __int128_t beam_bps = scenario_.terminals.downlink_bps;
  CellStates cells;
  std::map<NodeId, std::map<CellId, std::int64_t>> terminal_counts;
  for (const auto& [terminal, satellite] : epochs_.back().satellites_by_site) {
    if (includes_backups ||
        !epochs_.back().plan.links[find_link(satellite, terminal)->index].is_backup)
      ++terminal_counts[satellite][get_cell(terminal)];
  }
  for (auto& [satellite, counts] : terminal_counts) {
    // Each round divides the remaining beams, and then removes one cell that has a whole beam.
    for (std::int64_t beam_count = scenario_.beams->per_satellite;; --beam_count) {
      std::int64_t total_count = 0;
      for (const auto& [cell, count] : counts) total_count += count;
      CellId full_cell = kNoCell;
      for (const auto& [cell, count] : counts) {
        const __int128_t rate_bps = std::min(beam_bps, beam_bps * beam_count * count / total_count);
        cells[{satellite, cell}].rate_bps = static_cast<std::int64_t>(rate_bps);
        if (rate_bps == beam_bps) full_cell = cell;
      }
      if (counts.erase(full_cell) == 0) break;
    }
  }

  std::map<CellId, __int128_t> sums_bps;
  for (const auto& [key, cell] : cells) sums_bps[key.second] += cell.rate_bps;
  const __int128_t limit_bps = scenario_.beams->per_cell * beam_bps;
  for (auto& [key, cell] : cells) {
    const __int128_t rate_bps =
        cell.rate_bps * limit_bps / std::max(limit_bps, sums_bps[key.second]);
    const bool continues = get_epoch() > 0 && epochs_[get_epoch() - 1].cells.contains(key);
    cell = {std::max<std::int64_t>(1, static_cast<std::int64_t>(rate_bps)),
            continues ? epochs_[get_epoch() - 1].cells.at(key).first_epoch : get_epoch()};
  }
  return cells;
}

const LinkState* Network::find_link(NodeId from, NodeId to) const {
  const auto link = epochs_.back().links.find(std::minmax(from, to));
  return link == epochs_.back().links.end() ? nullptr : &link->second;
}

LinkCounters& Network::get_counters(NodeId from, NodeId to) {
  return epochs_.back().counters[2 * find_link(from, to)->index + (from < to ? 0 : 1)];
}

LinkSettings Network::get_link_settings(NodeId from, NodeId to) const {
  const auto [node_a, node_b] = std::minmax(from, to);
  for (const TerrestrialLink& link : scenario_.terrestrial_links) {
    if (link.node_a != node_a || link.node_b != node_b) continue;
    const TerrestrialTable& table = scenario_.terrestrial_tables[link.table];
    return {table.rate_bps, table.queue_bytes, table.loss_probability, table.queue};
  }
  if (is_terminal(to) && scenario_.beams) {
    return {epochs_.back().cells.at({from, get_cell(to)}).rate_bps, scenario_.terminals.queue_bytes,
            scenario_.terminals.loss_probability, scenario_.terminals.queues[kDownlink]};
  }
  if (node_b >= scenario_.get_satellite_count()) {
    const SiteTable& table = scenario_.get_site_table(node_b);
    return {from > to ? table.uplink_bps : table.downlink_bps, table.queue_bytes,
            table.loss_probability, table.queues[from > to ? kUplink : kDownlink]};
  }
  const LaserSettings& lasers = scenario_.lasers;
  const auto get_rate_bps = [&](NodeId satellite) {
    for (const ShellLaserRate& shell : lasers.shell_rates) {
      if (shell.first_satellite <= satellite && satellite < shell.end_satellite)
        return shell.rate_bps;
    }
    return lasers.rate_bps;
  };
  return {std::min(get_rate_bps(from), get_rate_bps(to)), lasers.queue_bytes,
          lasers.loss_probability, lasers.queue};
}

TimeNs Network::get_delay_ns(NodeId from, NodeId to, TimeNs send_ns) const {
  const EpochPlan& plan = epochs_.back().plan;
  return apply_delay_trace(
      scenario_, from, to, send_ns,
      plan.get_delay_ns(ephemeris_, plan.links[find_link(from, to)->index], send_ns));
}

TimeNs Network::get_setup_end_ns(NodeId from, NodeId to) const {
  if (!is_ground_link(from, to)) return 0;
  const NodeId site = std::max(from, to);
  if (const EpochPlan& plan = epochs_.back().plan;
      plan.links[find_link(from, to)->index].is_backup) {
    return plan.get_takeover_ns(find_link(from, to)->index) +
           draw_backup_setup_lengths(scenario_, site, get_epoch())[get_direction(from, to)];
  }
  const bool is_new = find_link(from, to)->first_epoch == get_epoch();
  return get_epoch() * scenario_.epoch_ns + draw_setup_lengths(scenario_, std::max(from, to),
                                                               get_epoch(),
                                                               is_new)[get_direction(from, to)];
}

NodeId Network::get_target(NodeId site, Epoch epoch) const {
  if (!is_terminal(site)) return site;
  const EpochPlan& plan = epochs_[epoch].plan;
  const LinkIndex link = plan.terminal_links[site - scenario_.get_router_count()];
  return link == kNoLink ? kNoNode : plan.links[link].node_a;
}

NodeId Network::get_standby_satellite(NodeId site) const {
  if (get_epoch() == 0 || get_target(site, get_epoch()) == get_target(site, get_epoch() - 1))
    return kNoNode;
  const auto [begin, end] = epochs_.back().satellites_by_site.equal_range(site);
  for (const auto& [_, satellite] : std::ranges::subrange(begin, end)) {
    if (satellite != get_target(site, get_epoch()) &&
        find_link(satellite, site)->first_epoch < get_epoch()) {
      return satellite;
    }
  }
  return kNoNode;
}

NodeId Network::find_backup(NodeId site, TimeNs time_ns) const {
  if (time_ns < epochs_.back().plan.get_backup_start_ns(site)) return kNoNode;
  const auto first = epochs_.back().satellites_by_site.lower_bound(site);
  return first->second != get_target(site, get_epoch()) ? first->second : std::next(first)->second;
}

NodeId Network::get_serving_target(NodeId site, TimeNs now_ns) const {
  const NodeId primary = get_target(site, get_epoch());
  const NodeId standby = get_standby_satellite(site);
  if (standby == kNoNode || find_link(site, primary)->first_epoch < get_epoch()) return primary;
  return now_ns < std::max(get_setup_end_ns(site, primary), get_setup_end_ns(primary, site))
             ? standby
             : primary;
}

bool Network::has_failed(NodeId node, TimeNs time_ns) const {
  return std::ranges::any_of(scenario_.failures, [&](const Downtime& failure) {
    return std::ranges::binary_search(failure.nodes, node) && failure.start_ns <= time_ns &&
           time_ns < failure.stop_ns;
  });
}

TimeNs Network::get_next_failure_ns(NodeId node, TimeNs time_ns) const {
  TimeNs next_ns = kInfiniteTime;
  for (const Downtime& failure : scenario_.failures) {
    if (failure.start_ns > time_ns && has_failed(node, failure.start_ns)) {
      next_ns = std::min(next_ns, failure.start_ns);
    }
  }
  return next_ns;
}

bool Network::includes_link(const Downtime& failure, NodeId from, NodeId to) const {
  const std::array ends = {std::min(from, to), std::max(from, to)};
  const auto bits = draw_random_bits(scenario_.seed, RandomPurpose::kLaserFailures, ends[0],
                                     ends[1], &failure - scenario_.failures.data());
  return std::ranges::count(failure.links, ends) > 0 ||
         (ends[1] < scenario_.get_satellite_count() &&
          to_unit_interval(bits[0]) < failure.laser_fraction);
}

bool Network::has_link_since(NodeId from, NodeId to, TimeNs time_ns) const {
  const LinkState* link = find_link(from, to);
  return link != nullptr && link->first_epoch <= time_ns / scenario_.epoch_ns;
}

bool Network::has_link_failed(NodeId from, NodeId to, TimeNs from_ns, TimeNs to_ns) const {
  return std::ranges::any_of(scenario_.failures, [&](const Downtime& failure) {
    return std::max(failure.start_ns, from_ns) < std::min(failure.stop_ns, to_ns + 1) &&
           includes_link(failure, from, to);
  });
}

bool Network::is_known_down(NodeId router, NodeId neighbor, TimeNs now_ns, TimeNs ended_ns) const {
  return std::ranges::any_of(scenario_.failures, [&](const Downtime& failure) {
    return now_ns - failure.start_ns >= failure.detection_ns &&
           std::max(now_ns, ended_ns) < failure.stop_ns &&
           (std::ranges::binary_search(failure.nodes, neighbor) ||
            includes_link(failure, router, neighbor));
  });
}

std::vector<RouterPort> Network::list_router_ports(NodeId router, TimeNs now_ns) const {
  const EpochPlan& plan = epochs_.back().plan;
  std::vector<RouterPort> ports;
  for (const Port& port : plan.get_ports(router)) {
    const bool is_up =
        !is_known_down(router, port.neighbor, now_ns) && !is_unused_backup(plan, port, now_ns);
    const LinkRate rate = get_link_rate(router, port.neighbor);
    ports.push_back({port.neighbor, is_up, plan.links[port.link].midpoint_delay_ns, rate.rate_bps,
                     rate.get_serialization_ns(rate.queue_bytes)});
  }
  return ports;
}

Network::Transmitter& Network::get_transmitter(NodeId from, NodeId to) {
  if (is_terminal(to) && scenario_.beams) {
    const CellId cell = get_cell(to);
    return cell_transmitters_[{from, cell, epochs_.back().cells.at({from, cell}).first_epoch}];
  }
  if (is_terminal(to)) return transmitters_[{from, kNoNode, 0}];
  return transmitters_[{from, to, find_link(from, to)->first_epoch}];
}

TimeNs Network::get_queue_delay_ns(NodeId from, NodeId to, TimeNs now_ns) {
  const std::int64_t stored_bytes = disciplines.count_stored_bytes(from, to);
  return get_wait_ns(from, to, now_ns) +
         (stored_bytes == 0 ? 0 : get_link_rate(from, to).get_serialization_ns(stored_bytes));
}

TimeNs Network::get_wait_ns(NodeId from, NodeId to, TimeNs now_ns) {
  const Transmitter& transmitter = get_transmitter(from, to);
  if (get_next_failure_ns(from, transmitter.last_enqueue_ns) <= now_ns) return 0;
  return std::max(now_ns, transmitter.get_busy_until_ns()) - now_ns;
}

std::int64_t Network::scale_by_elevation(__int128_t value, NodeId from, NodeId to) const {
  const auto [satellite, site] = std::minmax(from, to);
  const NodeId satellite_count = scenario_.get_satellite_count();
  if (site < satellite_count || satellite >= satellite_count) return value;
  const TimeNs midpoint_ns = get_epoch() * scenario_.epoch_ns + scenario_.epoch_ns / 2;
  std::optional<std::int64_t> rate_ppm;
  for (const RateStep& step : scenario_.get_site_table(site).rate_steps) {
    if (!rate_ppm ||
        ephemeris_.get_elevation_deg(site, satellite, midpoint_ns) >= step.elevation_deg)
      rate_ppm = step.rate_ppm;
  }
  return value * rate_ppm.value_or(1'000'000) / 1'000'000;
}

Network::LinkRate Network::get_link_rate(NodeId from, NodeId to,
                                         std::optional<TimeNs> time_ns) const {
  const LinkSettings settings = get_link_settings(from, to);
  const bool has_trace = find_rate_trace(from, to) != nullptr;
  __int128_t rate_bps =
      has_trace ? scenario_.terminals.get_rate_bps(get_direction(from, to)) : settings.rate_bps;
  __int128_t queue_bytes =
      settings.queue_bytes.value_or(std::max<std::int64_t>(150'000, rate_bps * 3 / 2000));
  const std::uint32_t condition_ppm = get_condition_ppm(from, to, time_ns);
  if (!has_trace) rate_bps = std::max<std::int64_t>(1, scale_by_elevation(rate_bps, from, to));
  if (is_terminal(to) && !has_trace)
    queue_bytes = __int128_t{scale_by_elevation(queue_bytes, from, to)} * condition_ppm / 1'000'000;
  return {std::max<std::int64_t>(1, rate_bps * condition_ppm / 1'000'000),
          static_cast<std::int64_t>(queue_bytes)};
}

TimeNs Network::serve_packet(FineTime& busy_until, TimeNs start_ns, int size_bytes,
                             std::int64_t rate_bps) {
  const FineTime duration =
      std::max(static_cast<FineTime>(std::ldexp(8e9 * size_bytes / rate_bps, 32)),
               (LinkRate{rate_bps, 0}.get_serialization_ns(size_bytes) - 1) * kFineUnitsPerNs + 1);
  busy_until = std::max(busy_until, start_ns * kFineUnitsPerNs) + duration;
  return round_up(busy_until);
}

void Network::record_wait(NodeId from, NodeId to, TimeNs wait_ns) {
  TimeNs& max_queue_ns = get_counters(from, to).max_queue_ns;
  max_queue_ns = std::max(max_queue_ns, wait_ns);
}

std::optional<TimeNs> Network::enqueue_packet(NodeId from, NodeId to, int size_bytes,
                                              TimeNs now_ns) {
  if (find_rate_trace(from, to) != nullptr)
    return replay_trace(from, to, size_bytes, now_ns, now_ns);
  const LinkRate rate = get_link_rate(from, to, now_ns);
  const TimeNs queue_ns = get_wait_ns(from, to, now_ns);
  if (queue_ns > rate.get_serialization_ns(rate.queue_bytes)) return std::nullopt;
  record_wait(from, to, queue_ns);
  Transmitter& transmitter = get_transmitter(from, to);
  transmitter.last_enqueue_ns = now_ns;
  if (queue_ns == 0) transmitter.busy_until = 0;
  return serve_packet(transmitter.busy_until, now_ns, size_bytes, rate.rate_bps);
}

std::uint64_t Network::count_rounding_steps(NodeId from, NodeId to) {
  const Transmitter& transmitter = get_transmitter(from, to);
  return 32 * (transmitter.get_busy_until_ns() * kFineUnitsPerNs - transmitter.busy_until) /
         kFineUnitsPerNs;
}

Network::SetupBacklog& Network::get_backlog(NodeId from, NodeId to) {
  SetupBacklog& backlog = get_transmitter(from, to).backlog;
  if (backlog.epoch != get_epoch()) backlog = {get_epoch()};
  return backlog;
}

Network::SetupBacklog& Network::open_backlog(NodeId from, NodeId to, TimeNs start_ns,
                                             TimeNs setup_ns) {
  const LinkRate rate = get_link_rate(from, to);
  SetupBacklog& backlog = get_backlog(from, to);
  backlog.start_ns = start_ns;
  backlog.end_ns = start_ns + setup_ns + rate.get_serialization_ns(rate.queue_bytes);
  return backlog;
}

void Network::add_held_packet(const Packet& packet, NodeId to) {
  const NodeId from = packet.last_node;
  const TimeNs end_ns = get_setup_end_ns(from, to);
  open_backlog(from, to, end_ns, end_ns % scenario_.epoch_ns).size_bytes += packet.size_bytes;
}

bool Network::is_site_in_setup(NodeId site, TimeNs time_ns) const {
  return std::ranges::any_of(epochs_.back().plan.get_ports(site), [&](const Port& port) {
    return port.neighbor < scenario_.get_satellite_count() &&
           !epochs_.back().plan.links[port.link].is_backup &&
           time_ns < get_setup_end_ns(site, port.neighbor);
  });
}

std::optional<TimeNs> Network::find_earlier_setup_ns(const Packet& packet, TimeNs now_ns) const {
  const TimeNs boundary_ns = get_epoch() * scenario_.epoch_ns;
  const auto has_held = [&](NodeId site) {
    if (site < scenario_.get_satellite_count() || is_terminal(site)) return false;
    const SiteTable& sites = scenario_.get_site_table(site);
    return sites.hold_during_setup && now_ns >= boundary_ns + sites.setup_ns &&
           is_site_in_setup(site, std::max(packet.created_ns, boundary_ns));
  };
  const NodeId source = get_packet_source(scenario_.flows[packet.flow], packet.packet);
  if (packet.created_ns >= boundary_ns) {
    if (is_terminal(source) && scenario_.terminals.hold_during_setup) {
      const NodeId standby = get_standby_satellite(source);
      const NodeId satellite = standby != kNoNode ? standby : get_target(source, get_epoch());
      const TimeNs end_ns = satellite == kNoNode ? 0 : get_setup_end_ns(source, satellite);
      if (packet.created_ns < end_ns && end_ns <= now_ns) return end_ns - boundary_ns;
    }
    if (has_held(source)) return scenario_.get_site_table(source).setup_ns;
    if (packet.hop_count > 0 && !is_terminal(source) &&
        std::ranges::any_of(epochs_.back().plan.get_ports(source), has_held, &Port::neighbor))
      return scenario_.gateways.setup_ns;
  }
  if (packet.hop_count >= 2 && has_held(packet.last_node)) return scenario_.gateways.setup_ns;
  const TimeNs setup_end_ns = boundary_ns + scenario_.gateways.setup_ns;
  if (scenario_.gateways.hold_during_setup && packet.created_ns < setup_end_ns &&
      setup_end_ns <= now_ns &&
      has_gateway_setup_on_route(
          epochs_.back().plan, get_sending_endpoint(packet.flow, packet.packet), source,
          get_packet_destination(scenario_.flows[packet.flow], packet.packet), packet.hop_count)) {
    return scenario_.gateways.setup_ns;
  }
  return std::nullopt;
}

Outcome Network::count_overflow(const Packet& packet, NodeId to, TimeNs now_ns) {
  const NodeId from = packet.last_node;
  ++get_counters(from, to).drops;
  if (const std::optional setup_ns = find_earlier_setup_ns(packet, now_ns)) {
    SetupBacklog& backlog = open_backlog(from, to, now_ns, *setup_ns);
    backlog.size_bytes =
        std::max(backlog.size_bytes - packet.size_bytes, get_link_rate(from, to).queue_bytes);
    return Outcome::kSetupOverflow;
  }
  SetupBacklog& backlog = get_backlog(from, to);
  if (now_ns < backlog.start_ns || now_ns > backlog.end_ns || backlog.size_bytes <= 0)
    return Outcome::kQueueFull;
  backlog.size_bytes -= packet.size_bytes;
  return Outcome::kSetupOverflow;
}

TimeNs Network::get_update_lag_ns(NodeId router, Epoch epoch) const {
  return draw_route_lag_ns(router, epoch, scenario_.routing.update_delay_ns,
                           scenario_.routing.update_jitter_ns);
}

TimeNs Network::draw_route_lag_ns(NodeId router, Epoch epoch, TimeNs delay_ns,
                                  TimeNs jitter_ns) const {
  const DistributedScheme* const scheme = get_distributed_scheme();
  if (scheme != nullptr && scheme->get_plan_use() == PlanUse::kNone) return 0;
  const auto bits =
      draw_random_bits(scenario_.seed, RandomPurpose::kRouteUpdateJitter, router, epoch);
  return delay_ns + static_cast<TimeNs>(to_bounded_integer(bits[0], jitter_ns));
}

NodeId Network::get_planned_next_hop(const Packet& packet, NodeId target, Epoch epoch,
                                     TimeNs time_ns) const {
  const EpochState& state = epochs_[epoch];
  const NodeId next_hop = state.routes.get_next_hop(packet.last_node, target, time_ns);
  const Flow& flow = scenario_.flows[packet.flow];
  if (next_hop == kNoNode ||
      target != get_target(get_packet_destination(flow, packet.packet), epoch))
    return next_hop;
  const NodeId source = get_packet_source(flow, packet.packet);
  std::vector<NodeId> nodes =
      draw_weighted_path(scenario_, state.plan, packet, get_target(source, epoch), target);
  if (is_terminal(source)) nodes.insert(nodes.begin(), source);
  const std::size_t index = packet.hop_count;
  const bool is_on_path = index + 1 < nodes.size() && nodes[index] == packet.last_node;
  return is_on_path && state.routes.are_links_up(std::span(nodes).subspan(index), time_ns)
             ? nodes[index + 1]
             : next_hop;
}

NodeId Network::call_forwarder(const Packet& packet, NodeId target, TimeNs now_ns) {
  const NodeId router = packet.last_node;
  const EpochPlan& plan = epochs_.back().plan;
  const std::uint32_t revision =
      plan.revisions.find_revision(now_ns - get_update_lag_ns(router, get_epoch()));
  std::vector<TimeNs> queue_delays_ns;
  for (const Port& port : plan.get_ports(router)) {
    queue_delays_ns.push_back(get_queue_delay_ns(router, port.neighbor, now_ns));
  }
  node_states_[router].resize(planner_.get_forwarder(get_epoch())->get_node_state_bytes());
  const PortIndex port =
      planner_.get_forwarder(get_epoch())
          ->choose_port(plan,
                        {router, target, packet.flow, packet.packet, packet.size_bytes, now_ns,
                         queue_delays_ns, node_states_[router], revision, packet.hop_count});
  return port == kNoPort ? kNoNode : plan.get_ports(router)[port].neighbor;
}

std::variant<NodeId, Outcome> Network::choose_next_hop(
    Packet& packet, TimeNs now_ns, const std::function<NodeId(NodeId target)>& ask_agent) {
  const Epoch epoch = get_epoch();
  const NodeId node = packet.last_node;
  const NodeId destination = get_packet_destination(scenario_.flows[packet.flow], packet.packet);
  NodeId target = get_serving_target(destination, now_ns);
  const TimeNs update_ns =
      std::max(scenario_.routing.update_delay_ns, scenario_.handover.location_update_ns);
  const NodeId backup_target = find_backup(destination, now_ns - update_ns);
  if (backup_target != kNoNode) target = backup_target;
  if (backup_target == kNoNode && node == get_standby_satellite(destination) &&
      now_ns < epoch * scenario_.epoch_ns + scenario_.terminals.get_max_setup_ns() + kSecond) {
    return destination;
  }
  if (is_terminal(node)) {
    const NodeId backup = find_backup(node, now_ns);
    const NodeId satellite = backup != kNoNode ? backup : get_serving_target(node, now_ns);
    if (satellite == kNoNode || target == kNoNode) return Outcome::kNoRoute;
    if (satellite != target &&
        epochs_[epoch].routes.get_next_hop(satellite, target, /*time_ns=*/-1) == kNoNode) {
      return Outcome::kNoRoute;
    }
    return satellite;
  }

  Epoch route_epoch = epoch;
  if (epoch > 0 && packet.forwarded_epoch != epoch && backup_target == kNoNode) {
    const NodeId previous_target = get_target(destination, epoch - 1);
    const bool awaits_location_update =
        target != kNoNode && previous_target != kNoNode &&
        now_ns < epoch * scenario_.epoch_ns + scenario_.handover.location_update_ns;
    const TimeNs lag_ns = draw_route_lag_ns(node, epoch, scenario_.routing.boundary_delay_ns,
                                            scenario_.routing.boundary_jitter_ns);
    if (now_ns < epoch * scenario_.epoch_ns + lag_ns) route_epoch = epoch - 1;
    if (route_epoch != epoch || awaits_location_update) target = previous_target;
  }
  if (target == kNoNode) return Outcome::kNoRoute;
  if (target == node) {
    if (find_link(node, destination) != nullptr) return destination;
    if (!scenario_.handover.forward) return Outcome::kStaleRoute;
    packet.forwarded_epoch = epoch;
    return choose_next_hop(packet, now_ns, ask_agent);
  }
  NodeId next_hop = get_planned_next_hop(packet, target, route_epoch,
                                         now_ns - get_update_lag_ns(node, route_epoch));
  if (next_hop != kNoNode && route_epoch == epoch && planner_.get_forwarder(epoch) != nullptr) {
    next_hop = call_forwarder(packet, target, now_ns);
  }
  if (route_epoch == epoch && get_distributed_scheme() != nullptr) next_hop = ask_agent(target);
  if (next_hop == kNoNode) return Outcome::kNoRoute;
  if (find_link(node, next_hop) == nullptr) return Outcome::kStaleRoute;
  return next_hop;
}

}  // namespace orbitwarp::reference
