#pragma once

#include <span>

#include "results/trace/topology_blocks.h"

namespace orbitwarp {

/// The interruptions of one epoch, summed over the terminals. docs/outputs.md defines them.
struct ServiceTimes {
  std::uint64_t unlinked_terminal_count = 0;
  double unserved_ns = 0;
  /// Excludes the time without service.
  double setup_ns = 0;
};

/// `catalog` has the failures of the run. A link is new unless `previous_links` has it.
ServiceTimes compute_service_times(const Scenario& catalog, Epoch epoch,
                                   std::span<const LinkRecord> previous_links,
                                   std::span<const LinkRecord> links,
                                   TimeNs saved_ns = kInfiniteTime);

}  // namespace orbitwarp
