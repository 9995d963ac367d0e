// Finds the `[[failures]]` or `[[outages]]` table that explains a drop.
#pragma once

#include <optional>
#include <string>

#include "model/scenario/link_failures.h"

namespace orbitwarp {

/// Counts the failures, and then the outages.
using DowntimeId = std::size_t;

/// Unless stated otherwise, a search returns the first table that applies.
class DowntimeIndex {
 public:
  DowntimeIndex(const Scenario& scenario, int model_version)
      : scenario_(scenario), model_version_(model_version), links_(scenario) {}

  const Scenario& get_scenario() const { return scenario_; }
  std::size_t count_tables() const { return scenario_.failures.size() + scenario_.outages.size(); }
  const Downtime& get_table(DowntimeId id) const;
  /// As for `--set`, such as "failures.0".
  std::string format_key(DowntimeId id) const;
  /// The starts, detections and ends of failures, and the route updates after them, at or before
  /// `time_ns`.
  std::size_t count_failure_changes(TimeNs time_ns) const;

  /// A failure of the node, or of the link, at some time in [from_ns, to_ns]. Of several
  /// failures of a link, it is the one that is active latest in that interval.
  std::optional<DowntimeId> find_node_failure(NodeId node, TimeNs from_ns, TimeNs to_ns) const;
  std::optional<DowntimeId> find_link_failure(NodeId node, NodeId neighbor, TimeNs from_ns,
                                              TimeNs to_ns) const;
  /// All failures that include the link or one of its ends, at any time.
  std::vector<DowntimeId> list_failures(NodeId node, NodeId neighbor) const;
  /// A failure or an outage that leaves `node` without links in `epoch`.
  std::optional<DowntimeId> find_exclusion(NodeId node, Epoch epoch) const;
  /// A failure or an outage that excludes the link, or one of its ends, from `epoch`.
  std::optional<DowntimeId> find_link_exclusion(NodeId node, NodeId neighbor, Epoch epoch) const;
  bool has_exclusions(Epoch epoch) const;
  /// The time from which the table has an effect. An outage covers whole epochs.
  TimeNs get_effective_start_ns(DowntimeId id) const;

 private:
  bool is_failure(DowntimeId id) const { return id < scenario_.failures.size(); }
  /// True if the nodes and links of the table are excluded from `epoch`.
  bool covers_epoch(DowntimeId id, Epoch epoch) const;
  bool includes_link_or_end(DowntimeId id, NodeId node, NodeId neighbor) const;

  const Scenario& scenario_;
  int model_version_;
  LinkFailures links_;
};

}  // namespace orbitwarp
