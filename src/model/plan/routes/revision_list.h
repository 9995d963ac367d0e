#pragma once

#include <algorithm>
#include <span>

#include "model/plan/routes/route_table.h"

namespace orbitwarp {

/// The route revisions of one epoch, which RevisedRoutes reads. They count from 1, and revision 0
/// is the epoch's start. All spans point into the epoch's arena.
struct RevisionList {
  struct Revision {
    TimeNs start_ns = 0;
    /// Null if the routes are searched on demand.
    const RouteTable* table = nullptr;
  };

  /// By revision less 1, in time order.
  std::span<const Revision> revisions;

  /// The elements of `port_changes` from `first_change[p]` to `first_change[p + 1]` are the
  /// ascending revisions at which port `p` of LinkPlan::ports goes down, up, down, and so on. A
  /// GatewayBackup goes down at revision 0.
  std::span<const std::uint32_t> first_change;
  std::span<const std::uint16_t> port_changes;

  // The other members are empty if every revision has a table.
  /// The shortest paths while all ports are up, with their distances.
  RouteTable shortest_paths;
  /// True if the routes of revision 0 may differ from those.
  bool has_custom_hops = false;

  bool is_empty() const { return revisions.empty(); }

  /// The last revision that was planned at or before `time_ns`.
  std::uint32_t find_revision(TimeNs time_ns) const {
    return std::ranges::upper_bound(revisions, time_ns, {}, &Revision::start_ns) -
           revisions.begin();
  }

  /// True if the port is down in some revision. Requires that there is a revision.
  bool is_port_revised(std::uint32_t port) const {
    return first_change[port] != first_change[port + 1];
  }
  bool is_port_up(std::uint32_t revision, std::uint32_t port) const {
    const auto first = port_changes.begin() + first_change[port];
    const auto end = port_changes.begin() + first_change[port + 1];
    return (std::upper_bound(first, end, revision) - first) % 2 == 0;
  }
};

}  // namespace orbitwarp
