#pragma once

#include <algorithm>
#include <vector>

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// The `[[failures]]` tables with `links` or `laser_fraction`. The order of the two ends of a link
/// does not matter.
class LinkFailures {
 public:
  explicit LinkFailures(const Scenario& scenario);

  /// True if the link is failed at some time in [from_ns, to_ns].
  bool is_failed_during(NodeId node, NodeId other_node, TimeNs from_ns, TimeNs to_ns) const {
    return std::ranges::any_of(failures_, [&](const Downtime* failure) {
      return failure->start_ns <= to_ns && from_ns < failure->stop_ns &&
             includes_link(*failure, node, other_node);
    });
  }

  /// See Scenario::is_failure_planned.
  bool is_planned(NodeId node, NodeId other_node, TimeNs boundary_ns) const {
    return std::ranges::any_of(failures_, [&](const Downtime* failure) {
      return scenario_.is_failure_planned(*failure, boundary_ns) &&
             includes_link(*failure, node, other_node);
    });
  }

  std::vector<const Downtime*> list_failures(NodeId node, NodeId other_node) const;
  bool includes_link(const Downtime& failure, NodeId node, NodeId other_node) const;

 private:
  const Scenario& scenario_;
  std::vector<const Downtime*> failures_;
};

}  // namespace orbitwarp
