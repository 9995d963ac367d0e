#include "parallel/placement/machine_speeds.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "parallel/placement/crossing_load.h"

namespace orbitwarp {
namespace {

// Computing times of the slowest machine.
/// About one epoch of a heavy run.
constexpr double kHalfLifeS = 15;
/// In a shorter measurement, small differences are mostly noise.
constexpr double kMinPreciseS = 3;
/// A shorter one is no reason for a cut.
constexpr double kMinDecisiveS = 0.5;

// Speeds of a core, over that on the median machine.
/// A fast machine may soon be slower again, and would then delay all others.
constexpr double kMaxSpeed = 1.25;
/// The same for a short measurement, which therefore only relieves clearly slow machines.
constexpr double kMaxImpreciseSpeed = 0.9;
/// A machine with almost no load could never show that it has recovered.
constexpr double kMinSpeed = 0.11;

/// The least speedup of the slowest machine's computing.
constexpr double kMinSpeedup = 1.1;

double get_max_computing_s(std::span<const MachineWork> machines) {
  return std::ranges::max(machines, {}, &MachineWork::computing_s).computing_s;
}

}  // namespace

std::vector<double> predict_work_per_event(const RouterGraph& graph,
                                           const MachineAssignment& assignment,
                                           std::size_t machine_count) {
  const EpochPlan& plan = graph.get_plan();
  const PredictedLoad& load = graph.get_load();
  const std::span<const std::uint32_t> owners = assignment.owners;
  const UnitMap units = graph.number_units(assignment.divisions);
  const std::vector<double> unit_loads = get_unit_loads(plan, load, units);
  std::vector<double> loads(machine_count);
  for (UnitId unit = 0; unit < unit_loads.size(); ++unit) loads[owners[unit]] += unit_loads[unit];

  std::vector<double> work = loads;
  std::vector<double> event_rates = loads;
  for (NodeId router = 0; router < units.router_count; ++router) {
    event_rates[owners[router]] -= load.endpoint_events[router];
    const std::span<const Port> ports = plan.get_ports(router);
    for (std::size_t port = 0; port < ports.size(); ++port) {
      const std::uint32_t machine = owners[units.get_port_unit(router, port)];
      // The TCP endpoints behind a port run on its machine.
      const double endpoint_events = load.ports[plan.first_port[router] + port].detachable_events;
      event_rates[owners[router]] += endpoint_events;
      event_rates[machine] -= endpoint_events;
      if (!assignment.is_replicated && machine != owners[ports[port].neighbor])
        work[machine] += kMachineCrossingCost * load.link_packets[ports[port].link];
    }
  }
  // The work of a flow's end is that of at most four events, and one event follows it.
  constexpr double kMinEventShare = 0.2;
  for (std::size_t machine = 0; machine < machine_count; ++machine) {
    const double event_rate = std::max(event_rates[machine], kMinEventShare * loads[machine]);
    work[machine] = event_rate > 0 ? work[machine] / event_rate : 1;
  }
  return work;
}

void SpeedEstimator::add_stage(std::span<const MachineWork> stage) {
  sums_.resize(stage.size());
  const double decay = std::exp2(-get_max_computing_s(stage) / kHalfLifeS);
  for (std::size_t machine = 0; machine < stage.size(); ++machine) {
    MachineWork& sum = sums_[machine];
    sum = {decay * sum.work + stage[machine].work,
           decay * sum.computing_s + stage[machine].computing_s, stage[machine].busy_core_count};
  }
}

std::vector<double> SpeedEstimator::get_speeds() const {
  if (sums_.empty()) return {};
  std::vector<double> speeds(sums_.size());
  std::ranges::transform(sums_, speeds.begin(), [](const MachineWork& sum) {
    return (sum.work + 1) / (sum.computing_s + 1e-3) / sum.busy_core_count;
  });
  std::vector<double> sorted = speeds;
  std::ranges::sort(sorted);
  const double median = sorted[sorted.size() / 2];
  const double max_speed =
      get_max_computing_s(sums_) >= kMinPreciseS ? kMaxSpeed : kMaxImpreciseSpeed;
  for (std::size_t machine = 0; machine < speeds.size(); ++machine) {
    speeds[machine] =
        sums_[machine].busy_core_count * std::clamp(speeds[machine] / median, kMinSpeed, max_speed);
  }
  return speeds;
}

bool SpeedEstimator::is_placement_outdated(std::span<const double> placed_speeds) const {
  if (sums_.empty() || get_max_computing_s(sums_) < kMinDecisiveS) return false;
  const std::vector<double> speeds = get_speeds();
  double max_time = 0;
  for (std::size_t machine = 0; machine < speeds.size(); ++machine)
    max_time = std::max(max_time, placed_speeds[machine] / speeds[machine]);
  const double even_time = std::reduce(placed_speeds.begin(), placed_speeds.end()) /
                           std::reduce(speeds.begin(), speeds.end());
  return max_time > kMinSpeedup * even_time;
}

}  // namespace orbitwarp
