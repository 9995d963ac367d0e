#include "cluster/scheduler/probe_plan.h"

#include "cluster/protocol/core_probe_request.h"
#include "cluster/scheduler/layout_choice.h"

namespace orbitwarp {
namespace {

using Seconds = std::chrono::duration<double>;

/// A run waits for at most this share of its predicted wall time.
constexpr double kMaxWaitingShare = 0.03;
/// A shorter probe sees too few stalls.
constexpr Seconds kMinProbeDuration{0.5};

}  // namespace

ProbePlan plan_probe(std::span<const QueueEntry> queue, std::span<const QueueDecision> decisions,
                     const NodeResources& capacities, double round_trip_s) {
  ProbePlan plan{.nodes = capacities};
  NodeResources unused_nodes = capacities;
  for (std::size_t index = 0; index < queue.size(); ++index) {
    if (!queue[index].is_running() && decisions[index].layout.empty()) return {};
    for (const auto& [name, held] : queue[index].layout) {
      plan.nodes.erase(name);
      unused_nodes.erase(name);
    }
    for (const auto& [name, held] : decisions[index].layout) unused_nodes.erase(name);
  }
  if (plan.nodes.empty()) return {};
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const QueueEntry& run = queue[index];
    const QueueDecision& decision = decisions[index];
    const bool takes_more_machines =
        decision.suspends && decision.next_layout.size() > run.layout.size();
    // A run with a next layout has made its choice, and others may have been suspended for it.
    const bool has_choice =
        run.next_layout.empty() && (!unused_nodes.empty() || run.has_chosen_machine_count);
    // Time ranges do not wait for each other, and a slow machine gets fewer of them.
    if (run.demand.time_ranges || run.is_retrying || !(has_choice || takes_more_machines)) continue;
    const Seconds max_wait(
        kMaxWaitingShare * run.remaining_simulated_s *
        predict_layout_time_s(run.demand,
                              takes_more_machines ? decision.next_layout : decision.layout,
                              capacities, round_trip_s));
    if (max_wait < kMinProbeDuration) continue;
    plan.runs.emplace(std::chrono::floor<std::chrono::milliseconds>(
                          std::min<Seconds>(max_wait, kMaxCoreProbeDuration)),
                      run.id);
  }
  return plan;
}

}  // namespace orbitwarp
