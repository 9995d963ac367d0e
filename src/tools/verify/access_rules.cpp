#include "tools/verify/access_rules.h"

#include "model/orbit/site_conditions.h"
#include "model/scenario/link_traces.h"
#include "model/scenario/serialization_time.h"

namespace orbitwarp {
namespace {

/// The least and the greatest `send_ns`.
using SendBounds = std::pair<TimeNs, TimeNs>;

SendBounds bound_by_trace(const RateTrace& trace, const HopRecord& hop, std::int64_t queue_bytes) {
  const RateTrace::Work work =
      trace.get_work(hop.enqueue_ns) + RateTrace::convert_to_work(hop.size_bytes);
  return {trace.find_time_ns(work),
          trace.find_time_ns(work + RateTrace::convert_to_work(queue_bytes))};
}

/// The rate is that of the unknown time of the grant, so the bound uses the nominal rates.
SendBounds bound_by_schedule(const SiteTable& sites, LinkDirectionIndex direction,
                             const HopRecord& hop) {
  const FrameSchedule& schedule = sites.access.directions[direction].schedule.value();
  const std::int64_t rate_bps =
      std::min(sites.get_rate_bps(direction), schedule.limit_bps.value_or(INT64_MAX));
  return {schedule.get_grant_ns(hop.enqueue_ns) + get_serialization_ns(hop.size_bytes, rate_bps),
          kInfiniteTime};
}

}  // namespace

std::optional<std::string_view> find_access_violation(const Scenario& scenario,
                                                      const Ephemeris& ephemeris,
                                                      const HopRecord& hop,
                                                      LinkParameters parameters,
                                                      bool is_scheduled) {
  const NodeId site = std::max(hop.from_node, hop.to_node);
  const SiteTable& sites = scenario.get_site_table(site);
  const LinkDirectionIndex direction = get_direction(hop.from_node, hop.to_node);
  const TerminalTraces* const traces = scenario.find_traces(site);
  const Epoch epoch = hop.enqueue_ns / scenario.epoch_ns;
  if (traces == nullptr && sites.restarts_every_epoch(direction) &&
      hop.send_ns / scenario.epoch_ns != epoch) {
    return "the packet stays queued across an interruption";
  }
  const std::optional<BurstLoss>& loss = sites.access.directions[direction].burst_loss;
  if (loss && loss->loss_probability == 1 &&
      find_burst_period(scenario, site, direction, hop.send_ns).is_burst) {
    return "the packet is sent during a loss burst";
  }

  // A discipline has no limit on the wait, and takes the rate of a later time.
  const bool has_discipline = !sites.queues[direction].is_drop_tail();
  SendBounds bounds;
  if (traces != nullptr && traces->rates[direction]) {
    bounds = bound_by_trace(*traces->rates[direction], hop,
                            get_queue_bytes(sites.queue_bytes, sites.get_rate_bps(direction)));
  } else if (is_scheduled) {
    bounds = bound_by_schedule(sites, direction, hop);
  } else if (has_discipline) {
    bounds.first = hop.enqueue_ns + get_serialization_ns(hop.size_bytes, parameters.rate_bps);
  } else {
    parameters = apply_rate_factor(
        parameters,
        SiteConditions(scenario, ephemeris, epoch).get_rate_ppm(site, direction, hop.enqueue_ns),
        hop.to_node >= scenario.get_router_count());
    bounds.first = hop.enqueue_ns + get_serialization_ns(hop.size_bytes, parameters.rate_bps);
    bounds.second =
        bounds.first + get_serialization_ns(parameters.queue_bytes, parameters.rate_bps);
  }
  if (hop.send_ns < bounds.first) return "send_ns is earlier than the link's rate and frames allow";
  if (hop.send_ns > bounds.second && !has_discipline)
    return "the queueing delay is longer than queue_bytes allows";
  return std::nullopt;
}

}  // namespace orbitwarp
