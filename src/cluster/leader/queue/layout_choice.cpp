#include "cluster/leader/queue/layout_choice.h"

#include "engine/node_map.h"
#include "placement/execution_model.h"

namespace orbitwarp {
namespace {

/// More machines must save this share of the time.
constexpr double kMinGain = 0.05;

/// Wall seconds per simulated second.
double predict_time_s(const RunDemand& demand, const Resources& capacity, double round_trip_s,
                      std::uint32_t machine_count) {
  const ExecutionModel model{demand.event_rate, machine_count, static_cast<double>(capacity.cores),
                             round_trip_s};
  if (machine_count == 1) return model.predict_one_machine_s();
  if (demand.is_replicated)
    return *demand.is_replicated ? model.predict_replicated_s() : model.predict_partitioned_s();
  return std::min(model.predict_replicated_s(), model.predict_partitioned_s());
}

std::uint32_t find_fastest_machine_count(const RunDemand& demand, const NodeResources& capacities,
                                         double round_trip_s) {
  const auto predict =
      std::bind_front(predict_time_s, demand, capacities.begin()->second, round_trip_s);
  std::uint32_t best_count = 1;
  for (std::uint32_t count = 2; count <= std::min(capacities.size(), kMaxMachinesPerRun); ++count) {
    if (predict(count) < (1 - kMinGain) * predict(best_count)) best_count = count;
  }
  return best_count;
}

}  // namespace

RunDemand choose_machine_count(RunDemand demand, const NodeResources& capacities,
                               double round_trip_s, std::size_t run_count) {
  RunDemand chosen = demand;
  std::uint32_t machine_count = 1;
  if (demand.time_ranges) {
    const TimeRangePlan& plan = *demand.time_ranges;
    // Fewer machines than requested would be oversubscribed by a given number of processes.
    const bool is_layout_given =
        demand.machine_count && demand.process_count && plan.range_count == kAutomaticRangeCount;
    machine_count = std::min({demand.machine_count.value_or(capacities.size() / run_count),
                              is_layout_given ? plan.count_segments() : count_useful_machines(plan),
                              demand.process_count.value_or(UINT32_MAX)});
  } else if (!demand.machine_count && !demand.process_count && run_count == 1 &&
             !capacities.empty()) {
    machine_count = find_fastest_machine_count(demand, capacities, round_trip_s);
  }
  for (; machine_count > 1; --machine_count) {
    chosen.machine_count = machine_count;
    if (!choose_layout(chosen, capacities, capacities).layout.empty()) return chosen;
  }
  return demand;
}

std::optional<std::string> describe_slow_layout(const RunDemand& demand,
                                                const NodeResources& capacities,
                                                double round_trip_s) {
  if (demand.time_ranges || capacities.empty()) return std::nullopt;
  const Resources& capacity = capacities.begin()->second;
  const std::uint32_t machine_count =
      std::max<std::size_t>(choose_layout(demand, capacities, capacities).layout.size(), 1);
  if (machine_count == 1 && demand.process_count > capacity.cores) {
    return fmt::format(
        "{} processes on {} cores are predicted to be slower than the default layout",
        *demand.process_count, capacity.cores);
  }
  if (predict_time_s(demand, capacity, round_trip_s, machine_count) <=
      predict_time_s(demand, capacity, round_trip_s, 1))
    return std::nullopt;
  return fmt::format(
      "{} machines that are {:.2f} ms apart are predicted to be slower than one machine",
      machine_count, 1e3 * round_trip_s);
}

}  // namespace orbitwarp
