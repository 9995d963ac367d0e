#include "cluster/scheduler/admission.h"

#include <algorithm>
#include <cmath>

#include "parallel/placement/node_map.h"

namespace orbitwarp {
namespace {

/// The size of a checkpoint and its statistics: see journal/fair-queue.md.
constexpr double kStateBytesPerFlow = 45;
constexpr double kStateBytesPerEventRate = 0.08;
/// RunDemand::disk_bytes has the mean number of checkpoints on a machine and on its partner. The
/// only machine of a run holds this many more.
constexpr std::uint64_t kExcessCheckpointCount = 4;

void add_layout(NodeResources& free, const NodeResources& layout, std::int64_t factor) {
  for (const auto& [name, held] : layout) {
    const auto node = free.find(name);
    if (node == free.end()) continue;
    for (const auto member : kResourceAmounts) node->second.*member += factor * held.*member;
    node->second.requested_cores -= factor * held.requested_cores;
    node->second.copy_bytes -= factor * held.copy_bytes;
  }
}

/// Empty if `needed` fits.
std::string describe_shortage(const Resources& needed, const Resources& free) {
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
  if (needed.cores > free.cores) return describe(needed.cores, free.cores, "cores");
  return "";
}

/// The bytes that the runs which leave `free` will be unable to write. As with
/// NodeDirectory::rank_copy_targets, the copies of a node fill its partner and then the following
/// nodes, even if the runs there need that space.
std::int64_t compute_disk_deficit(const NodeResources& capacities, const NodeResources& free) {
  struct Disk {
    std::size_t node_index = 0;
    std::int64_t free_bytes = 0;
    std::int64_t held_bytes = 0;
    std::int64_t copy_bytes = 0;
  };
  std::vector<Disk> disks;
  for (const auto& [name, node_free] : free) {
    const Resources& capacity = capacities.at(name);
    disks.push_back({capacity.node_index, std::max<std::int64_t>(capacity.disk_bytes, 0),
                     capacity.disk_bytes - node_free.disk_bytes, node_free.copy_bytes});
  }
  for (Disk& source : disks) {
    const std::size_t first_index =
        std::ranges::lower_bound(disks, source.node_index / 2 * 2, {}, &Disk::node_index) -
        disks.begin();
    for (std::size_t offset = 0; offset < disks.size() && source.copy_bytes > 0; ++offset) {
      Disk& target = disks[(first_index + offset) % disks.size()];
      if (&target == &source) continue;
      const std::int64_t copied_bytes = std::min(source.copy_bytes, target.free_bytes);
      source.copy_bytes -= copied_bytes;
      target.free_bytes -= copied_bytes;
    }
  }
  std::int64_t deficit_bytes = 0;
  for (const Disk& disk : disks)
    deficit_bytes += disk.copy_bytes + std::max<std::int64_t>(disk.held_bytes - disk.free_bytes, 0);
  return deficit_bytes;
}

/// Empty unless adding `layout` leaves some run less room for its output or its second copies.
std::string describe_copy_shortage(const NodeResources& layout, const NodeResources& capacities,
                                   const NodeResources& free) {
  std::int64_t total_bytes = 0;
  for (const auto& [name, machine] : layout) total_bytes += machine.disk_bytes + machine.copy_bytes;
  for (const auto& [name, node_free] : free) total_bytes += node_free.copy_bytes;
  const auto takes_all = [&](const auto& node) { return node.second.disk_bytes >= total_bytes; };
  if (free.size() == 1 || std::ranges::all_of(free, takes_all)) return "";
  NodeResources remaining = free;
  acquire_layout(remaining, layout);
  const std::int64_t missing_bytes =
      compute_disk_deficit(capacities, remaining) - compute_disk_deficit(capacities, free);
  if (missing_bytes <= 0) return "";
  return fmt::format("would leave the cluster {} MiB of disk short for the second copy",
                     ((missing_bytes - 1) >> 20) + 1);
}

/// Takes the first of `candidates`, which are the elements of `free`, that have room.
Admission take_first_nodes(const RunDemand& demand, std::size_t machine_count,
                           const std::vector<std::pair<std::string, Resources>>& candidates,
                           const NodeResources& capacities, const NodeResources& free) {
  NodeResources layout;
  std::string shortage = fmt::format("{} are available", capacities.size());
  std::string copy_shortage;
  for (auto candidate = candidates.begin(); candidate != candidates.end();) {
    const auto& [name, node_free] = *candidate++;
    if (layout.contains(name)) continue;
    const Resources needed =
        get_machine_demand(demand, machine_count, layout.size(), capacities.at(name));
    std::string node_shortage =
        describe_exclusion(demand, machine_count, name, capacities.at(name));
    if (node_shortage.empty()) node_shortage = describe_shortage(needed, node_free);
    if (!node_shortage.empty()) {
      shortage = fmt::format("{} {}", name, node_shortage);
      continue;
    }
    layout[name] = needed;
    node_shortage = describe_copy_shortage(layout, capacities, free);
    if (!node_shortage.empty()) {
      copy_shortage = fmt::format("{} {}", name, node_shortage);
      layout.erase(name);
      continue;
    }
    if (layout.size() == machine_count) return {layout};
    // The remaining machines have one process fewer, so they may fit the skipped nodes.
    if (layout.size() == demand.process_count.value_or(0) % machine_count)
      candidate = candidates.begin();
  }
  return {.reason = fmt::format("{} of the {} nodes needed have room: {}", layout.size(),
                                machine_count, copy_shortage.empty() ? shortage : copy_shortage)};
}

Admission choose_nodes(const RunDemand& demand, std::size_t machine_count,
                       const NodeResources& capacities, const NodeResources& free) {
  std::vector<std::pair<std::string, Resources>> candidates = rank_nodes(capacities, free);
  Admission preferred = take_first_nodes(demand, machine_count, candidates, capacities, free);
  if (!preferred.layout.empty() || machine_count == 1) return preferred;
  // A node that has room for its own output alone rules out each node that would send it copies.
  std::ranges::stable_sort(candidates, std::greater(),
                           [](const auto& node) { return node.second.disk_bytes; });
  Admission alternative = take_first_nodes(demand, machine_count, candidates, capacities, free);
  return alternative.layout.empty() ? preferred : alternative;
}

/// What the `range_count` time ranges of one machine hold beyond its share of the saved output.
std::int64_t estimate_provisional_bytes(const RunDemand& demand, std::int64_t machine_count,
                                        std::int64_t range_count) {
  const TimeRangePlan& plan = demand.time_ranges.value();
  const double segment_count = std::max(plan.count_segments(), 1U);
  // Every segment keeps its checkpoint and its statistics until it is committed.
  const double state_bytes = kStateBytesPerFlow * plan.statistics_shape.flow_count +
                             kStateBytesPerEventRate * demand.event_rate + demand.checkpoint_bytes;
  // The overlap stays until the generation ends. A surge of traffic lengthens it.
  const double overlap_count = range_count * std::min(2 * kExpectedOverlapSegments, segment_count);
  return std::llround(segment_count / machine_count * state_bytes +
                      overlap_count * (state_bytes + demand.disk_bytes / segment_count));
}

/// The memory of one machine, without that of its processes.
std::uint64_t get_machine_memory_bytes(const RunDemand& demand, std::int64_t machine_count) {
  // The placement balances events, not memory, and the hand-off of a node holds it twice.
  constexpr double kImbalanceFactor = 1.5;
  // A replica or a time range holds the state of the whole network.
  if (demand.time_ranges || demand.is_replicated.value_or(true)) return demand.machine_memory_bytes;
  const double remote_share = std::max(1 - kImbalanceFactor / machine_count, 0.0);
  return demand.machine_memory_bytes -
         static_cast<std::uint64_t>(
             remote_share * std::min(demand.divisible_memory_bytes, demand.machine_memory_bytes));
}

}  // namespace

std::int64_t count_processes(const NodeResources& layout) {
  std::int64_t process_count = 0;
  for (const auto& [name, resources] : layout) process_count += resources.slots;
  return process_count;
}

std::int64_t count_cores(const NodeResources& layout) {
  std::int64_t core_count = 0;
  for (const auto& [name, resources] : layout) core_count += resources.cores;
  return core_count;
}

void acquire_layout(NodeResources& free, const NodeResources& layout) {
  add_layout(free, layout, -1);
}

void release_layout(NodeResources& free, const NodeResources& layout) {
  add_layout(free, layout, 1);
}

bool has_room(const NodeResources& free, const NodeResources& layout) {
  return std::ranges::all_of(layout, [&](const auto& node) {
    return !free.contains(node.first) ||
           describe_shortage(node.second, free.at(node.first)).empty();
  });
}

std::uint32_t count_time_ranges(const RunDemand& demand, std::uint32_t machine_count,
                                const Resources& machine) {
  if (!demand.time_ranges) return 1;
  const std::int64_t process_count =
      demand.process_count ? *demand.process_count / machine_count : machine.slots;
  return choose_range_count(*demand.time_ranges, machine_count,
                            std::min(machine.cores, process_count),
                            machine.memory_bytes / (demand.machine_memory_bytes + 1));
}

Resources get_machine_demand(const RunDemand& demand, std::int64_t machine_count,
                             std::int64_t index, const Resources& capacity) {
  const std::int64_t range_count =
      demand.time_ranges
          ? (count_time_ranges(demand, machine_count, capacity) + machine_count - 1) / machine_count
          : 1;
  const bool has_peers = machine_count > 1 && !demand.time_ranges;
  const std::int64_t useful_count = std::clamp<std::int64_t>(
      range_count * demand.useful_process_count / (has_peers ? machine_count : 1), 1,
      std::min(capacity.cores, capacity.slots));
  const std::int64_t spare_core_count = count_spare_cores(capacity);
  const std::int64_t process_count =
      demand.process_count ? (*demand.process_count + machine_count - 1 - index) / machine_count
                           : std::min(useful_count, capacity.cores - spare_core_count);
  std::int64_t core_count = demand.process_count ? process_count : useful_count;
  if (has_peers) {
    // In the replicated mode, each machine executes all events of the run.
    const std::int64_t replica_count =
        demand.is_replicated.value_or(true) ? demand.useful_process_count : 0;
    core_count = std::max(process_count, replica_count) + spare_core_count;
  }
  Resources resources = get_machine_resources(demand, machine_count, process_count,
                                              std::min(core_count, capacity.cores));
  resources.memory_bytes += (range_count - 1) * demand.machine_memory_bytes;
  if (demand.time_ranges)
    resources.disk_bytes += estimate_provisional_bytes(demand, machine_count, range_count);
  return resources;
}

Resources get_machine_resources(const RunDemand& demand, std::int64_t machine_count,
                                std::int64_t process_count, std::int64_t core_count) {
  const auto share_bytes = static_cast<std::int64_t>(demand.disk_bytes / machine_count);
  const std::int64_t excess_bytes =
      machine_count > 1
          ? 0
          : std::min(kExcessCheckpointCount * demand.checkpoint_bytes, demand.disk_bytes);
  return {
      .slots = process_count,
      .cores = core_count,
      .memory_bytes = static_cast<std::int64_t>(get_machine_memory_bytes(demand, machine_count) +
                                                process_count * demand.process_memory_bytes),
      .disk_bytes = share_bytes + excess_bytes,
      .requested_cores = core_count,
      .copy_bytes = share_bytes};
}

std::vector<std::pair<std::string, Resources>> rank_nodes(const NodeResources& capacities,
                                                          const NodeResources& free) {
  const auto get_rank = [&](const std::string& name, const Resources& node_free) {
    const Resources& capacity = capacities.at(name);
    const double load = static_cast<double>(node_free.requested_cores) / capacity.cores;
    return std::tuple(-load, !capacity.is_suspect, node_free.cores, node_free.slots,
                      !capacity.runs_mirror, -capacity.condition.get_delay_class(),
                      !capacity.runs_etcd, node_free.disk_bytes >> 30);
  };
  using Rank = decltype(get_rank("", {}));
  std::vector<std::pair<Rank, const NodeResources::value_type*>> ranks;
  ranks.reserve(free.size());
  for (const auto& node : free) ranks.emplace_back(get_rank(node.first, node.second), &node);
  std::ranges::stable_sort(ranks, std::greater(), [](const auto& entry) { return entry.first; });
  std::vector<std::pair<std::string, Resources>> nodes;
  nodes.reserve(ranks.size());
  for (const auto& [rank, node] : ranks) nodes.emplace_back(*node);
  return nodes;
}

std::string describe_exclusion(const RunDemand& demand, std::size_t machine_count,
                               const std::string& name, const Resources& capacity) {
  if (demand.avoided_nodes.contains(name)) return "is avoided after a failure";
  return machine_count > 1 && capacity.has_cut_link ? "cannot reach another node" : "";
}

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

NodeResources relocate_layout(const NodeResources& layout, const RunDemand& demand,
                              const NodeResources& capacities, const NodeResources& free) {
  NodeResources relocated;
  for (const auto& machine : layout) {
    const auto node = std::ranges::find_if(free, [&](const auto& candidate) {
      const auto& [name, node_free] = candidate;
      NodeResources extended = relocated;
      return extended.emplace(name, machine.second).second &&
             describe_exclusion(demand, layout.size(), name, node_free).empty() &&
             describe_shortage(machine.second, node_free).empty() &&
             describe_copy_shortage(extended, capacities, free).empty();
    });
    if (node == free.end()) return {};
    relocated[node->first] = machine.second;
  }
  return relocated;
}

RunDemand shrink_demand(RunDemand demand, const NodeResources& capacities) {
  if (capacities.empty() || !choose_layout(demand, capacities, capacities).layout.empty())
    return demand;
  const std::uint32_t connected_count =
      std::ranges::count_if(capacities, [](const auto& node) { return !node.second.has_cut_link; });
  const std::uint32_t machine_count = std::clamp<std::uint32_t>(
      connected_count, 1, demand.machine_count.value_or(kMaxMachinesPerRun));
  const auto limit_demand = [&](std::uint32_t count) {
    RunDemand limited = demand;
    if (limited.machine_count) limited.machine_count = count;
    for (const auto& [name, capacity] : capacities) {
      if (limited.process_count > count * capacity.slots)
        limited.process_count = count * capacity.slots;
    }
    return limited;
  };
  for (std::uint32_t count = machine_count; count > 0; --count) {
    if (!choose_layout(limit_demand(count), capacities, capacities).layout.empty())
      return limit_demand(count);
  }
  return limit_demand(machine_count);
}

}  // namespace orbitwarp
