#include "scenario/arrivals.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "scenario/limits.h"
#include "scenario/poisson_gaps.h"

namespace orbitwarp {
namespace {

TimeNs truncate_time(double time_ns) {
  return static_cast<TimeNs>(std::min(time_ns, static_cast<double>(kMaxTimeNs)));
}

/// A difference of two rounded multiples of the period, so that rounding errors do not accumulate.
TimeNs compute_periodic_gap_ns(double period_ns, std::int64_t packet_index) {
  return truncate_time(packet_index * period_ns + 0.5) -
         truncate_time((packet_index - 1) * period_ns + 0.5);
}

/// Handles `next_ns >= limit_ns`. An `on_off` flow is a Poisson process whose clock stands still
/// during off periods, so each off period before the packet postpones it by its length.
void pass_limit(const Scenario& scenario, ArrivalState& state) {
  const Flow& flow = scenario.flows[state.flow];
  const TrafficTable& table = scenario.traffic[flow.table];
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

/// Applies the gap before packet `state.packet_count`. A periodic flow ignores `drawn_gap_ns`.
inline void add_gap(const Scenario& scenario, ArrivalState& state, double drawn_gap_ns) {
  state.next_ns += state.is_periodic != 0
                       ? compute_periodic_gap_ns(state.mean_gap_ns, state.packet_count)
                       : truncate_time(drawn_gap_ns);
  if (state.next_ns >= state.limit_ns) pass_limit(scenario, state);
}

/// `next_indices` are those of the following block, whose states are prefetched.
void advance_block(const Scenario& scenario, std::span<ArrivalState> states,
                   std::span<const std::uint32_t> indices,
                   std::span<const std::uint32_t> next_indices) {
  poisson::GapBlock block;
  for (std::size_t i = 0; i < indices.size(); ++i) {
    if (i < next_indices.size()) {
      __builtin_prefetch(&states[next_indices[i]].next_ns);
      __builtin_prefetch(&states[next_indices[i]].limit_ns);
    }
    ArrivalState& state = states[indices[i]];
    block.flows[i] = state.flow;
    block.packet_indices[i] = ++state.packet_count;
    block.gaps_ns[i] = state.mean_gap_ns;
  }
  poisson::draw_gaps(scenario.seed, block, indices.size());
  for (std::size_t i = 0; i < indices.size(); ++i)
    add_gap(scenario, states[indices[i]], block.gaps_ns[i]);
}

}  // namespace

ArrivalState start_arrivals(const Scenario& scenario, FlowId flow_id) {
  const Flow& flow = scenario.flows[flow_id];
  const TrafficTable& table = scenario.traffic[flow.table];
  ArrivalState state{.flow = flow_id,
                     .is_periodic = table.arrivals == ArrivalProcess::kPeriodic,
                     .limit_ns = flow.stop_ns};
  // Such a flow would send its first packet long after any run ends.
  constexpr double kNegligibleRatePps = 1e-30;
  if (flow.rate_pps < kNegligibleRatePps) return state;

  state.mean_gap_ns = kSecond / flow.rate_pps;
  if (table.arrivals == ArrivalProcess::kOnOff) {
    state.mean_gap_ns *= static_cast<double>(table.on_ns) / (table.on_ns + table.off_ns);
    state.limit_ns = flow.start_ns;
  }
  double offset_ns = 0;
  if (state.is_periodic == 0) {
    offset_ns = poisson::draw_gap_ns(scenario.seed, flow_id, 0, state.mean_gap_ns);
  } else if (table.has_seeded_phase) {
    const auto bits = draw_random_bits(scenario.seed, RandomPurpose::kArrivals, flow_id, 0);
    offset_ns = state.mean_gap_ns * to_unit_interval(bits[0]);
  }
  state.next_ns = flow.start_ns + truncate_time(offset_ns);
  pass_limit(scenario, state);
  return state;
}

void skip_arrivals(const Scenario& scenario, ArrivalState& state, TimeNs time_ns) {
  while (state.next_ns < time_ns) {
    // The gaps of one flow are independent, so a block can hold consecutive ones.
    poisson::GapBlock block;
    const std::size_t count = std::min<double>(8 + (time_ns - state.next_ns) / state.mean_gap_ns,
                                               poisson::GapBlock::kCapacity);
#pragma omp simd
    for (std::size_t i = 0; i < count; ++i) {
      block.flows[i] = state.flow;
      block.packet_indices[i] = state.packet_count + 1 + i;
      block.gaps_ns[i] = state.mean_gap_ns;
    }
    if (state.is_periodic == 0) poisson::draw_gaps(scenario.seed, block, count);
    for (std::size_t i = 0; i < count && state.next_ns < time_ns; ++i) {
      ++state.packet_count;
      add_gap(scenario, state, block.gaps_ns[i]);
    }
  }
}

void advance_arrivals(const Scenario& scenario, std::span<ArrivalState> states,
                      std::span<const std::uint32_t> indices) {
  while (!indices.empty()) {
    const auto block_indices =
        indices.first(std::min(indices.size(), poisson::GapBlock::kCapacity));
    indices = indices.subspan(block_indices.size());
    advance_block(scenario, states, block_indices, indices);
  }
}

}  // namespace orbitwarp
