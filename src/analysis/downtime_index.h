// Finds the `[[failures]]` or `[[outages]]` table that explains a drop.
#pragma once

#include <optional>
#include <string>

#include "scenario/link_failures.h"

namespace orbitwarp {

/// Counts the failures, and then the outages.
using DowntimeId = std::size_t;

/// Each search returns the first table that applies.
class DowntimeIndex {
 public:
  explicit DowntimeIndex(const Scenario& scenario) : scenario_(scenario), links_(scenario) {}

  const Scenario& get_scenario() const { return scenario_; }
  std::size_t count_tables() const { return scenario_.failures.size() + scenario_.outages.size(); }
  const Downtime& get_table(DowntimeId id) const;
  /// As for `--set`, such as "failures.0".
  std::string format_key(DowntimeId id) const;
  std::size_t count_started_failures(TimeNs time_ns) const;

  /// A failure of the node, or of the link, at some time in [from_ns, to_ns].
  std::optional<DowntimeId> find_node_failure(NodeId node, TimeNs from_ns, TimeNs to_ns) const;
  std::optional<DowntimeId> find_link_failure(NodeId node, NodeId neighbor, TimeNs from_ns,
                                              TimeNs to_ns) const;
  /// All failures that include the link or one of its ends, at any time.
  std::vector<DowntimeId> list_failures(NodeId node, NodeId neighbor) const;
  /// A failure or an outage that leaves `node` without links in `epoch`.
  std::optional<DowntimeId> find_exclusion(NodeId node, Epoch epoch) const;

 private:
  bool is_failure(DowntimeId id) const { return id < scenario_.failures.size(); }

  const Scenario& scenario_;
  LinkFailures links_;
};

}  // namespace orbitwarp
