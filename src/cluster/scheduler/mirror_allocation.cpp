#include "cluster/scheduler/mirror_allocation.h"

#include <algorithm>
#include <numeric>

namespace orbitwarp {
namespace {

/// Gives the machines of `layout` that lack a mirror one from `free`, and returns their number.
std::size_t add_mirrors(NodeResources& layout, const RunDemand& demand,
                        const NodeResources& capacities, NodeResources& free) {
  if (!demand.uses_mirrors || demand.time_ranges || layout.size() < 2) return 0;
  std::vector<NodeResources::value_type*> machines;
  for (auto& machine : layout) {
    if (machine.second.mirror_node.empty() && capacities.contains(machine.first))
      machines.push_back(&machine);
  }
  if (machines.empty()) return 0;
  std::ranges::stable_sort(machines, std::greater(), [&](const auto* machine) {
    return capacities.at(machine->first).condition.get_delay_class();
  });
  const NodeResources mirrors = list_mirrors(layout);
  auto candidates = rank_nodes(capacities, free);
  std::erase_if(candidates, [&](const auto& candidate) {
    const auto& [name, node] = candidate;
    return layout.contains(name) || mirrors.contains(name) || node.is_suspect ||
           !describe_exclusion(demand, layout.size(), name, node).empty();
  });
  std::size_t added_count = 0;
  for (auto* machine : machines) {
    Resources& resources = machine->second;
    const auto node = std::ranges::find_if(candidates, [&](const auto& candidate) {
      return has_room(free, {{candidate.first, resources}});
    });
    if (node == candidates.end()) continue;
    acquire_layout(free, {{node->first, resources}});
    resources.mirror_node = node->first;
    candidates.erase(node);
    ++added_count;
  }
  return added_count;
}

}  // namespace

std::vector<MirrorDecision> allocate_mirrors(std::span<const QueueEntry> queue,
                                             std::span<QueueDecision> decisions,
                                             const NodeResources& capacities) {
  NodeResources free = capacities;
  bool has_waiting_run = false;
  for (std::size_t index = 0; index < queue.size(); ++index) {
    QueueDecision& decision = decisions[index];
    // The policy may have copied the layout from an earlier generation.
    for (auto& [name, resources] : decision.layout) resources.mirror_node.clear();
    acquire_layout(free, queue[index].layout);
    acquire_layout(free, decision.layout);
    acquire_layout(free, decision.next_layout);
    has_waiting_run |= !queue[index].is_running() || decision.suspends;
  }
  std::vector<std::size_t> indices(queue.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, std::greater(),
                           [&](std::size_t index) { return queue[index].priority; });
  std::vector<MirrorDecision> results(queue.size());
  for (const std::size_t index : indices) {
    for (const auto& mirror : list_mirrors(queue[index].layout)) {
      if (has_room(free, {mirror})) {
        acquire_layout(free, {mirror});
      } else {
        results[index].released_nodes.push_back(mirror.first);
      }
    }
  }
  for (const std::size_t index : indices) {
    const QueueEntry& run = queue[index];
    add_mirrors(decisions[index].layout, run.demand, capacities, free);
    if (has_waiting_run || !run.may_add_mirrors || !run.demand.uses_mirrors ||
        !results[index].released_nodes.empty())
      continue;
    RunDemand demand = run.demand;
    demand.avoided_nodes.insert(run.avoided_mirror_nodes.begin(), run.avoided_mirror_nodes.end());
    if (NodeResources layout = run.layout; add_mirrors(layout, demand, capacities, free) > 0)
      results[index].extended_layout = std::move(layout);
  }
  return results;
}

void mark_mirror_nodes(std::span<const QueueEntry> queue, NodeResources& capacities) {
  for (const QueueEntry& run : queue) {
    for (const auto& [name, resources] : run.layout) {
      if (capacities.contains(resources.mirror_node))
        capacities[resources.mirror_node].runs_mirror = true;
    }
  }
}

NodeResources list_mirrors(const NodeResources& layout) {
  NodeResources mirrors;
  for (const auto& [name, resources] : layout) {
    if (!resources.mirror_node.empty())
      (mirrors[resources.mirror_node] = resources).mirror_node.clear();
  }
  return mirrors;
}

NodeResources remove_unused_nodes(const NodeResources& layout,
                                  const std::function<bool(const std::string&)>& is_used) {
  NodeResources remaining;
  for (auto [name, resources] : layout) {
    std::string& mirror_node = resources.mirror_node;
    if (!mirror_node.empty() && !is_used(mirror_node)) mirror_node.clear();
    const std::string node = is_used(name) ? name : std::exchange(mirror_node, "");
    if (!node.empty()) remaining[node] = resources;
  }
  return remaining;
}

std::optional<std::string> describe_missing_mirrors(const RunDemand& demand,
                                                    const NodeResources& capacities) {
  if (!demand.uses_mirrors) return std::nullopt;
  NodeResources layout = choose_layout(demand, capacities, capacities).layout;
  NodeResources free = capacities;
  const std::size_t mirror_count = add_mirrors(layout, demand, capacities, free);
  if (mirror_count == layout.size()) return std::nullopt;
  return fmt::format(
      "the {} nodes that are up have room for a mirror of {} of the run's {} machines",
      capacities.size(), mirror_count, layout.size());
}

}  // namespace orbitwarp
