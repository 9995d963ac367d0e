// Plans the halos of consecutive epochs without executing them, for machines with 8 cores and 7
// owners, and prints their predicted cost as means over the epochs. A depth may be `auto`. The
// routing scheme must not read link counters.
//
//   bench_halos SCENARIO EPOCH_COUNT MACHINE_COUNT DEPTH_MS[,DEPTH_MS]... [KEY=VALUE]...

#include <fmt/core.h>

#include <sstream>

#include "base/parallel.h"
#include "base/stopwatch.h"
#include "model/plan/planner.h"
#include "model/scenario/loader.h"
#include "parallel/placement/halo_planner.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kArenaBytes = std::size_t{8} << 30;
constexpr double kRoundTripS = 1.65e-3;
constexpr MachineCapacity kCapacity{7, 6, 8, true};
constexpr std::array kColumnNames = {"lookahead ms", "mean work",   "most work", "slowdown",
                                     "most owned",   "idle owners", "most Mpps", "planning ms"};
using Figures = std::array<double, kColumnNames.size()>;

struct DepthTrial {
  std::string name;
  MachineAssigner assigner;
  HaloPlanner planner;
  Figures sums{};
};

/// Work is relative to that of the mean machine without a halo.
Figures plan_halos(const RouterGraph& graph, DepthTrial& trial) {
  MachineAssignment assignment = trial.assigner.assign_routers(graph);
  const Stopwatch stopwatch;
  const DepthEstimate estimate = trial.planner.add_halos(graph, assignment);
  const double planning_ms = 1e3 * stopwatch.get_elapsed_s();
  const std::vector<double> unit_loads =
      get_unit_loads(graph.get_plan(), graph.get_load(), graph.number_units(assignment.divisions));
  std::vector<double> loads(assignment.halos.size());
  for (UnitId unit = 0; unit < unit_loads.size(); ++unit)
    loads[assignment.owners[unit]] += unit_loads[unit];
  const double machine_count = loads.size();
  const double mean_load = std::reduce(loads.begin(), loads.end()) / machine_count;
  const double max_owned_load = std::ranges::max(loads);
  double idle_owner_count = 0;
  for (MachineIndex machine = 0; machine < loads.size(); ++machine) {
    idle_owner_count += assignment.halos[machine].idle_owner_count;
    for (const HaloLayer& layer : assignment.halos[machine].layers) {
      for (const UnitId unit : layer.units) loads[machine] += unit_loads[unit];
    }
  }
  return {std::min<double>(estimate.lookahead_ns, kSecond) / kMillisecond,
          std::reduce(loads.begin(), loads.end()) / machine_count / mean_load,
          std::ranges::max(loads) / mean_load,
          estimate.slowdown,
          max_owned_load / mean_load,
          idle_owner_count / machine_count,
          estimate.input_rate_pps / 1e6,
          planning_ms};
}

void run_benchmark(const Scenario& scenario, Epoch epoch_count, std::uint32_t machine_count,
                   const std::string& depths_ms) {
  std::vector<DepthTrial> trials;
  std::istringstream stream(depths_ms);
  for (std::string depth_ms; std::getline(stream, depth_ms, ',');) {
    std::optional<TimeNs> depth_ns;
    if (depth_ms != "auto") depth_ns = std::stod(depth_ms) * kMillisecond;
    trials.push_back(
        {depth_ms,
         {PartitionMode::kDynamic, std::vector(machine_count, kCapacity.owner_count), false, {}},
         {std::vector(machine_count, kCapacity),
          depth_ns,
          {0, machine_count, kCapacity.core_count, kRoundTripS}}});
  }
  const Ephemeris ephemeris(scenario);
  Planner planner(scenario, ephemeris, count_available_cores());
  const NetworkModel model(scenario, ephemeris, planner);
  Arena arena(kArenaBytes);
  for (Epoch epoch = 0; epoch < epoch_count; ++epoch, arena.reset()) {
    const EpochPlan plan = planner.plan_next_epoch(arena, {});
    RouterGraph graph(scenario, ephemeris, plan, machine_count * kCapacity.owner_count, 1);
    graph.allow_divisions(model, true);
    for (DepthTrial& trial : trials)
      std::ranges::transform(trial.sums, plan_halos(graph, trial), trial.sums.begin(), std::plus());
  }
  fmt::print("depth ms");
  for (const char* name : kColumnNames) fmt::print("{:>14}", name);
  for (const DepthTrial& trial : trials) {
    fmt::print("\n{:>8}", trial.name);
    for (const double sum : trial.sums) fmt::print("{:14.2f}", sum / epoch_count);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace orbitwarp

int main(int argc, char** argv) {
  if (argc < 5) {
    fmt::print(
        stderr,
        "usage: {} SCENARIO EPOCH_COUNT MACHINE_COUNT DEPTH_MS[,DEPTH_MS]... [KEY=VALUE]...\n",
        argv[0]);
    return 2;
  }
  orbitwarp::run_benchmark(orbitwarp::load_scenario(argv[1], {argv + 5, argv + argc}).scenario,
                           std::stoul(argv[2]), std::stoul(argv[3]), argv[4]);
}
