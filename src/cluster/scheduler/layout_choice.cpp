#include "cluster/scheduler/layout_choice.h"

#include "parallel/placement/execution_model.h"
#include "parallel/placement/node_map.h"

namespace orbitwarp {
namespace {

/// More machines must save this share of the time, unless their cores are requested.
constexpr double kMinGain = 0.05;
/// See journal/execution-model.md.
constexpr double kMaxOversubscriptionSlowdown = 4.5;
/// A smaller saving, in wall seconds per simulated second, does not pay for connecting machines.
constexpr double kMinSavingS = 2e-3;

double predict_oversubscription_slowdown(const RunDemand& demand, double core_count) {
  return std::clamp(std::sqrt(demand.process_count.value_or(1) / core_count), 1.0,
                    kMaxOversubscriptionSlowdown);
}

/// Wall seconds per simulated second.
double predict_time_s(const RunDemand& demand, const Resources& capacity, double round_trip_s,
                      std::uint32_t machine_count) {
  const ExecutionModel model{demand.event_rate, machine_count, static_cast<double>(capacity.cores),
                             round_trip_s};
  const double slowdown = predict_oversubscription_slowdown(demand, machine_count * capacity.cores);
  if (machine_count == 1) return slowdown * model.predict_one_machine_s();
  // The requested processes execute only their own machine's share of the events.
  const double replicated_s =
      model.predict_replicated_s() + (slowdown - 1) * model.predict_one_machine_s() / machine_count;
  const double partitioned_s =
      model.predict_partitioned_s() + (slowdown - 1) * model.predict_computing_s();
  if (demand.is_replicated) return *demand.is_replicated ? replicated_s : partitioned_s;
  return std::min(replicated_s, partitioned_s);
}

std::uint32_t find_fastest_machine_count(const RunDemand& demand, const NodeResources& capacities,
                                         double round_trip_s) {
  const Resources& capacity = capacities.begin()->second;
  const auto predict = std::bind_front(predict_time_s, demand, capacity, round_trip_s);
  const std::size_t max_count = std::min<std::size_t>(
      {capacities.size(), kMaxMachinesPerRun,
       (demand.process_count.value_or(UINT32_MAX) - 1UL) / capacity.cores + 1});
  const double min_gain = demand.process_count ? 0 : kMinGain;
  std::uint32_t best_count = 1;
  for (std::uint32_t count = 2; count <= max_count; ++count) {
    if (predict(count) < (1 - min_gain) * predict(best_count)) best_count = count;
  }
  return predict(1) - predict(best_count) < kMinSavingS ? 1 : best_count;
}

}  // namespace

RunDemand choose_machine_count(RunDemand demand, const NodeResources& capacities,
                               double round_trip_s, std::size_t run_count) {
  RunDemand chosen = demand;
  std::uint32_t machine_count = 1;
  if (demand.time_ranges) {
    const TimeRangePlan& plan = *demand.time_ranges;
    std::uint32_t useful_count = count_useful_machines(plan);
    // Further machines still gain while they relieve cores that run several processes.
    if (demand.process_count && plan.range_count == kAutomaticRangeCount && !capacities.empty()) {
      const std::uint32_t core_count = capacities.begin()->second.cores;
      useful_count = std::clamp((*demand.process_count + core_count - 1) / core_count, useful_count,
                                plan.count_segments());
    }
    machine_count = std::min({demand.machine_count.value_or(capacities.size() / run_count),
                              useful_count, demand.process_count.value_or(UINT32_MAX)});
  } else if (!demand.machine_count && run_count == 1 && !capacities.empty()) {
    machine_count = find_fastest_machine_count(demand, capacities, round_trip_s);
  }
  for (; machine_count > 1; --machine_count) {
    chosen.machine_count = machine_count;
    if (!choose_layout(chosen, capacities, capacities).layout.empty()) return chosen;
  }
  return demand;
}

void choose_machine_counts(std::span<QueueEntry> queue, const NodeResources& capacities,
                           double round_trip_s, std::size_t run_count) {
  if (capacities.empty()) return;
  for (QueueEntry& entry : queue) {
    if (!entry.layout.empty() && queue.size() > 1) continue;
    const RunDemand chosen = choose_machine_count(entry.demand, capacities, round_trip_s,
                                                  std::max<std::size_t>(run_count, 1));
    if (entry.layout.empty()) {
      entry.demand = chosen;
    } else if (chosen.machine_count) {
      const auto predict =
          std::bind_front(predict_time_s, chosen, capacities.begin()->second, round_trip_s);
      entry.fastest_layout = {*chosen.machine_count,
                              predict(entry.layout.size()) / predict(*chosen.machine_count)};
    }
  }
}

std::optional<std::string> describe_slow_layout(const RunDemand& demand,
                                                const NodeResources& capacities,
                                                double round_trip_s) {
  if (demand.time_ranges || capacities.empty()) return std::nullopt;
  const Resources& capacity = capacities.begin()->second;
  const RunDemand chosen = choose_machine_count(demand, capacities, round_trip_s, 1);
  const std::uint32_t machine_count =
      std::max<std::size_t>(choose_layout(chosen, capacities, capacities).layout.size(), 1);
  const bool is_slower =
      predict_time_s(demand, capacity, round_trip_s, machine_count) >
      predict_time_s({.event_rate = demand.event_rate}, capacity, round_trip_s, 1);
  if (!is_slower) return std::nullopt;
  if (demand.process_count && (machine_count == 1 || !demand.machine_count)) {
    return fmt::format(
        "{} processes on {} cores are predicted to be slower than the default layout",
        *demand.process_count, machine_count * capacity.cores);
  }
  return fmt::format(
      "{} machines that are {:.2f} ms apart are predicted to be slower than one machine",
      machine_count, 1e3 * round_trip_s);
}

}  // namespace orbitwarp
