#include "cluster/scheduler/queue_policy.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "cluster/scheduler/fair_allocation.h"

namespace orbitwarp {
namespace {

/// Such a run counts as running with its next layout. Otherwise the finished suspensions could lead
/// to another allocation than the one that caused them, and repeat without end.
bool has_next_layout(const QueueEntry& run, std::span<const QueueEntry> queue,
                     const NodeResources& capacities) {
  const auto is_available = [&](const auto& node) {
    return capacities.contains(node.first) && !run.demand.avoided_nodes.contains(node.first);
  };
  if (run.is_running() || run.next_layout.empty() ||
      !std::ranges::all_of(run.next_layout, is_available))
    return false;
  // The layout is void if it would lack room even after the suspensions that can still come.
  NodeResources future_free = capacities;
  for (const QueueEntry& other : queue) {
    if (other.is_running() && other.elapsed_s >= 2 * kMinResizeAgeS)
      acquire_layout(future_free, other.layout);
  }
  return has_room(future_free, run.next_layout);
}

bool has_same_nodes(const NodeResources& first, const NodeResources& second) {
  const auto get_name = &NodeResources::value_type::first;
  return std::ranges::equal(first, second, {}, get_name, get_name);
}

/// Whether `run` starts or restarts in its own interest to get `target`.
bool needs_target(const QueueEntry& run, const NodeResources& target) {
  return !run.is_running() || !has_same_nodes(run.layout, target) ||
         is_widening_profitable(
             run, static_cast<double>(count_processes(target)) / count_processes(run.layout));
}

void decide_suspensions(std::span<const QueueEntry> queue, std::span<const Allocation> targets,
                        NodeResources free, std::span<QueueDecision> decisions) {
  // A run shrinks only on a node that lacks room for the targets that are needed there.
  NodeResources needed;
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const NodeResources& target = targets[index].layout;
    if (needs_target(queue[index], target)) {
      for (const auto& [name, resources] : target) needed.try_emplace(name);
      release_layout(needed, target);
    } else {
      acquire_layout(free, queue[index].layout);
    }
  }
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const QueueEntry& run = queue[index];
    const auto& [target, reason, pass_count] = targets[index];
    if (!run.is_running()) continue;
    if (target.empty()) {
      decisions[index] = {.suspends = true, .reason = reason};
      continue;
    }
    const std::string& node = target.begin()->first;
    const bool must_shrink = count_cores(target) < count_cores(run.layout) &&
                             needed.contains(node) && !has_room(free, {{node, needed[node]}});
    if (run.elapsed_s >= kMinResizeAgeS && (must_shrink || needs_target(run, target))) {
      decisions[index] = {.suspends = true,
                          .next_layout = target,
                          .reason = fmt::format("resizing from {} to {} cores",
                                                count_cores(run.layout), count_cores(target))};
    }
  }
}

/// Uses the cores of `shareable`, and the other resources of `free`.
NodeResources choose_shared_layout(RunDemand demand, const NodeResources& capacities,
                                   const NodeResources& shareable, NodeResources free) {
  for (auto& [name, resources] : free) resources.cores = shareable.at(name).cores;
  if (choose_layout(demand, capacities, capacities).layout.size() == 1)
    demand.useful_process_count = 1;
  return choose_layout(demand, capacities, free).layout;
}

void decide_starts(std::span<const QueueEntry> queue, std::span<const Allocation> targets,
                   const NodeResources& capacities, std::span<QueueDecision> decisions) {
  NodeResources free = capacities;
  for (const QueueEntry& run : queue) acquire_layout(free, run.layout);
  std::vector<std::size_t> indices(queue.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, std::greater(),
                           [&](std::size_t index) { return queue[index].priority; });
  for (const std::size_t index : indices) {
    const QueueEntry& run = queue[index];
    if (!run.layout.empty()) continue;
    const auto& [target, reason, pass_count] = targets[index];
    QueueDecision& decision = decisions[index];
    if (target.empty() && run.is_displaced) {
      RunDemand demand = run.demand;
      NodeResources shareable = capacities;
      for (const std::size_t other : indices) {
        if (queue[other].priority <= run.priority) break;
        acquire_layout(shareable, decisions[other].layout);
        if (queue[other].is_running()) acquire_layout(shareable, queue[other].layout);
        // A greater priority that waits for a node would have to preempt it there again.
        for (const auto& [name, resources] : decisions[other].next_layout)
          demand.avoided_nodes.insert(name);
      }
      decision.layout = choose_shared_layout(demand, capacities, shareable, free);
      decision.is_preempted = decision.layout.empty() &&
                              !choose_shared_layout(demand, capacities, capacities, free).empty();
    } else if (has_room(free, target)) {
      decision.layout = target;
    } else {
      // Other nodes may have become idle since it chose its victims.
      NodeResources unclaimed = free;
      for (const std::size_t other : indices) {
        const QueueEntry& rival = queue[other];
        const bool is_behind = other == index || rival.priority < run.priority ||
                               (rival.priority == run.priority && rival.user == run.user &&
                                other > index && rival.next_layout.empty());
        if (is_behind || !rival.layout.empty() || !decisions[other].layout.empty()) continue;
        // A blocked run has no target, but may have reserved any of them if it can fit at all.
        // A later one gets the victims' nodes instead.
        if (targets[other].layout.empty() &&
            (other < index || rival.priority > run.priority || rival.is_overdue()) &&
            !choose_layout(rival.demand, capacities, capacities).layout.empty()) {
          unclaimed.clear();
          break;
        }
        acquire_layout(unclaimed, targets[other].layout);
      }
      decision.layout = relocate_layout(target, run.demand, capacities, unclaimed);
    }
    if (decision.layout.empty())
      decision.reason = target.empty() ? reason : "waiting for other runs to reach a checkpoint";
    else
      decision.next_layout.clear();
    acquire_layout(free, decision.layout);
  }
}

void assign_queue_positions(std::span<const QueueEntry> queue, std::span<const Allocation> targets,
                            std::span<QueueDecision> decisions) {
  std::map<std::pair<std::int32_t, std::string>, std::int64_t> group_core_counts;
  for (std::size_t index = 0; index < queue.size(); ++index) {
    group_core_counts[{queue[index].priority, queue[index].user}] +=
        count_cores(targets[index].layout);
  }
  std::multimap<std::tuple<bool, std::int64_t, std::int64_t, std::uint64_t>, std::size_t> order;
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const QueueEntry& run = queue[index];
    if (!run.layout.empty() || !decisions[index].layout.empty()) continue;
    const bool is_blocked = targets[index].layout.empty();
    std::int64_t& core_count = group_core_counts[{run.priority, run.user}];
    order.emplace(std::tuple(is_blocked, -std::int64_t{run.priority}, core_count, run.user_rank),
                  index);
    if (is_blocked) core_count += run.demand.process_count.value_or(1);
  }
  std::uint32_t position = 0;
  for (const auto& [key, index] : order) decisions[index].queue_position = ++position;
}

}  // namespace

std::vector<QueueDecision> schedule_runs(std::span<const QueueEntry> queue,
                                         const NodeResources& capacities) {
  std::vector<QueueEntry> future_queue(queue.begin(), queue.end());
  for (QueueEntry& run : future_queue) {
    if (!has_next_layout(run, queue, capacities)) continue;
    run.layout = run.next_layout;
    run.is_suspending = false;
  }
  const std::vector<Allocation> targets = allocate_layouts(future_queue, capacities);
  std::vector<QueueDecision> decisions(queue.size());
  for (std::size_t index = 0; index < queue.size(); ++index) {
    if (!queue[index].is_running()) decisions[index].next_layout = targets[index].layout;
  }
  decide_suspensions(queue, targets, capacities, decisions);
  decide_starts(queue, targets, capacities, decisions);
  assign_queue_positions(queue, targets, decisions);
  for (std::size_t index = 0; index < queue.size(); ++index)
    decisions[index].pass_count = targets[index].pass_count;
  return decisions;
}

}  // namespace orbitwarp
