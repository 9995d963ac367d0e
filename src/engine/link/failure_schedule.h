#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "model/scenario/link_failures.h"

namespace orbitwarp {

/// The unplanned failures of a scenario.
class FailureSchedule {
 public:
  explicit FailureSchedule(const Scenario& scenario) : scenario_(scenario), links_(scenario) {
    if (scenario.failures.empty()) return;
    failures_by_node_.resize(scenario.get_node_count());
    has_failures_.resize(scenario.get_node_count());
    for (const Downtime& failure : scenario.failures) {
      if (failure.start_ns == failure.stop_ns) continue;
      for (const NodeId node : failure.nodes) {
        failures_by_node_[node].push_back(&failure);
        has_failures_[node] = true;
      }
    }
  }

  std::span<const Downtime* const> get_failures(NodeId node) const {
    if (failures_by_node_.empty() || !has_failures_[node]) return {};
    return failures_by_node_[node];
  }

  const LinkFailures& get_links() const { return links_; }

  /// The failures that `router` detects at its port to `neighbor`.
  std::vector<const Downtime*> list_port_failures(NodeId router, NodeId neighbor) const {
    std::vector failures = links_.list_failures(router, neighbor);
    std::ranges::copy(get_failures(neighbor), std::back_inserter(failures));
    return failures;
  }

  /// True if some node or link is failed at some time in [from_ns, to_ns).
  bool has_failure_during(TimeNs from_ns, TimeNs to_ns) const {
    return std::ranges::any_of(scenario_.failures, [&](const Downtime& failure) {
      return failure.start_ns < to_ns && from_ns < failure.stop_ns;
    });
  }

  bool is_failed(NodeId node, TimeNs time_ns) const {
    return std::ranges::any_of(get_failures(node), [&](const Downtime* failure) {
      return failure->start_ns <= time_ns && time_ns < failure->stop_ns;
    });
  }

  /// True if `node` is failed at `time_ns` or at any later time.
  bool is_failed_after(NodeId node, TimeNs time_ns) const {
    return std::ranges::any_of(get_failures(node),
                               [&](const Downtime* failure) { return time_ns < failure->stop_ns; });
  }

  /// The first start of a failure of `node` after `time_ns`, or kInfiniteTime.
  TimeNs find_next_failure_ns(NodeId node, TimeNs time_ns) const {
    TimeNs next_ns = kInfiniteTime;
    for (const Downtime* failure : get_failures(node)) {
      if (failure->start_ns > time_ns) next_ns = std::min(next_ns, failure->start_ns);
    }
    return next_ns;
  }

 private:
  const Scenario& scenario_;
  LinkFailures links_;
  std::vector<std::vector<const Downtime*>> failures_by_node_;
  /// By node. Unlike the lists, these bits stay in the cache.
  std::vector<bool> has_failures_;
};

}  // namespace orbitwarp
