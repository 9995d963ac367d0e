#include "cluster/scheduler/fault_avoidance.h"

#include <spdlog/spdlog.h>

namespace orbitwarp {
namespace {

/// One crash, such as that of a killed process, says little about a node.
constexpr unsigned kAvoidanceFailureCount = 2;
constexpr Milliseconds kMinAvoidanceDuration = 15s;
constexpr Milliseconds kMaxAvoidanceDuration = 600s;
/// Each further failure of the connections halves the machine count.
constexpr unsigned kFullSizeConnectionFailures = 3;
/// Enough to reach one machine.
constexpr unsigned kMaxConnectionFailures = 12;
constexpr unsigned kMaxLoadingAttempts = 4;
/// Other runs wait this long for another node to show whether the run or the node is at fault.
constexpr Milliseconds kLoadingPause = 5s;

bool fits_idle_cluster(const RunDemand& demand, const NodeResources& capacities) {
  return !choose_layout(demand, capacities, capacities).layout.empty();
}

}  // namespace

bool FaultAvoidance::RunFailures::awaits_network_repair() const {
  return connection_failure_count_ > kMaxConnectionFailures;
}

bool FaultAvoidance::record_failure(RunFailures& run, const MachineFailed& failure,
                                    FailureOrigin origin, const NodeResources& layout) {
  if (origin == FailureOrigin::kReported) return true;
  // Such a failure comes from the targets of the copies, not from the nodes of `layout`.
  if (failure.kind == MachineFailed::Kind::kDiskFull && failure.node_name.empty()) return true;
  const std::string name = layout.size() == 1 ? layout.begin()->first : failure.node_name;
  if (!name.empty()) {
    RunFailures::NodeFailures node{name, 1, failure.message};
    const auto earlier = std::ranges::find(run.nodes_, name, &RunFailures::NodeFailures::name);
    if (earlier != run.nodes_.end()) {
      node.count += earlier->count;
      run.nodes_.erase(earlier);
    }
    if (origin == FailureOrigin::kNode || origin == FailureOrigin::kLoading)
      node.count = std::max(node.count, kAvoidanceFailureCount);
    if (origin == FailureOrigin::kNode) suspect_node(name, failure.message);
    if (origin == FailureOrigin::kLoading)
      suspects_[name].pause_end_time = SteadyClock::now() + kLoadingPause;
    run.nodes_.push_back(std::move(node));
  }
  if (origin == FailureOrigin::kLoading) return ++run.loading_failure_count_ >= kMaxLoadingAttempts;
  if (origin != FailureOrigin::kConnection || layout.size() == 1) return true;
  if (++run.connection_failure_count_ > kFullSizeConnectionFailures)
    run.max_machine_count_ = layout.size() / 2;
  return false;
}

void FaultAvoidance::record_progress(RunFailures& run, const NodeResources& layout) {
  for (const RunFailures::NodeFailures& node : std::exchange(run.nodes_, {})) {
    if (node.count >= kAvoidanceFailureCount && !layout.contains(node.name))
      suspect_node(node.name, node.cause);
  }
  run.connection_failure_count_ = run.loading_failure_count_ = 0;
  for (const auto& [name, resources] : layout) suspects_.erase(name);
}

void FaultAvoidance::suspect_node(const std::string& name, const std::string& cause) {
  Suspect& suspect = suspects_[name];
  suspect.cause = cause;
  if (SteadyClock::now() < suspect.retry_time) return;
  suspect.avoidance_duration =
      std::clamp(2 * suspect.avoidance_duration, kMinAvoidanceDuration, kMaxAvoidanceDuration);
  suspect.retry_time = SteadyClock::now() + suspect.avoidance_duration;
  spdlog::warn("runs avoid node {} after this failure: {}", name, cause);
}

RunDemand FaultAvoidance::restrict_demand(RunDemand demand, const RunFailures& run,
                                          bool has_started, const NodeResources& capacities) const {
  const auto adopt_if_fitting = [&](const RunDemand& candidate) {
    if (fits_idle_cluster(candidate, capacities)) demand = candidate;
  };
  const auto shrink = [&](const RunDemand& candidate) {
    return has_started ? shrink_demand(candidate, capacities) : candidate;
  };
  demand = shrink(demand);
  if (run.max_machine_count_ &&
      demand.machine_count.value_or(UINT32_MAX) > run.max_machine_count_) {
    RunDemand candidate = demand;
    candidate.machine_count = run.max_machine_count_;
    adopt_if_fitting(shrink(candidate));
  }
  for (auto node = run.nodes_.rbegin(); node != run.nodes_.rend(); ++node) {
    if (node->count < kAvoidanceFailureCount) continue;
    RunDemand candidate = demand;
    candidate.avoided_nodes.insert(node->name);
    adopt_if_fitting(shrink(candidate));
  }
  for (const auto& [name, suspect] : suspects_) {
    if (SteadyClock::now() >= std::max(suspect.retry_time, suspect.pause_end_time)) continue;
    RunDemand candidate = demand;
    candidate.avoided_nodes.insert(name);
    adopt_if_fitting(candidate);
  }
  return demand;
}

std::string FaultAvoidance::get_cause(const std::string& node_name) const {
  return suspects_.contains(node_name) ? suspects_.at(node_name).cause : "";
}

}  // namespace orbitwarp
