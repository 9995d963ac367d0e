#include "cluster/scheduler/layout_choice.h"

#include <cmath>

#include "parallel/placement/execution_model.h"
#include "parallel/placement/node_map.h"

namespace orbitwarp {
namespace {

/// A run takes the fewest machines that are within this share of the least time, unless their cores
/// are requested.
constexpr double kMaxLoss = 0.05;
/// A lesser speedup may be an error of the model, and so does not justify a restart.
constexpr double kMinResizeSpeedup = 1.25;
/// A restart also stops the machines, and copies the checkpoint to the new ones.
constexpr double kRestartCostInStartups = 2;
/// See journal/execution-model.md.
constexpr double kMaxOversubscriptionSlowdown = 4.5;
/// A smaller saving, in wall seconds per simulated second, does not pay for connecting machines.
constexpr double kMinSavingS = 2e-3;

double predict_oversubscription_slowdown(const RunDemand& demand, double core_count) {
  return std::clamp(std::sqrt(demand.process_count.value_or(1) / core_count), 1.0,
                    kMaxOversubscriptionSlowdown);
}

using Machines = std::span<const Resources>;

/// Wall seconds per simulated second. `machines` has the capacities of the run's nodes, and is not
/// empty.
double predict_time_s(const RunDemand& demand, Machines machines, double round_trip_s) {
  const Resources& capacity = machines.front();
  const auto machine_count = static_cast<std::uint32_t>(machines.size());
  ExecutionModel model{demand.event_rate, machine_count, static_cast<double>(capacity.cores)};
  double squared_delay_sum = 0;
  double speed_sum = 0;
  for (const Resources& machine : machines) {
    const NodeCondition& condition = machine.condition;
    squared_delay_sum += std::pow(compute_stall_delay(condition.stall_share), 2);
    speed_sum += 1 / condition.slowdown;
    model.round_trip_s = std::max(model.round_trip_s, round_trip_s + condition.excess_round_trip_s);
  }
  model.stall_delay = std::sqrt(squared_delay_sum / machine_count);
  model.speed = speed_sum / machine_count;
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

/// The capacities of those nodes of `layout` that accept work.
std::vector<Resources> list_machines(const NodeResources& layout, const NodeResources& capacities) {
  std::vector<Resources> machines;
  for (const auto& [name, held] : layout) {
    if (capacities.contains(name)) machines.push_back(capacities.at(name));
  }
  return machines;
}

/// The capacities of the nodes of `layout`, and then of the others that the run may add, in the
/// order in which it would.
std::vector<Resources> list_candidates(const RunDemand& demand, const NodeResources& layout,
                                       const NodeResources& capacities) {
  std::vector<Resources> candidates = list_machines(layout, capacities);
  for (const auto& [name, capacity] : rank_nodes(capacities, capacities)) {
    if (!layout.contains(name) && describe_exclusion(demand, 2, name, capacity).empty())
      candidates.push_back(capacity);
  }
  if (demand.uses_mirrors)
    candidates.resize(std::min(candidates.size(), std::max(layout.size(), candidates.size() / 2)));
  return candidates;
}

/// How many of the first `candidates` the run should use.
std::uint32_t find_fastest_machine_count(const RunDemand& demand, Machines candidates,
                                         double round_trip_s) {
  if (candidates.empty()) return 1;
  std::vector<double> times_s(std::min<std::size_t>(
      {candidates.size(), kMaxMachinesPerRun,
       (demand.process_count.value_or(UINT32_MAX) - 1UL) / candidates.front().cores + 1}));
  for (std::size_t index = 0; index < times_s.size(); ++index)
    times_s[index] = predict_time_s(demand, candidates.first(index + 1), round_trip_s);
  const double least_s = std::ranges::min(times_s);
  if (times_s.front() - least_s < kMinSavingS) return 1;
  const double max_s = least_s * (demand.process_count ? 1 : 1 + kMaxLoss);
  const auto is_fast_enough = [&](double time_s) { return time_s <= max_s; };
  return std::ranges::find_if(times_s, is_fast_enough) - times_s.begin() + 1;
}

/// The greatest machine count up to `max_count` with which `demand` fits the idle cluster, or 1.
std::uint32_t limit_machine_count(RunDemand demand, const NodeResources& capacities,
                                  std::uint32_t max_count) {
  for (; max_count > 1; --max_count) {
    demand.machine_count = max_count;
    if (!choose_layout(demand, capacities, capacities).layout.empty()) break;
  }
  return std::max(max_count, 1U);
}

/// The prediction adds machines to those that the run has, so the gain is that of their number.
FastestLayout find_faster_layout(const QueueEntry& entry, const NodeResources& capacities,
                                 double round_trip_s) {
  const RunDemand& demand = entry.demand;
  if (!entry.generation_times || std::isinf(entry.remaining_s) || demand.machine_count ||
      demand.time_ranges)
    return {};
  const std::vector<Resources> candidates = list_candidates(demand, entry.layout, capacities);
  const std::size_t old_count = entry.layout.size();
  const std::uint32_t new_count = limit_machine_count(
      demand, capacities, find_fastest_machine_count(demand, candidates, round_trip_s));
  if (new_count <= old_count) return {};
  const auto predict = [&](std::size_t count) {
    return predict_time_s(demand, Machines(candidates).first(count), round_trip_s);
  };
  // Whatever the model predicts, further machines do not shorten the waiting for machines.
  const double max_speedup = 1 / std::lerp(static_cast<double>(old_count) / new_count, 1.0,
                                           entry.generation_times->network_share);
  const double speedup = std::min(predict(old_count) / predict(new_count), max_speedup);
  const double saving_s = entry.remaining_s * (1 - 1 / speedup);
  if (speedup < kMinResizeSpeedup ||
      saving_s < kRestartCostInStartups * entry.generation_times->startup_s)
    return {};
  return {new_count, speedup};
}

}  // namespace

RunDemand choose_machine_count(RunDemand demand, const NodeResources& capacities,
                               double round_trip_s, std::size_t run_count) {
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
    machine_count = std::max(
        find_fastest_machine_count(demand, list_candidates(demand, {}, capacities), round_trip_s),
        // One machine has no mirror.
        demand.uses_mirrors && capacities.size() > 2 ? 2U : 1U);
  }
  machine_count = limit_machine_count(demand, capacities, machine_count);
  if (machine_count > 1) demand.machine_count = machine_count;
  return demand;
}

void choose_machine_counts(std::span<QueueEntry> queue, const NodeResources& capacities,
                           double round_trip_s, std::size_t run_count) {
  if (capacities.empty()) return;
  for (QueueEntry& entry : queue) {
    if (entry.layout.empty()) {
      const bool was_open = !entry.demand.machine_count;
      entry.demand = choose_machine_count(entry.demand, capacities, round_trip_s,
                                          std::max<std::size_t>(run_count, 1));
      entry.has_chosen_machine_count = was_open && entry.demand.machine_count;
    } else if (queue.size() == 1) {
      entry.fastest_layout = find_faster_layout(entry, capacities, round_trip_s);
    }
  }
}

double predict_layout_time_s(const RunDemand& demand, const NodeResources& layout,
                             const NodeResources& capacities, double round_trip_s) {
  const std::vector<Resources> machines = list_machines(layout, capacities);
  return machines.empty() ? 0 : predict_time_s(demand, machines, round_trip_s);
}

std::optional<std::string> describe_slow_layout(const RunDemand& demand,
                                                const NodeResources& capacities,
                                                double round_trip_s) {
  if (demand.time_ranges || capacities.empty()) return std::nullopt;
  const RunDemand chosen = choose_machine_count(demand, capacities, round_trip_s, 1);
  const std::vector<Resources> machines =
      list_machines(choose_layout(chosen, capacities, capacities).layout, capacities);
  if (machines.empty()) return std::nullopt;
  const Resources& capacity = machines.front();
  const std::size_t machine_count = machines.size();
  const bool is_slower =
      predict_time_s(demand, machines, round_trip_s) >
      predict_time_s({.event_rate = demand.event_rate}, Machines(machines).first(1), round_trip_s);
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
