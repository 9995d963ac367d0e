// Decides where one run fits. Pure functions.
#pragma once

#include <array>
#include <map>

#include "cluster/protocol/run_record.h"
#include "cluster/scheduler/node_condition.h"

namespace orbitwarp {

struct Resources {
  std::int64_t slots = 0;
  std::int64_t cores = 0;
  std::int64_t memory_bytes = 0;
  std::int64_t disk_bytes = 0;
  /// Of a node. etcd takes CPU time from the workers, so an otherwise equal node is preferred.
  bool runs_etcd = false;
  /// Of a run: the cores that it could use. Of a node: the sum over its runs.
  std::int64_t requested_cores = 0;
  /// Of a node. It cannot reach some other node, and so takes no part in runs on several machines.
  bool has_cut_link = false;
  /// Of a node. It is the last choice: see FaultAvoidance.
  bool is_suspect = false;
  /// Of a run: the second copies that this machine will put on other nodes. Of a node: the sum over
  /// its runs.
  std::int64_t copy_bytes = 0;
  /// Of a node: its index in NodeDirectory::list_nodes, which decides where its copies go.
  std::size_t node_index = 0;
  /// The condition of a node.
  NodeCondition condition{};
  /// In a run, the node of this machine's mirror, which holds the same. Only mirror_allocation.h
  /// counts that, so a mirror never makes a run wait.
  std::string mirror_node{};
  /// A run that takes such a node displaces a mirror, so an otherwise equal node is preferred.
  bool runs_mirror = false;
};

inline constexpr std::array kResourceAmounts = {&Resources::slots, &Resources::cores,
                                                &Resources::memory_bytes, &Resources::disk_bytes};

/// By node name: what a run holds, or what the nodes offer.
using NodeResources = std::map<std::string, Resources>;

std::int64_t count_cores(const NodeResources& layout);
std::int64_t count_processes(const NodeResources& layout);

/// Preempting one worker stalls all of its run, so the copies and the traffic between machines get
/// cores of their own.
inline std::int64_t count_spare_cores(const Resources& capacity) { return capacity.cores / 8; }

// These three ignore the nodes of `layout` that are not in `free`.
void acquire_layout(NodeResources& free, const NodeResources& layout);
void release_layout(NodeResources& free, const NodeResources& layout);
bool has_room(const NodeResources& free, const NodeResources& layout);

/// A layout, or the reason why there is none.
struct Admission {
  NodeResources layout;
  std::string reason;
};

/// What one of a run's `machine_count` machines holds with these processes and cores.
Resources get_machine_resources(const RunDemand& demand, std::int64_t machine_count,
                                std::int64_t process_count, std::int64_t core_count);

/// The time ranges that a run has at once on `machine_count` machines like `machine`.
std::uint32_t count_time_ranges(const RunDemand& demand, std::uint32_t machine_count,
                                const Resources& machine);

/// What the machine with `index` of a run's `machine_count` needs on a node with `capacity`.
Resources get_machine_demand(const RunDemand& demand, std::int64_t machine_count,
                             std::int64_t index, const Resources& capacity);

/// The elements of `free`, in the order in which choose_layout prefers them.
std::vector<std::pair<std::string, Resources>> rank_nodes(const NodeResources& capacities,
                                                          const NodeResources& free);

/// Empty if a machine of the run may use the node, given room.
std::string describe_exclusion(const RunDemand& demand, std::size_t machine_count,
                               const std::string& name, const Resources& capacity);

/// Chooses nodes for `demand` among `capacities`, of which `free` is unused. It prefers the nodes
/// with the fewest requested cores per core, and among those the fastest.
///
/// A run needs cores of its own, which its processes may oversubscribe. It takes one machine unless
/// it asks for more or needs more, since light traffic finishes soonest there.
Admission choose_layout(const RunDemand& demand, const NodeResources& capacities,
                        const NodeResources& free);

/// Moves the machines of `layout` to nodes that have room for them. Empty if there are too few.
NodeResources relocate_layout(const NodeResources& layout, const RunDemand& demand,
                              const NodeResources& capacities, const NodeResources& free);

/// The demand of a run that has started, reduced to the nodes that remain.
RunDemand shrink_demand(RunDemand demand, const NodeResources& capacities);

}  // namespace orbitwarp
