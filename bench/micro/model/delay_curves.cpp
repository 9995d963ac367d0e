// Measures the error and the cost of delay curves in the first epochs of a scenario.
//
//   bench_delay_curves SCENARIO [KEY=VALUE]...

#include <fmt/core.h>

#include <ctime>

#include "model/plan/links/link_planner.h"
#include "model/scenario/loader.h"

namespace orbitwarp {
namespace {

constexpr int kSamplesPerLink = 64;

/// Evaluates `get_delay_ns(link, time_ns)` across the epoch, and prints the CPU time of one call.
template <typename DelayFunction>
std::vector<TimeNs> sample_delays(std::string_view label, const LinkPlan& plan,
                                  const DelayFunction& get_delay_ns) {
  std::vector<TimeNs> delays_ns(plan.links.size() * kSamplesPerLink);
  const TimeNs step_ns = (plan.end_ns - plan.start_ns) / kSamplesPerLink;
  const std::clock_t start = std::clock();
  for (std::size_t index = 0; index < delays_ns.size(); ++index) {
    delays_ns[index] = get_delay_ns(plan.links[index / kSamplesPerLink],
                                    plan.start_ns + index % kSamplesPerLink * step_ns);
  }
  fmt::print("  {}: {:.1f} ns per call\n", label,
             1e9 * (std::clock() - start) / CLOCKS_PER_SEC / delays_ns.size());
  return delays_ns;
}

void measure_epoch(const Ephemeris& ephemeris, const LinkPlan& plan) {
  fmt::print("epoch {}: {} of {} links are fitted\n", plan.epoch,
             std::ranges::count_if(plan.links, &DelayCurve::is_fitted, &Link::curve),
             plan.links.size());
  const auto exact_ns = sample_delays("ephemeris", plan, [&](const Link& link, TimeNs time_ns) {
    return ephemeris.get_delay_ns(link.node_a, link.node_b, time_ns);
  });
  const auto planned_ns = sample_delays("plan", plan, [&](const Link& link, TimeNs time_ns) {
    return plan.get_delay_ns(ephemeris, link, time_ns);
  });
  TimeNs plan_error_ns = 0;
  TimeNs midpoint_error_ns = 0;
  for (std::size_t index = 0; index < exact_ns.size(); ++index) {
    const TimeNs midpoint_ns = plan.links[index / kSamplesPerLink].midpoint_delay_ns;
    plan_error_ns = std::max(plan_error_ns, std::abs(planned_ns[index] - exact_ns[index]));
    midpoint_error_ns = std::max(midpoint_error_ns, std::abs(midpoint_ns - exact_ns[index]));
  }
  fmt::print("  greatest error: plan {} ns, midpoint delay {} ns\n", plan_error_ns,
             midpoint_error_ns);
}

void run_benchmark(const Scenario& scenario) {
  const Ephemeris ephemeris(scenario);
  LinkPlanner planner(scenario, ephemeris, SchemeRegistry(scenario.plugins), 1);
  Arena arena(std::size_t{1} << 32);
  // No scheme needs link counters in the first two epochs.
  for (Epoch epoch = 0; epoch < std::min<Epoch>(2, scenario.get_epoch_count()); ++epoch)
    measure_epoch(ephemeris, planner.plan_next_epoch(arena, {}));
}

}  // namespace
}  // namespace orbitwarp

int main(int argc, char** argv) {
  if (argc < 2) {
    fmt::print(stderr, "usage: {} SCENARIO [KEY=VALUE]...\n", argv[0]);
    return 2;
  }
  orbitwarp::run_benchmark(orbitwarp::load_scenario(argv[1], {argv + 2, argv + argc}).scenario);
}
