#include "cluster/scheduler/node_speeds.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/median.h"
#include "cluster/protocol/core_probe_request.h"
#include "run/profile/bottleneck.h"

namespace orbitwarp {
namespace {

/// Which nodes of a shared host stall changes within minutes.
constexpr Milliseconds kMeasurementLifetime = 5min;
/// Stalls return in bursts, which a probe of seconds may miss. So an idle node counts as losing
/// this part of its worst share, up to a limit at which it is still a useful spare.
constexpr double kRecurringStallPart = 0.3;
constexpr double kMaxRecurringStallShare = 0.05;
constexpr double kRecurrenceHalfLifeS = 1200;
/// Runs that start within this time of a probe use its results.
constexpr Milliseconds kMinProbeInterval = 10s;
constexpr Milliseconds kProbeResponseTimeout = 500ms;
/// The stall share of a node that does not answer a probe in time, and the limit of all others.
constexpr double kMaxStallShare = 0.95;
/// A shorter sample of a run is dominated by its start-up.
constexpr double kMinUsageS = 2;
/// A node is *distant* if its round trip exceeds this many times the median one, plus the margin.
constexpr double kMinDistantRatio = 2;
constexpr double kDistantMarginS = 1e-3;
/// The same for the 90th percentile, which varies by a factor of two among healthy nodes.
constexpr double kMinDistantTailRatio = 3;
constexpr double kDistantTailMarginS = 5e-3;
/// Under load, the 90th percentile is about this many times the least round trip.
constexpr double kTypicalTailRatio = 5;

/// The sums over the runs on one node.
struct NodeUsage {
  double worker_s = 0;
  double stalled_s = 0;
  double preempted_s = 0;
  /// `worker_s` times the slowdown.
  double weighted_slowdown_s = 0;
};

double get_preempted_s(const MachineUsage& usage) {
  // More workers than cores preempt each other, which says nothing about the node.
  const bool is_oversubscribed = usage.workers.get_total_s() > 1.05 * usage.core_s;
  return is_oversubscribed ? 0 : usage.workers[TimeCategory::kPreempted];
}

bool has_enough_usage(const MachineMeasurement& machine) {
  const MachineUsage& usage = machine.recent_usage;
  return usage.wall_s >= kMinUsageS && usage.packet_events > 0 && usage.workers.get_total_s() > 0;
}

}  // namespace

std::optional<GenerationTimes> summarize_generation(
    const std::vector<MachineMeasurement>& machines) {
  if (machines.empty() || !std::ranges::all_of(machines, has_enough_usage)) return std::nullopt;
  GenerationTimes times;
  for (const MachineMeasurement& machine : machines) {
    const MachineUsage& recent = machine.recent_usage;
    times.network_share += recent.busiest_worker[TimeCategory::kWaitingForMachines] /
                           recent.wall_s / static_cast<double>(machines.size());
    times.startup_s = std::max(times.startup_s, machine.startup_s);
  }
  return times;
}

std::map<std::string, NodeCondition> derive_conditions(
    const std::vector<std::vector<MachineMeasurement>>& runs) {
  std::map<std::string, NodeUsage> usages;
  for (std::vector<MachineMeasurement> machines : runs) {
    std::erase_if(machines, std::not_fn(has_enough_usage));
    std::vector<double> event_costs_s(machines.size());
    std::ranges::transform(machines, event_costs_s.begin(), [](const MachineMeasurement& machine) {
      return get_work_per_event_s(machine.recent_usage).value_or(0);
    });
    const double median_cost_s = compute_median(event_costs_s);
    for (std::size_t index = 0; index < machines.size(); ++index) {
      const MachineUsage& usage = machines[index].recent_usage;
      const double worker_s = usage.workers.get_total_s();
      NodeUsage& node = usages[machines[index].name];
      node.worker_s += worker_s;
      node.stalled_s += usage.workers[TimeCategory::kStalled];
      node.preempted_s += get_preempted_s(usage);
      node.weighted_slowdown_s +=
          worker_s * (median_cost_s > 0 ? event_costs_s[index] / median_cost_s : 1);
    }
  }
  std::map<std::string, NodeCondition> conditions;
  for (const auto& [name, usage] : usages) {
    conditions[name] = {.stall_share = std::min(
                            (usage.stalled_s + usage.preempted_s) / usage.worker_s, kMaxStallShare),
                        .slowdown = usage.weighted_slowdown_s / usage.worker_s,
                        .preempted_share = usage.preempted_s / usage.worker_s,
                        .is_measured = true};
  }
  return conditions;
}

void NodeSpeeds::record_usage(const std::vector<std::vector<MachineMeasurement>>& runs) {
  const std::map<std::string, NodeCondition> conditions = derive_conditions(runs);
  const std::scoped_lock lock(mutex_);
  working_names_.clear();
  for (const auto& [name, condition] : conditions) {
    record_condition(name, condition);
    work_measurements_[name] = {condition};
    working_names_.insert(name);
  }
}

void NodeSpeeds::record_condition(const std::string& name, const NodeCondition& condition) {
  measurements_[name] = {condition};
  // The run's own threads say nothing about the node.
  const double stall_share =
      std::min(kRecurringStallPart * (condition.stall_share - condition.preempted_share),
               kMaxRecurringStallShare);
  if (stall_share >= get_earlier_stall_share(name))
    worst_measurements_[name] = {{.stall_share = stall_share}};
}

double NodeSpeeds::get_earlier_stall_share(const std::string& name) const {
  const auto entry = worst_measurements_.find(name);
  if (entry == worst_measurements_.end()) return 0;
  const auto& [condition, time] = entry->second;
  return condition.stall_share * std::exp2(-get_elapsed_s(time) / kRecurrenceHalfLifeS);
}

bool NodeSpeeds::request_probe(const NodeResources& idle_nodes, Milliseconds duration) {
  const std::scoped_lock lock(mutex_);
  if (is_probing_) return probe_end_time_ <= SteadyClock::now() + duration;
  if (probe_end_time_ && !has_elapsed(*probe_end_time_, kMinProbeInterval)) return false;
  probe_tasks_.start_task([this, idle_nodes, duration] { probe_nodes(idle_nodes, duration); });
  probe_end_time_ = SteadyClock::now() + duration;
  is_probing_ = true;
  return true;
}

void NodeSpeeds::probe_nodes(const NodeResources& idle_nodes, Milliseconds duration) {
  const std::vector<std::pair<std::string, Resources>> nodes(idle_nodes.begin(), idle_nodes.end());
  std::vector<ProbeCoresRequest::Response> responses(nodes.size());
  std::set<std::string> unresponsive_names;
  try {
    run_concurrently(nodes.size(), [&](std::size_t index) {
      const auto& [name, capacity] = nodes[index];
      const auto core_count =
          static_cast<std::uint32_t>(capacity.cores - count_spare_cores(capacity));
      try {
        responses[index] = nodes_.call_node(nodes_.get_node(name).endpoint,
                                            ProbeCoresRequest{core_count, duration.count()},
                                            duration + kProbeResponseTimeout);
      } catch (const UnavailableError&) {
        const std::scoped_lock lock(mutex_);
        unresponsive_names.insert(name);
      }
    });
  } catch (const std::exception& error) {
    spdlog::warn("probe of the cores: {}", error.what());
  }

  std::vector<double> step_times_s;
  for (const auto& response : responses) {
    if (response && response->step_s > 0) step_times_s.push_back(response->step_s);
  }
  const double median_step_s = compute_median(step_times_s);
  std::unique_lock lock(mutex_);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (const auto& response = responses[index]) {
      record_condition(nodes[index].first,
                       {.stall_share = std::min(response->stall_share, kMaxStallShare),
                        .slowdown = response->step_s > 0 ? response->step_s / median_step_s : 1,
                        .is_measured = true});
    }
  }
  // If most nodes were late, this process was probably paused or cut off itself.
  if (2 * unresponsive_names.size() <= nodes.size()) {
    for (const std::string& name : unresponsive_names)
      measurements_[name] = {{.stall_share = kMaxStallShare, .is_unresponsive = true}};
  }
  is_probing_ = false;
  probe_end_time_ = SteadyClock::now();
  lock.unlock();
  on_probe_end_();
}

std::map<std::string, NodeCondition> NodeSpeeds::get_conditions() const {
  const std::vector<NodeState> nodes = nodes_.list_nodes();
  const double median_round_trip_s = nodes_.get_round_trip_s();
  std::map<std::string, NodeCondition> conditions;
  const std::scoped_lock lock(mutex_);
  const auto find_condition = [](const auto& measurements, const std::string& name) {
    const auto entry = measurements.find(name);
    return entry == measurements.end() || has_elapsed(entry->second.time, kMeasurementLifetime)
               ? NodeCondition()
               : entry->second.condition;
  };
  // Load lengthens the tail, so a node is compared with those in the same state.
  std::map<bool, std::vector<double>> tails_s;
  for (const NodeState& node : nodes) {
    if (node.is_up()) tails_s[working_names_.contains(node.name)].push_back(node.round_trip_tail_s);
  }
  const std::array median_tails_s = {compute_median(tails_s[false]), compute_median(tails_s[true])};
  for (const NodeState& node : nodes) {
    NodeCondition& condition = conditions[node.name] = find_condition(measurements_, node.name);
    if (!working_names_.contains(node.name))
      condition.stall_share = std::max(condition.stall_share, get_earlier_stall_share(node.name));
    // A probe stays in the core's caches, and so misses contention for the memory.
    if (const NodeCondition working = find_condition(work_measurements_, node.name);
        working.is_measured)
      condition.slowdown = std::max(condition.slowdown, working.slowdown);
    if (!node.has_settled_round_trip()) continue;
    const double median_tail_s = median_tails_s[working_names_.contains(node.name)];
    if (node.round_trip_s > kMinDistantRatio * median_round_trip_s + kDistantMarginS) {
      condition.excess_round_trip_s = node.round_trip_s - median_round_trip_s;
    } else if (node.round_trip_tail_s >
               kMinDistantTailRatio * median_tail_s + kDistantTailMarginS) {
      condition.excess_round_trip_tail_s = node.round_trip_tail_s - median_tail_s;
      condition.excess_round_trip_s = condition.excess_round_trip_tail_s / kTypicalTailRatio;
    }
  }
  return conditions;
}

}  // namespace orbitwarp
