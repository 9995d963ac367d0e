#include "model/scenario/demand.h"

#include <cmath>

#include "base/random.h"
#include "model/scenario/limits.h"
#include "model/scenario/rate_skew.h"
#include "orbitwarp/math.h"

namespace orbitwarp {
namespace {

double draw_exponential(std::uint64_t bits) { return -math::log(1 - to_unit_interval(bits)); }

/// `draw_more_bits()` is called only if the distribution needs a second word.
double draw_factor(const Distribution& distribution, std::uint64_t bits, auto draw_more_bits) {
  const double shape = distribution.shape;
  switch (distribution.kind) {
    case Distribution::Kind::kConstant:
      break;
    case Distribution::Kind::kExponential:
      return draw_exponential(bits);
    case Distribution::Kind::kLognormal: {
      const double normal = std::sqrt(2 * draw_exponential(bits)) *
                            math::cos(2 * std::numbers::pi * to_unit_interval(draw_more_bits()));
      return math::exp(shape * (normal - shape / 2));
    }
    case Distribution::Kind::kPareto:
      return (shape - 1) / shape * math::exp(draw_exponential(bits) / shape);
  }
  return 1;
}

double compute_demand_factor(const TrafficTable& table, FlowId flow) {
  const DemandSettings& demand = table.demand;
  if (demand.skew == 0) return 1;
  // Below this, no pause ends within a run.
  constexpr double kMinFactor = 1e-200;
  return std::max(
      demand.first_flow_factor * compute_skew_weight(demand.skew, flow - table.first_flow),
      kMinFactor);
}

double integrate_load(const DemandSettings& demand, TimeNs end_ns) {
  const LoadStep& step = find_load_step(demand, end_ns);
  return step.prior_load_ns + step.share * (end_ns - step.start_ns);
}

TimeNs add_span(TimeNs time_ns, double span_ns) {
  return std::min(time_ns + static_cast<TimeNs>(std::clamp<double>(span_ns, 0, kInfiniteTime)),
                  kInfiniteTime);
}

}  // namespace

std::optional<std::int64_t> draw_transfer_bytes(const Scenario& scenario, const TrafficTable& table,
                                                FlowId flow, std::uint16_t transfer_id) {
  const std::optional mean_bytes = table.get_transfer_bytes(flow);
  const Distribution& distribution = table.demand.transfer_sizes;
  if (!mean_bytes || distribution.kind == Distribution::Kind::kConstant) return mean_bytes;
  const auto bits = draw_random_bits(scenario.seed, RandomPurpose::kDemand, flow, transfer_id);
  const double factor = draw_factor(distribution, bits[0], [&] { return bits[1]; });
  return std::llround(std::clamp<double>(*mean_bytes * factor, 1, kMaxTransferBytes));
}

TimeNs draw_pause_end_ns(const Scenario& scenario, const TrafficTable& table, FlowId flow,
                         std::uint32_t index, TimeNs start_ns) {
  const double factor = draw_factor(
      table.demand.pauses, draw_random_bits(scenario.seed, RandomPurpose::kTcp, flow, index)[0],
      [&] { return draw_random_bits(scenario.seed, RandomPurpose::kDemand, flow, index, 1)[0]; });
  const double pause_ns = factor * table.tcp.think_ns.value() / compute_demand_factor(table, flow);
  return table.demand.load.empty() ? add_span(start_ns, pause_ns)
                                   : find_load_end_ns(table.demand, start_ns, pause_ns);
}

double estimate_pause_s(const Scenario& scenario, FlowId flow) {
  const Flow& ends = scenario.flows[flow];
  const TrafficTable& table = scenario.traffic[ends.table];
  const double load =
      compute_mean_load(table.demand, ends.start_ns, std::min(ends.stop_ns, scenario.duration_ns));
  if (load == 0) return kInfiniteTime / 1e9;
  return table.tcp.think_ns.value_or(0) / 1e9 / (load * compute_demand_factor(table, flow));
}

const LoadStep& find_load_step(const DemandSettings& demand, TimeNs time_ns) {
  return *(std::ranges::upper_bound(demand.load, time_ns, {}, &LoadStep::start_ns) - 1);
}

TimeNs get_step_end_ns(const DemandSettings& demand, const LoadStep& step) {
  return &step == &demand.load.back() ? kInfiniteTime : (&step)[1].start_ns;
}

double compute_mean_load(const DemandSettings& demand, TimeNs start_ns, TimeNs end_ns) {
  if (demand.load.empty() || end_ns <= start_ns) return 1;
  return (integrate_load(demand, end_ns) - integrate_load(demand, start_ns)) / (end_ns - start_ns);
}

TimeNs find_load_end_ns(const DemandSettings& demand, TimeNs start_ns, double load_ns) {
  const double total_ns = integrate_load(demand, start_ns) + load_ns;
  // Of steps with equal integrals this is the last, so only the final step can have no load.
  const LoadStep& step =
      *(std::ranges::upper_bound(demand.load, total_ns, {}, &LoadStep::prior_load_ns) - 1);
  if (step.share == 0) return kInfiniteTime;
  return std::max(start_ns, add_span(step.start_ns, (total_ns - step.prior_load_ns) / step.share));
}

}  // namespace orbitwarp
