// Recomputes an interval of a run with all its packets and hops. See docs/replay.md.
#pragma once

#include <span>

#include "model/scenario/site_region.h"
#include "run/branching/parent_run.h"

namespace orbitwarp {

struct ReplayRequest {
  TimeNs from_ns = 0;
  TimeNs to_ns = kInfiniteTime;
  // These three select the union of their flows. If all are empty, every flow is selected.
  std::vector<FlowId> flows;
  std::vector<std::string> table_names;
  /// The flows with a site in it at time 0.
  std::optional<SiteRegion> region;
  /// See ReplayFilter.
  std::vector<NodeId> nodes;
};

/// Throws InputError if `request` names something that `parent` does not have.
DerivedRun plan_replay(std::shared_ptr<const ParentRun> parent, const ReplayRequest& request);

/// Compares the finished replay in `directory` with ParentRun::read_epoch_digests, and returns the
/// number of epochs that both have. Throws Error if one differs.
Epoch check_replay_digests(const std::filesystem::path& directory, const Scenario& scenario,
                           std::span<const std::uint64_t> parent_digests);

}  // namespace orbitwarp
