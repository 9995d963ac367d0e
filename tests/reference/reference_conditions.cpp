// The members of Network that implement docs/access-link.md, and those that serve the queue
// disciplines.
#include "model/orbit/site_conditions.h"
#include "model/scenario/link_traces.h"
#include "reference_network.h"

namespace orbitwarp::reference {

const DirectionSettings& Network::get_direction_settings(NodeId from, NodeId to) const {
  static const DirectionSettings kDefaults;
  if (!is_ground_link(from, to)) return kDefaults;
  return scenario_.get_site_table(std::max(from, to)).access.directions[get_direction(from, to)];
}

const RateTrace* Network::find_rate_trace(NodeId from, NodeId to) const {
  const TerminalTraces* const traces = scenario_.find_traces(std::max(from, to));
  return traces == nullptr ? nullptr : traces->rates[get_direction(from, to)].get();
}

std::optional<FrameSchedule> Network::find_schedule(NodeId from, NodeId to) const {
  const auto [satellite, site] = std::minmax(from, to);
  if (get_target(site, get_epoch()) != satellite || find_rate_trace(from, to) != nullptr)
    return std::nullopt;
  return get_direction_settings(from, to).schedule;
}

bool Network::restarts_link(NodeId from, NodeId to) const {
  const NodeId site = std::max(from, to);
  return is_terminal(site) && scenario_.find_traces(site) == nullptr &&
         scenario_.terminals.restarts_every_epoch(get_direction(from, to));
}

void Network::restart_access_links() {
  const bool restarts_downlinks = scenario_.terminals.restarts_every_epoch(kDownlink);
  for (auto& [key, transmitter] : transmitters_) {
    const auto [from, to, first_epoch] = key;
    if (to == kNoNode ? restarts_downlinks : restarts_link(from, to)) transmitter.busy_until = 0;
  }
  for (auto& [key, transmitter] : cell_transmitters_) {
    if (restarts_downlinks) transmitter.busy_until = 0;
  }
  std::erase_if(access_links_, [&](const auto& entry) {
    const auto [from, to] = entry.first;
    return get_target(std::max(from, to), get_epoch()) != std::min(from, to) ||
           restarts_link(from, to);
  });
  shared_uplinks_.clear();
  for (const auto& [ends, link] : access_links_) {
    if (!is_terminal(ends.first)) continue;
    FineTime& busy_until = get_shared_uplink(ends.first, ends.second);
    busy_until = std::max(busy_until, link.limit_busy_until);
  }
}

Network::FineTime& Network::get_shared_uplink(NodeId terminal, NodeId satellite) {
  return shared_uplinks_[{satellite, scenario_.beams ? get_cell(terminal) : kNoCell}];
}

std::uint32_t Network::get_condition_ppm(NodeId from, NodeId to,
                                         std::optional<TimeNs> time_ns) const {
  if (!is_ground_link(from, to)) return kNominalRatePpm;
  const SiteConditions conditions(scenario_, ephemeris_, get_epoch());
  const NodeId site = std::max(from, to);
  return time_ns && find_rate_trace(from, to) == nullptr
             ? conditions.get_rate_ppm(site, get_direction(from, to), *time_ns)
             : conditions.describe_rates(site).rate_ppm[get_direction(from, to)];
}

double Network::get_loss_probability(NodeId from, NodeId to, TimeNs send_ns) const {
  const std::optional<BurstLoss>& loss = get_direction_settings(from, to).burst_loss;
  if (loss &&
      find_burst_period(scenario_, std::max(from, to), get_direction(from, to), send_ns).is_burst)
    return loss->loss_probability;
  return get_link_settings(from, to).loss_probability;
}

TimeNs Network::get_next_turn_ns(NodeId from, NodeId to) {
  const FrameSchedule schedule = find_schedule(from, to).value();
  return access_links_[{from, to}].last_send_ns - 2 * schedule.frame_ns - schedule.grant_delay_ns +
         1;
}

static TimeNs compute_grant_ns(const FrameSchedule& schedule, TimeNs now_ns) {
  return now_ns - now_ns % schedule.frame_ns + schedule.frame_ns + schedule.grant_delay_ns;
}

bool Network::accepts_request(NodeId from, NodeId to, TimeNs now_ns) {
  const FrameSchedule schedule = find_schedule(from, to).value();
  const TimeNs grant_ns = compute_grant_ns(schedule, now_ns);
  const AccessLink& link = access_links_[{from, to}];
  Transmitter& transmitter = get_transmitter(from, to);
  if (get_wait_ns(from, to, now_ns) == 0) transmitter.busy_until = 0;
  const TimeNs own_ns =
      round_up(is_terminal(from) ? transmitter.busy_until : link.limit_busy_until);
  return own_ns < grant_ns + schedule.frame_ns &&
         (link.grant_ns == grant_ns || now_ns >= get_next_turn_ns(from, to));
}

std::optional<TimeNs> Network::request_grant(NodeId from, NodeId to, int size_bytes,
                                             TimeNs enqueue_ns, TimeNs now_ns) {
  if (!accepts_request(from, to, now_ns)) return std::nullopt;
  const FrameSchedule schedule = find_schedule(from, to).value();
  const TimeNs grant_ns = compute_grant_ns(schedule, now_ns);
  const bool is_uplink = is_terminal(from);
  AccessLink& link = access_links_[{from, to}];
  Transmitter& transmitter = get_transmitter(from, to);
  const LinkRate rate = get_link_rate(from, to, now_ns);
  link.grant_ns = grant_ns;
  transmitter.last_enqueue_ns = now_ns;
  link.last_send_ns = std::max(
      link.last_send_ns, serve_packet(transmitter.busy_until, grant_ns, size_bytes, rate.rate_bps));
  if (schedule.limit_bps || !is_uplink) {
    const std::int64_t beam_bps = scenario_.terminals.downlink_bps;
    __int128_t limit_bps = schedule.limit_bps.value_or(beam_bps);
    if (is_uplink) limit_bps = limit_bps * get_link_settings(to, from).rate_bps / beam_bps;
    limit_bps = std::max<std::int64_t>(1, scale_by_elevation(limit_bps, from, to));
    limit_bps =
        std::max<__int128_t>(1, limit_bps * get_condition_ppm(from, to, now_ns) / 1'000'000);
    if (!is_uplink) limit_bps = std::min<__int128_t>(limit_bps, rate.rate_bps);
    FineTime& busy_until = is_uplink ? get_shared_uplink(from, to) : link.limit_busy_until;
    link.last_send_ns =
        std::max(link.last_send_ns, serve_packet(busy_until, grant_ns, size_bytes, limit_bps));
    link.limit_busy_until = busy_until;
  }
  record_wait(from, to, link.last_send_ns - enqueue_ns - rate.get_serialization_ns(size_bytes));
  return link.last_send_ns;
}

std::optional<TimeNs> Network::replay_trace(NodeId from, NodeId to, int size_bytes,
                                            TimeNs enqueue_ns, TimeNs now_ns) {
  const RateTrace& trace = *find_rate_trace(from, to);
  const LinkRate rate = get_link_rate(from, to, now_ns);
  __int128_t& busy_work = access_links_[{from, to}].busy_work;
  const __int128_t backlog = std::max<__int128_t>(0, busy_work - trace.get_work(now_ns));
  if (backlog > RateTrace::convert_to_work(rate.queue_bytes)) return std::nullopt;
  busy_work = trace.get_work(now_ns) + backlog + RateTrace::convert_to_work(size_bytes);
  const TimeNs send_ns = trace.find_time_ns(busy_work);
  record_wait(from, to, send_ns - enqueue_ns - rate.get_serialization_ns(size_bytes));
  return send_ns;
}

std::optional<Network::QueueId> Network::find_disciplined_queue(NodeId from, NodeId to) const {
  if (get_link_settings(from, to).queue.discipline == QueueDiscipline::kDropTail)
    return std::nullopt;
  if (find_rate_trace(from, to) != nullptr || find_schedule(from, to)) return QueueId(from, to, 0);
  if (get_direction_settings(from, to).schedule) return std::nullopt;
  if (!is_terminal(to)) return QueueId(from, to, 0);
  return QueueId(from, kNoNode, scenario_.beams ? get_cell(to) : 0);
}

std::int64_t Network::get_stored_limit_bytes(NodeId from, NodeId to, TimeNs now_ns) const {
  if (std::get<1>(find_disciplined_queue(from, to).value()) != kNoNode)
    return get_link_rate(from, to, now_ns).queue_bytes;
  const LinkSettings settings = get_link_settings(from, to);
  return settings.queue_bytes.value_or(
      std::max<std::int64_t>(150'000, settings.rate_bps * 3 / 2000));
}

TimeNs Network::get_ready_ns(NodeId from, NodeId to, TimeNs now_ns) {
  if (const RateTrace* const trace = find_rate_trace(from, to)) {
    const __int128_t busy_work = access_links_[{from, to}].busy_work;
    return busy_work <= trace->get_work(now_ns) ? now_ns : trace->find_time_ns(busy_work);
  }
  const std::optional schedule = find_schedule(from, to);
  if (!schedule) return now_ns + get_wait_ns(from, to, now_ns);
  if (accepts_request(from, to, now_ns)) return now_ns;
  const TimeNs turn_ns = get_next_turn_ns(from, to);
  return turn_ns > now_ns ? turn_ns : (now_ns / schedule->frame_ns + 1) * schedule->frame_ns;
}

TimeNs Network::transmit_packet(NodeId from, NodeId to, int size_bytes, TimeNs enqueue_ns,
                                TimeNs now_ns) {
  if (find_rate_trace(from, to) != nullptr)
    return replay_trace(from, to, size_bytes, enqueue_ns, now_ns).value();
  if (find_schedule(from, to))
    return request_grant(from, to, size_bytes, enqueue_ns, now_ns).value();
  Transmitter& transmitter = get_transmitter(from, to);
  const bool is_back_to_back = enqueue_ns < now_ns && transmitter.get_busy_until_ns() == now_ns;
  if (!is_back_to_back) transmitter.busy_until = now_ns * kFineUnitsPerNs;
  transmitter.last_enqueue_ns = now_ns;
  record_wait(from, to, now_ns - enqueue_ns);
  return serve_packet(transmitter.busy_until, 0, size_bytes,
                      get_link_rate(from, to, now_ns).rate_bps);
}

}  // namespace orbitwarp::reference
