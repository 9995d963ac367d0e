#include "model/scenario/link_failures.h"

#include "base/random.h"

namespace orbitwarp {

LinkFailures::LinkFailures(const Scenario& scenario) : scenario_(scenario) {
  for (const Downtime& failure : scenario.failures) {
    const bool has_links = !failure.links.empty() || failure.laser_fraction > 0;
    if (has_links && failure.start_ns < failure.stop_ns) failures_.push_back(&failure);
  }
}

std::vector<const Downtime*> LinkFailures::list_failures(NodeId node, NodeId other_node) const {
  std::vector<const Downtime*> failures;
  for (const Downtime* failure : failures_) {
    if (includes_link(*failure, node, other_node)) failures.push_back(failure);
  }
  return failures;
}

bool LinkFailures::includes_link(const Downtime& failure, NodeId node, NodeId other_node) const {
  const std::array ends = {std::min(node, other_node), std::max(node, other_node)};
  if (failure.laser_fraction == 0) return std::ranges::binary_search(failure.links, ends);
  if (ends[1] >= scenario_.get_satellite_count()) return false;
  const auto bits = draw_random_bits(scenario_.seed, RandomPurpose::kLaserFailures, ends[0],
                                     ends[1], &failure - scenario_.failures.data());
  return to_unit_interval(bits[0]) < failure.laser_fraction;
}

}  // namespace orbitwarp
