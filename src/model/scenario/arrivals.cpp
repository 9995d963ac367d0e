#include "model/scenario/arrivals.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "model/scenario/demand.h"
#include "model/scenario/limits.h"
#include "model/scenario/noisy_periods.h"
#include "model/scenario/poisson_gaps.h"

namespace orbitwarp {
namespace {

TimeNs truncate_time(double time_ns) {
  return static_cast<TimeNs>(std::min(time_ns, static_cast<double>(kMaxTimeNs)));
}

/// The gaps of a periodic flow after the next packet of its state. Each is a difference of two
/// rounded offsets from the flow's start, so that rounding errors do not accumulate.
class PeriodicGaps {
 public:
  PeriodicGaps(const Scenario& scenario, const ArrivalState& state)
      : has_noise_(state.spacing == PacketSpacing::kNoisyPeriods),
        noise_(scenario.seed, state.flow),
        period_ns_(state.mean_gap_ns),
        packet_index_(state.packet_count),
        offset_ns_(compute_offset_ns()) {}

  TimeNs get_offset_ns() const { return offset_ns_; }

  TimeNs take_gap_ns() {
    ++packet_index_;
    const TimeNs previous_ns = std::exchange(offset_ns_, compute_offset_ns());
    return offset_ns_ - previous_ns;
  }

 private:
  TimeNs compute_offset_ns() {
    return truncate_time(has_noise_ ? noise_.draw_position(packet_index_) * period_ns_
                                    : packet_index_ * period_ns_ + 0.5);
  }

  bool has_noise_;
  NoisyPeriods noise_;
  double period_ns_;
  std::int64_t packet_index_;
  TimeNs offset_ns_;
};

PacketSpacing get_spacing(const TrafficTable& table) {
  if (table.arrivals != ArrivalProcess::kPeriodic) return PacketSpacing::kExponential;
  return table.has_timing_noise ? PacketSpacing::kNoisyPeriods : PacketSpacing::kEven;
}

/// Handles `next_ns >= limit_ns` for a table with `load`, whose clock runs at the speed of the
/// load.
void pass_load_step(const Scenario& scenario, const DemandSettings& demand, ArrivalState& state) {
  const Flow& flow = scenario.flows[state.flow];
  const double full_gap_ns = kSecond / flow.rate_pps;
  const double load_ns = (state.next_ns - state.limit_ns) * (full_gap_ns / state.mean_gap_ns);
  TimeNs next_ns = find_load_end_ns(demand, state.limit_ns, load_ns);
  // Rounding can reach the start of a step without load.
  if (find_load_step(demand, next_ns).share == 0) next_ns = find_load_end_ns(demand, next_ns, 0);
  state.next_ns = next_ns < std::min(flow.stop_ns, scenario.duration_ns) ? next_ns : kInfiniteTime;
  if (state.next_ns == kInfiniteTime) return;
  const LoadStep& step = find_load_step(demand, next_ns);
  state.mean_gap_ns = full_gap_ns / step.share;
  state.limit_ns = std::min(get_step_end_ns(demand, step), flow.stop_ns);
}

/// Handles `next_ns >= limit_ns`. An `on_off` flow is a Poisson process whose clock stands still
/// during off periods, so each off period before the packet postpones it by its length.
void pass_limit(const Scenario& scenario, ArrivalState& state) {
  const Flow& flow = scenario.flows[state.flow];
  const TrafficTable& table = scenario.traffic[flow.table];
  if (!table.demand.load.empty()) return pass_load_step(scenario, table.demand, state);
  while (state.next_ns >= state.limit_ns) {
    if (state.next_ns >= std::min(flow.stop_ns, scenario.duration_ns)) {
      state.next_ns = kInfiniteTime;
      return;
    }
    const auto draw_bits = [&](std::uint32_t sub_index) {
      return draw_random_bits(scenario.seed, RandomPurpose::kOnOffPeriods, state.flow,
                              state.period_count, sub_index);
    };
    const bool starts_on =
        state.period_count == 0 &&
        std::cmp_less(to_bounded_integer(draw_bits(1)[0], table.on_ns + table.off_ns), table.on_ns);
    const auto bits = draw_bits(0);
    const TimeNs off_ns =
        starts_on ? 0 : truncate_time(table.off_ns * poisson::to_exponential(bits[0]) + 0.5);
    const TimeNs on_ns = truncate_time(table.on_ns * poisson::to_exponential(bits[1]) + 0.5);
    state.next_ns += off_ns;
    state.limit_ns = std::min(state.limit_ns + off_ns + on_ns, flow.stop_ns);
    ++state.period_count;
  }
}

/// Passes a whole block of Poisson gaps if that ends before `end_ns` and the state's limit.
bool try_skip_block(const Scenario& scenario, ArrivalState& state, TimeNs end_ns) {
  constexpr std::size_t kGapCount = poisson::GapBlock::kCapacity;
  const TimeNs limit_ns = std::min({end_ns, state.limit_ns, scenario.duration_ns});
  // This also bounds the gaps, so that their sum cannot overflow.
  if (state.spacing != PacketSpacing::kExponential ||
      limit_ns - state.next_ns < 1.1 * kGapCount * state.mean_gap_ns)
    return false;
  poisson::GapBlock block;
  poisson::draw_gaps({scenario.seed, state.flow, state.packet_count + 1, state.mean_gap_ns},
                     kGapCount, block);
  TimeNs time_ns = state.next_ns;
#pragma GCC unroll 8
  for (const double gap_ns : block.gaps_ns) time_ns += static_cast<TimeNs>(gap_ns);
  if (time_ns >= limit_ns) return false;
  state.next_ns = time_ns;
  state.packet_count += kGapCount;
  return true;
}

}  // namespace

ArrivalState start_arrivals(const Scenario& scenario, FlowId flow_id) {
  const Flow& flow = scenario.flows[flow_id];
  const TrafficTable& table = scenario.traffic[flow.table];
  ArrivalState state{.flow = flow_id, .spacing = get_spacing(table), .limit_ns = flow.stop_ns};
  // Such a flow would send its first packet long after any run ends.
  constexpr double kNegligibleRatePps = 1e-30;
  if (flow.rate_pps < kNegligibleRatePps) return state;

  state.mean_gap_ns = kSecond / flow.rate_pps;
  if (table.arrivals == ArrivalProcess::kOnOff) {
    state.mean_gap_ns *= static_cast<double>(table.on_ns) / (table.on_ns + table.off_ns);
    state.limit_ns = flow.start_ns;
  }
  if (!table.demand.load.empty()) state.limit_ns = flow.start_ns;
  double offset_ns = 0;
  if (state.spacing == PacketSpacing::kExponential) {
    offset_ns = poisson::draw_gap_ns(scenario.seed, flow_id, 0, state.mean_gap_ns);
  } else if (state.spacing == PacketSpacing::kNoisyPeriods) {
    offset_ns = PeriodicGaps(scenario, state).get_offset_ns();
  } else if (table.has_seeded_phase) {
    const auto bits = draw_random_bits(scenario.seed, RandomPurpose::kArrivals, flow_id, 0);
    offset_ns = state.mean_gap_ns * to_unit_interval(bits[0]);
  }
  state.next_ns = flow.start_ns + truncate_time(offset_ns);
  pass_limit(scenario, state);
  return state;
}

void advance_arrivals(const Scenario& scenario, ArrivalState& state) {
  state.next_ns += state.spacing != PacketSpacing::kExponential
                       ? PeriodicGaps(scenario, state).take_gap_ns()
                       : truncate_time(poisson::draw_gap_ns(
                             scenario.seed, state.flow, state.packet_count + 1, state.mean_gap_ns));
  ++state.packet_count;
  if (state.next_ns >= state.limit_ns) pass_limit(scenario, state);
}

std::size_t draw_send_times(const Scenario& scenario, ArrivalState& state, TimeNs end_ns,
                            SendTimes& times_ns) {
  static_assert(std::tuple_size_v<SendTimes> == poisson::GapBlock::kCapacity);
  constexpr std::size_t kGapsPerVector = 8;
  const TimeNs limit_ns = std::min(end_ns, state.limit_ns);
  const double expected_count = (limit_ns - state.next_ns) / state.mean_gap_ns;
  // The surplus usually spares a second call.
  const std::size_t gap_count =
      static_cast<std::size_t>(std::min<double>(10 + 1.25 * expected_count, times_ns.size())) /
      kGapsPerVector * kGapsPerVector;
  std::size_t count = 0;
  TimeNs time_ns = state.next_ns;
  const auto add_gaps = [&](auto get_gap_ns) {
    for (; count < gap_count && time_ns < limit_ns; ++count) {
      times_ns[count] = time_ns;
      time_ns += get_gap_ns();
    }
  };
  if (state.spacing != PacketSpacing::kExponential) {
    PeriodicGaps gaps(scenario, state);
    add_gaps([&] { return gaps.take_gap_ns(); });
  } else {
    poisson::GapBlock block;
    poisson::draw_gaps({scenario.seed, state.flow, state.packet_count + 1, state.mean_gap_ns},
                       gap_count, block);
    add_gaps([&] { return truncate_time(block.gaps_ns[count]); });
  }
  state.next_ns = time_ns;
  state.packet_count += count;
  if (time_ns >= state.limit_ns) pass_limit(scenario, state);
  return count;
}

void skip_arrivals(const Scenario& scenario, ArrivalState& state, TimeNs time_ns) {
  SendTimes times_ns;
  while (state.next_ns < time_ns) {
    if (!try_skip_block(scenario, state, time_ns))
      draw_send_times(scenario, state, time_ns, times_ns);
  }
}

}  // namespace orbitwarp
