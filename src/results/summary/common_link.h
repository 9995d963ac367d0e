// Decides from a run's link counters whether all packets of some flows can have crossed one link.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "orbitwarp/types.h"

namespace orbitwarp {

class RunReader;

struct CommonLinkQuery {
  /// One direction of a flow.
  struct FlowDelay {
    NodeId source = 0;
    NodeId destination = 0;
    /// At least one of its packets took no longer.
    TimeNs delay_ns = 0;
  };

  std::vector<FlowDelay> flows;
  /// By traffic table: the bytes of `flows` that arrived.
  std::map<std::size_t, std::uint64_t> table_bytes;
  /// All packets were created and delivered in [start_ns, end_ns].
  TimeNs start_ns = 0;
  TimeNs end_ns = 0;
  /// Only links with a nominal rate in [min_rate_bps, end_rate_bps) are considered.
  double min_rate_bps = 0;
  double end_rate_bps = 0;
};

/// The least nominal rate of a link that sent at least `query.table_bytes` of each table, and that
/// lies on a path of every flow. Such a path has only links that sent bytes of these tables, and is
/// no longer than the flow's delay. Before model version 4, the bytes of any table count.
/// The successive uplinks or downlinks of a site count as one link, as does a shared downlink.
std::optional<std::int64_t> find_common_link_rate_bps(const RunReader& reader,
                                                      const CommonLinkQuery& query);

}  // namespace orbitwarp
