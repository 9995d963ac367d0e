// Usage: bench_routing SCENARIO SCHEME...
// Prints, for each routing scheme, the processor time of planning one epoch's routes on one thread,
// and of one per-packet decision.
#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <random>

#include "model/plan/planner.h"
#include "model/plan/routes/route_planner.h"
#include "model/plan/routes/route_walk.h"
#include "model/scenario/loader.h"

namespace orbitwarp {
namespace {

constexpr Epoch kEpochCount = 7;
constexpr std::size_t kArenaBytes = std::size_t{16} << 30;

template <typename Function>
double measure_processor_s(const Function& function) {
  const std::clock_t start = std::clock();
  function();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

/// Loads from zero to the capacity of a laser link, most of them small.
std::vector<LinkCounters> draw_counters(const Scenario& scenario, const LinkPlan& plan) {
  std::mt19937 random(plan.epoch);
  const std::uint64_t capacity_bytes = scenario.lasers.rate_bps / 8.0 * scenario.epoch_ns / kSecond;
  std::vector<LinkCounters> counters(2 * plan.links.size());
  for (LinkCounters& counter : counters) counter.bytes = capacity_bytes >> random() % 12;
  return counters;
}

/// The (router, target) pairs along the paths of flows drawn by rate, in random order.
std::vector<std::pair<NodeId, NodeId>> draw_hops(const Scenario& scenario, const EpochPlan& plan) {
  constexpr int kPacketCount = 200'000;
  std::vector<double> rates;
  rates.reserve(scenario.flows.size());
  for (const Flow& flow : scenario.flows) rates.push_back(flow.rate_pps > 0 ? flow.rate_pps : 1);
  std::discrete_distribution<FlowId> flow_distribution(rates.begin(), rates.end());
  std::mt19937 random(plan.epoch);
  std::vector<std::pair<NodeId, NodeId>> hops;
  for (int packet = 0; packet < kPacketCount; ++packet) {
    const FlowId id = flow_distribution(random);
    const Flow& flow = scenario.flows.at(id);
    const NodeId target = get_access_router(plan, flow.destination);
    walk_route(plan, id, flow.source, flow.destination,
               [&](NodeId router, const Port&) { hops.emplace_back(router, target); });
  }
  std::ranges::shuffle(hops, random);
  return hops;
}

/// Nanoseconds per decision, with the prefetch. A fifth of the queues are busy.
double measure_forwarding_ns(const Forwarder& forwarder, const Scenario& scenario,
                             const EpochPlan& plan) {
  // About as many decisions as an epoch of the reference scenario has.
  constexpr int kPassCount = 16;
  constexpr std::size_t kPrefetchDistance = 12;
  const auto hops = draw_hops(scenario, plan);
  std::mt19937 random(plan.epoch);
  std::vector<TimeNs> queue_delays_ns(plan.ports.size() + 256);
  for (TimeNs& delay_ns : queue_delays_ns) delay_ns = random() % 5 == 0 ? 10 * kMillisecond : 0;
  std::vector<std::byte> node_state(forwarder.get_node_state_bytes());

  const auto forward_packets = [&] {
    for (std::uint32_t index = 0; index + kPrefetchDistance < hops.size(); ++index) {
      const auto [later_router, later_target] = hops[index + kPrefetchDistance];
      forwarder.prefetch_route(plan, later_router, plan.routes.columns[later_target]);
      const auto [router, target] = hops[index];
      forwarder.choose_port(
          plan, {.router = router,
                 .target = target,
                 .flow = index,
                 .packet = index,
                 .size_bytes = 1200,
                 .time_ns = plan.start_ns,
                 .queue_delays_ns = {&queue_delays_ns[index % 256], plan.get_ports(router).size()},
                 .node_state = node_state});
    }
  };
  double total_s = 0;
  for (int pass = 0; pass < kPassCount; ++pass) total_s += measure_processor_s(forward_packets);
  return 1e9 * total_s / (kPassCount * hops.size());
}

void print_samples(std::string_view label, std::vector<double> samples) {
  if (samples.empty()) return;
  std::ranges::sort(samples);
  fmt::print("  {}: min {:.3f}, median {:.3f}, max {:.3f}\n", label, samples.front(),
             samples[samples.size() / 2], samples.back());
}

void measure_scheme(Scenario scenario, const std::string& scheme) {
  scenario.duration_ns = kEpochCount * scenario.epoch_ns;
  const Ephemeris ephemeris(scenario);
  Planner planner(scenario, ephemeris, 1);
  scenario.routing.scheme.value = scheme;
  RoutePlanner route_planner(scenario, ephemeris, SchemeRegistry(scenario.plugins), 1);
  Arena arena(kArenaBytes, Arena::Sharing::kSharedWithChildren);
  // By epoch k: the counters of epoch k - 2.
  std::vector<std::vector<LinkCounters>> counters(2);
  std::vector<double> planning_ms;
  std::vector<double> forwarding_ns;
  for (Epoch epoch = 0; epoch < kEpochCount; ++epoch) {
    arena.reset();
    EpochPlan plan = planner.plan_next_epoch(arena, counters[planner.needs_counters() ? epoch : 0]);
    planning_ms.push_back(1e3 * measure_processor_s([&] {
                            plan.routes =
                                route_planner.plan_routes(plan, arena, counters[epoch]).table;
                          }));
    counters.push_back(draw_counters(scenario, plan));
    if (const Forwarder* forwarder = route_planner.get_forwarder()) {
      forwarding_ns.push_back(measure_forwarding_ns(*forwarder, scenario, plan));
    }
  }
  fmt::print("{}\n", scheme);
  print_samples("planning, ms per epoch", planning_ms);
  print_samples("forwarding, ns per packet", forwarding_ns);
}

}  // namespace
}  // namespace orbitwarp

int main(int argument_count, char** arguments) {
  for (int index = 2; index < argument_count; ++index) {
    orbitwarp::measure_scheme(orbitwarp::load_scenario(arguments[1]).scenario, arguments[index]);
  }
}
