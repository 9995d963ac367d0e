#include "model/orbit/site_conditions.h"

#include <cmath>

#include "base/random.h"
#include "model/scenario/link_traces.h"
#include "model/scenario/sphere.h"
#include "orbitwarp/math.h"

namespace orbitwarp {
namespace {

ByDirection<TimeNs> draw_interruption(const Scenario& scenario, NodeId site, Epoch epoch,
                                      bool is_new) {
  const SiteTable& sites = scenario.get_site_table(site);
  const AccessSettings& access = sites.access;
  const auto bits = draw_random_bits(scenario.seed, RandomPurpose::kInterruption, site, epoch);
  const bool fails = is_new && to_unit_interval(bits[1]) < access.handover_failure_probability;
  ByDirection<TimeNs> lengths_ns{};
  for (const LinkDirectionIndex direction : {kDownlink, kUplink}) {
    const QuantileTable& table = access.directions[direction].interruption_lengths;
    lengths_ns[direction] =
        (table.is_empty() ? sites.setup_ns
                          : static_cast<TimeNs>(table.get_value(to_unit_interval(bits[0])))) +
        (fails ? access.handover_recovery_ns : 0);
  }
  return lengths_ns;
}

}  // namespace

ByDirection<TimeNs> draw_setup_lengths(const Scenario& scenario, NodeId site, Epoch epoch,
                                       bool is_new) {
  const bool is_interrupted = is_new || scenario.get_site_table(site).access.interrupts_every_epoch;
  if (epoch == 0 || !is_interrupted || scenario.find_traces(site) != nullptr) return {};
  return draw_interruption(scenario, site, epoch, is_new);
}

ByDirection<TimeNs> draw_backup_setup_lengths(const Scenario& scenario, NodeId site, Epoch epoch) {
  return draw_interruption(scenario, site, epoch, /*is_new=*/true);
}

bool is_setup_end(const Scenario& scenario, NodeId site, LinkDirectionIndex direction,
                  TimeNs time_ns) {
  const TimeNs offset_ns = time_ns % scenario.epoch_ns;
  const auto matches_length = [&](bool is_new) {
    return draw_setup_lengths(scenario, site, time_ns / scenario.epoch_ns, is_new)[direction] ==
           offset_ns;
  };
  if (!scenario.get_site_table(site).hold_during_setup || offset_ns == 0) return false;
  if (matches_length(true) || matches_length(false)) return true;
  if (!scenario.handover.reacquire) return false;
  const TimeNs start_ns =
      time_ns - draw_backup_setup_lengths(scenario, site, time_ns / scenario.epoch_ns)[direction];
  return std::ranges::any_of(scenario.failures, [&](const Downtime& failure) {
    return std::max(failure.get_detected_ns(), time_ns - offset_ns) == start_ns;
  });
}

TimeNs apply_delay_trace(const Scenario& scenario, NodeId sender, NodeId receiver, TimeNs send_ns,
                         TimeNs delay_ns) {
  const TerminalTraces* const traces = scenario.find_traces(std::max(sender, receiver));
  const DelayTrace* const trace =
      traces == nullptr ? nullptr : traces->delays[get_direction(sender, receiver)].get();
  return trace == nullptr ? delay_ns : std::max(delay_ns, trace->get_delay_ns(send_ns));
}

BurstPeriod find_burst_period(const Scenario& scenario, NodeId site, LinkDirectionIndex direction,
                              TimeNs time_ns) {
  // The chain restarts from its stationary distribution in each window, so that any time can be
  // looked up without the history.
  constexpr TimeNs kCyclesPerWindow = 8;
  const BurstLoss& loss =
      scenario.get_site_table(site).access.directions[direction].burst_loss.value();
  const TimeNs cycle_ns = loss.mean_gap_ns + loss.mean_length_ns;
  const TimeNs window_ns = kCyclesPerWindow * cycle_ns;
  const TimeNs window = time_ns / window_ns;
  const auto draw_bits = [&](std::uint32_t index) {
    return draw_random_bits(scenario.seed, RandomPurpose::kBurstLoss, 2 * site + direction, window,
                            index);
  };
  std::array bits = draw_bits(0);
  BurstPeriod period{.start_ns = window * window_ns,
                     .is_burst = to_unit_interval(bits[0]) * cycle_ns < loss.mean_length_ns};
  for (std::uint32_t index = 1;; ++index) {
    if (index % 2 == 0) bits = draw_bits(index / 2);
    const TimeNs mean_ns = period.is_burst ? loss.mean_length_ns : loss.mean_gap_ns;
    const double length_ns = -math::log(1 - to_unit_interval(bits[index % 2])) * mean_ns;
    period.end_ns =
        std::min(period.start_ns + static_cast<TimeNs>(length_ns), (window + 1) * window_ns);
    if (time_ns < period.end_ns) return period;
    period = {.start_ns = period.end_ns, .is_burst = !period.is_burst};
  }
}

SiteConditions::SiteConditions(const Scenario& scenario, const Ephemeris& ephemeris, Epoch epoch)
    : scenario_(scenario), ephemeris_(ephemeris), epoch_(epoch) {
  for (const Fade& fade : scenario.fades) {
    if (std::max(fade.start_ns, start_ns_) < std::min(fade.stop_ns, end_ns_))
      fades_.push_back(&fade);
  }
}

SiteConditions::Fades SiteConditions::list_fades(NodeId site) const {
  Fades fades;
  if (fades_.empty()) return fades;
  const Vector3 zenith = ephemeris_.get_site_track(site).get_pose(start_ns_).zenith;
  std::ranges::copy_if(fades_, std::back_inserter(fades), [&](const Fade* fade) {
    return sphere::compute_squared_chord(zenith, fade->centre) <= fade->max_squared_chord;
  });
  return fades;
}

std::uint32_t SiteConditions::compute_rate_ppm(NodeId site, const Fades& fades,
                                               LinkDirectionIndex direction, TimeNs time_ns) const {
  const QuantileTable& factors =
      scenario_.get_site_table(site).access.directions[direction].rate_factors;
  std::int64_t rate_ppm = kNominalRatePpm;
  if (!factors.is_empty()) {
    const auto bits = draw_random_bits(scenario_.seed, RandomPurpose::kRateFactor, site, epoch_);
    rate_ppm = static_cast<std::int64_t>(factors.get_value(to_unit_interval(bits[direction])));
  }
  for (const Fade* fade : fades) {
    if (fade->start_ns <= time_ns && time_ns < fade->stop_ns)
      rate_ppm = scale_rate_bps(rate_ppm, fade->rate_ppm[direction]);
  }
  return rate_ppm;
}

TimeNs SiteConditions::find_next_edge_ns(const Fades& fades, TimeNs time_ns) const {
  TimeNs next_ns = kInfiniteTime;
  for (const Fade* fade : fades) {
    for (const TimeNs edge_ns : {fade->start_ns, fade->stop_ns}) {
      if (time_ns < edge_ns && edge_ns < end_ns_) next_ns = std::min(next_ns, edge_ns);
    }
  }
  return next_ns;
}

LinkConditions SiteConditions::describe_rates(NodeId site) const {
  LinkConditions conditions;
  const Fades fades = list_fades(site);
  // Products of a rate in parts per million and a time.
  ByDirection<__int128_t> integrals{};
  for (TimeNs from_ns = start_ns_; from_ns < end_ns_;) {
    const TimeNs to_ns = std::min(find_next_edge_ns(fades, from_ns), end_ns_);
    for (const LinkDirectionIndex direction : {kDownlink, kUplink}) {
      conditions.rate_ppm[direction] = compute_rate_ppm(site, fades, direction, from_ns);
      integrals[direction] += __int128_t{to_ns - from_ns} * conditions.rate_ppm[direction];
    }
    conditions.has_rate_change |= to_ns < end_ns_;
    from_ns = to_ns;
  }
  const TerminalTraces* const traces = scenario_.find_traces(site);
  for (const LinkDirectionIndex direction : {kDownlink, kUplink}) {
    const RateTrace* const trace = traces == nullptr ? nullptr : traces->rates[direction].get();
    if (trace != nullptr) {
      conditions.has_rate_trace[direction] = true;
      integrals[direction] = (trace->get_work(end_ns_) - trace->get_work(start_ns_)) *
                             kNominalRatePpm / scenario_.terminals.get_rate_bps(direction);
    } else if (!conditions.has_rate_change) {
      continue;
    }
    conditions.rate_ppm[direction] =
        std::clamp<__int128_t>(integrals[direction] / scenario_.epoch_ns, 1, UINT32_MAX);
  }
  return conditions;
}

LinkConditions SiteConditions::describe_link(NodeId node_a, NodeId node_b, bool is_new) const {
  if (!is_ground_link(node_a, node_b)) return {};
  LinkConditions conditions = describe_rates(node_b);
  conditions.setup_ns = draw_setup_lengths(scenario_, node_b, epoch_, is_new);
  return conditions;
}

std::int64_t SiteConditions::get_mean_rate_bps(const LinkParameters& parameters, NodeId sender,
                                               NodeId receiver) const {
  const auto [satellite, site] = std::minmax(sender, receiver);
  if (!scenario_.has_link_conditions() || !is_ground_link(satellite, site))
    return parameters.rate_bps;
  const LinkDirectionIndex direction = get_direction(sender, receiver);
  const LinkConditions conditions = describe_rates(site);
  return scale_rate_bps(conditions.has_rate_trace[direction]
                            ? scenario_.terminals.get_rate_bps(direction)
                            : parameters.rate_bps,
                        conditions.rate_ppm[direction]);
}

}  // namespace orbitwarp
