#include "cluster/leader/admission.h"

#include <algorithm>

#include "engine/node_map.h"

namespace orbitwarp {
namespace {

void subtract_layout(NodeResources& free, const NodeResources& layout) {
  for (const auto& [name, used] : layout) {
    const auto node = free.find(name);
    if (node == free.end()) continue;
    const Resources& before = node->second;
    node->second = {before.slots - used.slots, before.cores - used.cores,
                    before.memory_bytes - used.memory_bytes, before.disk_bytes - used.disk_bytes};
  }
}

/// What the machine with `index` needs on a node with `capacity`.
Resources get_machine_demand(const RunDemand& demand, std::int64_t machine_count,
                             std::int64_t index, const Resources& capacity) {
  const std::int64_t useful_count = std::clamp<std::int64_t>(
      demand.useful_process_count / machine_count, 1, std::min(capacity.cores, capacity.slots));
  // Preempting one worker stalls all, so the copies and the traffic between machines get cores of
  // their own.
  const std::int64_t spare_core_count = capacity.cores * (machine_count > 1 ? 3 : 1) / 8;
  const std::int64_t process_count =
      demand.process_count ? (*demand.process_count + machine_count - 1 - index) / machine_count
                           : std::min(useful_count, capacity.cores - spare_core_count);
  const std::int64_t core_count =
      demand.process_count ? std::min(process_count, capacity.cores) : useful_count;
  // A node holds its own output, and as much again for its partner.
  return {process_count, machine_count > 1 ? capacity.cores : core_count,
          static_cast<std::int64_t>(demand.machine_memory_bytes +
                                    process_count * demand.process_memory_bytes),
          static_cast<std::int64_t>(2 * demand.disk_bytes / machine_count)};
}

/// Empty if `needed` fits.
std::string describe_shortage(const Resources& needed, const Resources& free,
                              bool needs_own_cores) {
  const auto describe = [](std::int64_t needed_amount, std::int64_t free_amount,
                           std::string_view unit) {
    return fmt::format("needs {} {} but has {} free", needed_amount, unit,
                       std::max<std::int64_t>(free_amount, 0));
  };
  if (needed.slots > free.slots) return describe(needed.slots, free.slots, "slots");
  if (needed.memory_bytes > free.memory_bytes) {
    return describe(needed.memory_bytes >> 20, free.memory_bytes >> 20, "MiB of memory");
  }
  if (needed.disk_bytes > free.disk_bytes) {
    return describe(needed.disk_bytes >> 20, free.disk_bytes >> 20, "MiB of disk");
  }
  if (needs_own_cores && needed.cores > free.cores)
    return describe(needed.cores, free.cores, "cores");
  return "";
}

Admission choose_nodes(const RunDemand& demand, std::size_t machine_count,
                       const NodeResources& capacities, const NodeResources& free) {
  std::vector<std::pair<std::string, Resources>> candidates(free.begin(), free.end());
  std::ranges::stable_sort(candidates, std::greater(), [&](const auto& node) {
    return std::tuple(node.second.cores, node.second.slots, !capacities.at(node.first).runs_etcd,
                      node.second.disk_bytes >> 30);
  });
  NodeResources layout;
  std::string shortage = fmt::format("{} are available", capacities.size());
  for (const auto& [name, node_free] : candidates) {
    const Resources needed =
        get_machine_demand(demand, machine_count, layout.size(), capacities.at(name));
    const std::string node_shortage =
        describe_shortage(needed, node_free, !demand.process_count && !demand.has_started);
    if (!node_shortage.empty()) {
      shortage = fmt::format("{} {}", name, node_shortage);
      continue;
    }
    layout[name] = needed;
    if (layout.size() == machine_count) return {layout};
  }
  return {.reason = fmt::format("{} of the {} nodes needed have room: {}", layout.size(),
                                machine_count, shortage)};
}

}  // namespace

Admission choose_layout(const RunDemand& demand, const NodeResources& capacities,
                        const NodeResources& free) {
  std::size_t machine_count = demand.machine_count.value_or(1);
  const std::size_t max_machine_count =
      std::min<std::size_t>({capacities.size(), kMaxMachinesPerRun,
                             demand.process_count.value_or(demand.useful_process_count)});
  while (!demand.machine_count && machine_count < max_machine_count &&
         choose_nodes(demand, machine_count, capacities, capacities).layout.empty()) {
    ++machine_count;
  }
  return choose_nodes(demand, machine_count, capacities, free);
}

RunDemand shrink_demand(RunDemand demand, const NodeResources& capacities) {
  demand.has_started = true;
  if (capacities.empty() || !choose_layout(demand, capacities, capacities).layout.empty())
    return demand;
  const std::uint32_t machine_count =
      std::min<std::size_t>(demand.machine_count.value_or(kMaxMachinesPerRun), capacities.size());
  if (demand.machine_count) demand.machine_count = machine_count;
  for (const auto& [name, capacity] : capacities) {
    if (demand.process_count > machine_count * capacity.slots)
      demand.process_count = machine_count * capacity.slots;
  }
  return demand;
}

std::map<std::string, Admission> admit_runs(std::span<const QueueEntry> queue,
                                            const NodeResources& capacities) {
  NodeResources free = capacities;
  for (const QueueEntry& run : queue) subtract_layout(free, run.layout);
  const QueueEntry* blocked = nullptr;
  // What will be free once the runs before `blocked` have ended.
  NodeResources free_for_blocked = capacities;

  std::map<std::string, Admission> admissions;
  for (const QueueEntry& run : queue) {
    if (!run.layout.empty()) continue;
    Admission& admission = admissions[run.id] = choose_layout(run.demand, capacities, free);
    if (admission.layout.empty()) {
      if (blocked != nullptr || choose_layout(run.demand, capacities, capacities).layout.empty())
        continue;
      blocked = &run;
      for (const QueueEntry& later : queue.subspan(&run - queue.data()))
        subtract_layout(free_for_blocked, later.layout);
    } else if (blocked != nullptr) {
      NodeResources remaining = free_for_blocked;
      subtract_layout(remaining, admission.layout);
      if (choose_layout(blocked->demand, capacities, remaining).layout.empty()) {
        admission = {.reason = fmt::format("it would delay the earlier run {}", blocked->id)};
      } else {
        free_for_blocked = std::move(remaining);
      }
    }
    subtract_layout(free, admission.layout);
  }
  return admissions;
}

}  // namespace orbitwarp
