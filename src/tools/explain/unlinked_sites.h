#pragma once

#include <map>
#include <set>

#include "model/orbit/ephemeris.h"
#include "tools/explain/downtime_index.h"

namespace orbitwarp {

/// Has an entry for each of `sites` that could have had a link in `epoch`, but for which failures
/// and outages exclude every such link. The value is the first of those tables.
std::map<NodeId, DowntimeId> find_site_exclusions(const DowntimeIndex& downtimes,
                                                  const Ephemeris& ephemeris, Epoch epoch,
                                                  const std::set<NodeId>& sites);

}  // namespace orbitwarp
