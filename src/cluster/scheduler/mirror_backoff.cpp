#include "cluster/scheduler/mirror_backoff.h"

#include <algorithm>

#include "base/failpoint.h"

namespace orbitwarp {
namespace {

/// A switch pauses the run for up to 3 s, which is a tenth of this.
constexpr double kMinGenerationS = 30;
/// The time for which a node gets no mirror doubles with each copy that is dropped there.
constexpr double kMinAvoidanceS = 30;
constexpr double kMaxAvoidanceS = 1000;

}  // namespace

void MirrorBackoff::record_drops(const std::vector<DroppedCopy>& copies) {
  for (const DroppedCopy& copy : copies) {
    NodeDrops& node = drops_[copy.machine];
    if (std::exchange(node.time_s, copy.time_s) != copy.time_s)
      node.avoidance_s = std::clamp(2 * node.avoidance_s, kMinAvoidanceS, kMaxAvoidanceS);
  }
}

void MirrorBackoff::restrict_mirrors(QueueEntry& entry) const {
  const bool is_forced = is_failpoint_active("add_mirrors_at_once");
  entry.may_add_mirrors = is_forced || entry.elapsed_s >= kMinGenerationS;
  if (is_forced) return;
  for (const auto& [name, node] : drops_) {
    if (convert_to_clock_s(SteadyClock::now()) < node.time_s + node.avoidance_s)
      entry.avoided_mirror_nodes.insert(name);
  }
}

}  // namespace orbitwarp
