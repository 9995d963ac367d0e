#include "engine/link/access_links.h"

#include "base/random.h"
#include "model/plan/routes/route_target.h"
#include "model/scenario/limits.h"

namespace orbitwarp {
namespace {

/// The payload of a snapshot record of kind kAccessLink. Checkpoints have this layout.
struct StoredAccessLink {
  NodeId sender = 0;
  NodeId receiver = 0;
  /// Only within an epoch.
  std::int64_t held_bytes = 0;
  TimeNs last_send_ns = 0;
  TimeNs limit_busy_until_ns = 0;
  std::uint32_t limit_busy_excess = 0;
  std::uint32_t request_frame = 0;
  std::uint64_t padding = 0;
  RateTrace::Work busy_work = 0;
};
static_assert(sizeof(StoredAccessLink) == 64);

}  // namespace

AccessLinks::AccessLinks(const NetworkModel& model, TransmitterTable& table, const UnitTable& units)
    : model_(model), table_(table), units_(units) {}

void AccessLinks::begin_epoch(TimeNs now_ns) {
  const EpochPlan& plan = table_.get_plan();
  boundary_setup_end_ns_ = last_setup_end_ns_ =
      plan.start_ns +
      (is_used_ ? 0 : std::max(scenario_.gateways.setup_ns, scenario_.terminals.setup_ns));
  if (!is_used_) return;
  const std::span<Transmitter> transmitters = table_.get_transmitters();
  array_ = transmitters.data();
  sites_.emplace(scenario_, model_.ephemeris, plan.epoch);
  frames_ = {};
  links_.assign(transmitters.size(), {});
  details_.assign(transmitters.size(), {});
  burst_periods_.assign(transmitters.size(), {});
  traces_.clear();
  held_bytes_.clear();
  for (std::size_t index = 0; index < transmitters.size(); ++index) {
    constexpr std::size_t kPrefetchDistance = 16;
    const LinkIndex later_link = table_.get_link_index(
        transmitters[std::min(index + kPrefetchDistance, transmitters.size() - 1)]);
    if (later_link != kNoLink) {
      prefetch(&plan.links[later_link]);
      prefetch(&plan.conditions[later_link]);
    }
    const LinkIndex link = table_.get_link_index(transmitters[index]);
    if (link != kNoLink && plan.links[link].node_a < scenario_.get_satellite_count() &&
        plan.links[link].node_b >= scenario_.get_satellite_count()) {
      add_ground_link(transmitters[index], link, now_ns);
    }
  }
}

void AccessLinks::add_ground_link(Transmitter& transmitter, LinkIndex link_index, TimeNs now_ns) {
  const EpochPlan& plan = table_.get_plan();
  const LinkConditions& conditions = plan.conditions[link_index];
  const LinkDirectionIndex direction = get_direction(transmitter);
  const NodeId site = get_site(transmitter);
  transmitter.link.flags &= ~LinkEnd::kHasSetup;
  if (conditions.setup_ns[direction] > 0) transmitter.link.flags |= LinkEnd::kHasSetup;
  const TimeNs setup_end_ns = plan.start_ns + conditions.setup_ns[direction];
  last_setup_end_ns_ = std::max(last_setup_end_ns_, setup_end_ns);
  // The late set-up of a backup takes only its own packets off the batch path.
  if (plan.links[link_index].is_backup) {
    transmitter.link.flags |= LinkEnd::kNeedsChecks;
  } else {
    boundary_setup_end_ns_ = std::max(boundary_setup_end_ns_, setup_end_ns);
  }

  if (const TerminalTraces* const traces = scenario_.find_traces(site)) {
    if (traces->rates[direction])
      traces_[get_index(transmitter)] = {traces->rates[direction].get()};
    if (traces->delays[direction]) {
      // TransmitterTable::get_delay_ns then applies the trace.
      transmitter.curve = {};
      transmitter.link.flags |= LinkEnd::kNeedsChecks;
    }
  }
  const DirectionSettings& settings = get_settings(transmitter);
  Link& link = get_link(transmitter);
  link.is_uplink = direction == kUplink;
  link.is_scheduled = settings.schedule && !plan.links[link_index].is_secondary &&
                      !conditions.has_rate_trace[direction];
  if (settings.burst_loss) transmitter.link.flags |= LinkEnd::kHasLossBursts;
  const bool has_constant_rate =
      !conditions.has_rate_trace[direction] && !conditions.has_rate_change;
  // TransmitterTable has applied a constant factor to the downlink of a terminal.
  if (!link.is_scheduled && has_constant_rate &&
      (conditions.rate_ppm[direction] == kNominalRatePpm ||
       transmitter.has_flag(LinkEnd::kHasCellRate))) {
    return;
  }
  transmitter.link.flags |= LinkEnd::kHasAccessRules;
  if (link.is_scheduled) {
    link.shared_index = table_.get_downlink(site)->link.queue_index;
    // No frame of this epoch has this index.
    link.request_frame = plan.start_ns / settings.schedule.value().frame_ns - 1;
  }
  update_rates(transmitter, now_ns);
}

void AccessLinks::update_rates(const Transmitter& transmitter, TimeNs now_ns) {
  const EpochPlan& plan = table_.get_plan();
  const LinkIndex link_index = table_.get_link_index(transmitter);
  const LinkConditions& conditions = plan.conditions[link_index];
  const LinkDirectionIndex direction = get_direction(transmitter);
  const NodeId site = get_site(transmitter);
  const NodeId sender = table_.get_sender(transmitter);
  Link& link = get_link(transmitter);
  Details& details = get_details(transmitter);
  LinkParameters parameters;
  std::uint32_t rate_ppm = conditions.rate_ppm[direction];
  if (conditions.has_rate_change && !conditions.has_rate_trace[direction]) {
    rate_ppm = sites_->get_rate_ppm(site, direction, now_ns);
    details.rate_change_ns = sites_->find_rate_change_ns(site, now_ns);
    parameters = apply_rate_factor(plan.get_class_parameters(link_index, sender), rate_ppm,
                                   transmitter.link.receiver >= scenario_.get_router_count());
  } else {
    parameters = plan.get_parameters(link_index, sender);
  }
  link.rate_bps = parameters.rate_bps;
  details.queue_bytes = parameters.queue_bytes;
  update_path(transmitter);
  if (!link.is_scheduled) {
    link.max_wait_ns = get_serialization_ns(parameters.queue_bytes, parameters.rate_bps);
    return;
  }

  if (direction == kUplink && !get_settings(transmitter).schedule.value().limit_bps) return;
  const std::int64_t limit_bps = get_limit_bps(
      scenario_, direction,
      scenario_.beams ? plan.cell_downlinks[plan.get_downlink_index(link_index)].rate_bps : 0);
  link.limit_bps = scale_rate_bps(scale_rate_bps(limit_bps, parameters.rate_ppm), rate_ppm);
  if (direction == kDownlink) link.limit_bps = std::min(link.limit_bps, link.rate_bps);
}

void AccessLinks::update_path(const Transmitter& transmitter) {
  const Details& details = get_details(transmitter);
  get_link(transmitter).details_ns =
      has_rate_trace(transmitter) || details.has_backlog ? 0 : details.rate_change_ns;
}

void AccessLinks::advance_frame(LinkDirectionIndex direction, TimeNs now_ns) {
  const FrameSchedule& schedule = scenario_.terminals.access.directions[direction].schedule.value();
  const TimeNs grant_ns = schedule.get_grant_ns(now_ns);
  frames_[direction] = {.end_ns = grant_ns - schedule.grant_delay_ns,
                        .grant_start_ns = grant_ns,
                        .grant_end_ns = grant_ns + schedule.frame_ns,
                        .horizon_ns = schedule.get_horizon_ns(),
                        .index = static_cast<std::uint32_t>(now_ns / schedule.frame_ns)};
}

TimeNs AccessLinks::get_next_request_ns(const Transmitter& transmitter) const {
  const Link& link = get_link(transmitter);
  const FrameSchedule& schedule =
      scenario_.terminals.access.directions[link.is_uplink ? kUplink : kDownlink].schedule.value();
  const TimeNs own_ns = get_own_busy_until_ns(transmitter, link) - schedule.grant_delay_ns;
  return std::max((own_ns / schedule.frame_ns - 1) * schedule.frame_ns,
                  link.last_send_ns - schedule.get_horizon_ns() + 1);
}

TimeNs AccessLinks::get_last_send_ns(const Transmitter& transmitter) const {
  if (is_scheduled(transmitter)) return get_link(transmitter).last_send_ns;
  const TraceState& state = traces_.at(get_index(transmitter));
  return state.busy_work == 0 ? 0 : state.trace->find_time_ns(state.busy_work);
}

TimeNs AccessLinks::queue_packet(Transmitter& transmitter, const Event& packet, TimeNs now_ns) {
  Link& link = get_link(transmitter);
  refresh_rates(transmitter, now_ns);
  if (link.is_scheduled)
    return request_grant(transmitter, link, packet.time_ns, now_ns, packet.size_bytes);
  const auto trace = traces_.find(get_index(transmitter));
  return trace == traces_.end() ? append_packet(transmitter, link, now_ns, packet.size_bytes)
                                : replay_trace(transmitter, trace->second, packet, now_ns);
}

TimeNs AccessLinks::replay_trace(Transmitter& transmitter, TraceState& state, const Event& packet,
                                 TimeNs now_ns) {
  const std::int32_t size_bytes = packet.size_bytes;
  const RateTrace::Work elapsed_work = state.trace->get_work(now_ns);
  if (state.busy_work - elapsed_work >
      RateTrace::convert_to_work(get_details(transmitter).queue_bytes)) {
    return kRefused;
  }
  state.busy_work =
      std::max(state.busy_work, elapsed_work) + RateTrace::convert_to_work(size_bytes);
  const TimeNs send_ns = state.trace->find_time_ns(state.busy_work);
  transmitter.record_wait(send_ns - packet.time_ns -
                          get_serialization_ns(size_bytes, get_link(transmitter).rate_bps));
  return send_ns;
}

void AccessLinks::update_burst_period(const Transmitter& transmitter, TimeNs time_ns) {
  constexpr int kTickBits = CachedPeriod::kTickBits;
  static_assert(kMaxEpochNs >> kTickBits < INT32_MAX);
  const EpochPlan& plan = table_.get_plan();
  const BurstPeriod period =
      find_burst_period(scenario_, get_site(transmitter), get_direction(transmitter), time_ns);
  const TimeNs first_tick =
      ((std::max(period.start_ns, plan.start_ns) - plan.start_ns - 1) >> kTickBits) + 1;
  const TimeNs end_tick = (std::min(period.end_ns, plan.end_ns) - plan.start_ns) >> kTickBits;
  burst_periods_[get_index(transmitter)] = {
      static_cast<std::uint32_t>(first_tick),
      static_cast<std::uint32_t>(std::max<TimeNs>(0, end_tick - first_tick)),
      period.is_burst ? 1U : 0U};
}

HopMask AccessLinks::find_lossy_hops(const HopBatch& batch,
                                     HopBatch::Column<double>& probabilities) {
  HopMask lossy_hops = 0;
  for_each_hop(has_class_loss_ ? batch.accepted : 0, [&](std::size_t hop) {
    probabilities[hop] = model_.link_classes[batch.links[hop].link_class].loss_probability;
    lossy_hops |= static_cast<HopMask>(probabilities[hop] > 0) << hop;
  });
  for_each_hop(batch.accepted & batch.burst_hops, [&](std::size_t hop) {
    const Transmitter& transmitter = *batch.transmitters[hop];
    const CachedPeriod& period = burst_periods_[get_index(transmitter)];
    const TimeNs send_ns = batch.send_ns[hop];
    const std::uint64_t tick = (send_ns - batch.start_ns) >> CachedPeriod::kTickBits;
    if (tick - period.first_tick >= period.tick_count) [[unlikely]] {
      // The epoch in which the packet leaves decides on its loss.
      if (send_ns >= batch.end_ns) return;
      update_burst_period(transmitter, send_ns);
    }
    if (period.is_burst != 0) [[unlikely]] {
      probabilities[hop] = get_settings(transmitter).burst_loss.value().loss_probability;
      lossy_hops |= HopMask{1} << hop;
    }
  });
  return lossy_hops;
}

TimeNs AccessLinks::get_setup_end_ns(const Transmitter& transmitter) const {
  const EpochPlan& plan = table_.get_plan();
  return plan.start_ns + (is_used_ ? plan.conditions[table_.get_link_index(transmitter)]
                                         .setup_ns[get_direction(transmitter)]
                                   : model_.link_classes[transmitter.link.link_class].setup_ns);
}

bool AccessLinks::admit_held_packet(const Event& packet, const Transmitter& transmitter) {
  if (!is_used_) return true;
  const DirectionSettings& settings = get_settings(transmitter);
  if (settings.interruption_loss_probability > 0) {
    const auto bits = draw_random_bits(scenario_.seed, RandomPurpose::kInterruptionLoss,
                                       packet.get_flow(), packet.get_packet(), packet.hop_count);
    if (to_unit_interval(bits[0]) < settings.interruption_loss_probability) return false;
  }
  if (!settings.interruption_buffer_bytes) return true;
  std::int64_t& held_bytes = held_bytes_[get_index(transmitter)];
  if (held_bytes + packet.size_bytes > *settings.interruption_buffer_bytes) return false;
  held_bytes += packet.size_bytes;
  return true;
}

void AccessLinks::save_snapshots(SnapshotWriter& writer, TimeNs time_ns) {
  if (!is_used_) return;
  const EpochPlan& plan = table_.get_plan();
  const bool is_boundary = time_ns == plan.end_ns;
  if (is_boundary) held_bytes_.clear();
  for (Transmitter& transmitter : table_.get_transmitters()) {
    const NodeId site = get_site(transmitter);
    if (site < scenario_.get_router_count()) continue;
    const auto trace = traces_.find(get_index(transmitter));
    const LinkDirectionIndex direction = get_direction(transmitter);
    if (is_boundary && scenario_.terminals.restarts_every_epoch(direction)) {
      const bool has_traces = scenario_.find_traces(site) != nullptr;
      if (direction == kDownlink || !has_traces) table_.get_queue(transmitter).busy_until_ns = 0;
      if (!has_traces) continue;
    }
    StoredAccessLink stored{table_.get_sender(transmitter), transmitter.link.receiver};
    if (const Link& link = get_link(transmitter); link.last_send_ns > time_ns) {
      stored.last_send_ns = link.last_send_ns;
      stored.limit_busy_until_ns = link.limit_busy_until_ns;
      stored.limit_busy_excess = link.limit_busy_excess;
      stored.request_frame = link.request_frame;
    }
    if (trace != traces_.end() && trace->second.busy_work > trace->second.trace->get_work(time_ns))
      stored.busy_work = trace->second.busy_work;
    if (const auto held = held_bytes_.find(get_index(transmitter)); held != held_bytes_.end())
      stored.held_bytes = held->second;
    if (stored.last_send_ns == 0 && stored.busy_work == 0 && stored.held_bytes == 0) continue;
    writer.write_record(stored.sender, SnapshotKind::kAccessLink,
                        [&](Bytes& payload) { append_value(payload, stored); });
  }
}

void AccessLinks::restore_snapshot(ByteReader& payload) {
  const auto stored = payload.read_value<StoredAccessLink>();
  const auto [satellite, terminal] = std::minmax(stored.sender, stored.receiver);
  if (stored.held_bytes == 0 && get_access_router(table_.get_plan(), terminal) != satellite) return;
  const UnitId unit =
      units_.get_map().find_transmitter_unit(table_.get_plan(), stored.sender, stored.receiver);
  if (!units_.is_local(unit)) return;
  const Transmitter& transmitter = *table_.find_transmitter(stored.sender, stored.receiver);
  if (stored.held_bytes > 0) held_bytes_[get_index(transmitter)] = stored.held_bytes;
  if (stored.busy_work > 0) traces_.at(get_index(transmitter)).busy_work = stored.busy_work;
  if (stored.last_send_ns == 0) return;
  Link& link = get_link(transmitter);
  link.last_send_ns = stored.last_send_ns;
  link.limit_busy_until_ns = stored.limit_busy_until_ns;
  link.limit_busy_excess = stored.limit_busy_excess;
  link.request_frame = stored.request_frame;
  // The shared capacity is busy until the last grant of the terminals that still use it.
  Link& server = links_[link.shared_index];
  if (link.is_uplink && link.limit_bps > 0 &&
      std::pair(link.limit_busy_until_ns, server.limit_busy_excess) >
          std::pair(server.limit_busy_until_ns, link.limit_busy_excess)) {
    server.limit_busy_until_ns = link.limit_busy_until_ns;
    server.limit_busy_excess = link.limit_busy_excess;
  }
}

}  // namespace orbitwarp
