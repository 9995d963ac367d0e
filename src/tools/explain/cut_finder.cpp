#include "tools/explain/cut_finder.h"

#include <deque>

namespace orbitwarp {

CutFinder::CutFinder(const DowntimeIndex& downtimes, std::span<const LinkRecord> links)
    : scenario_(downtimes.get_scenario()), arcs_(scenario_.get_router_count()) {
  for (const LinkRecord& link : links) {
    // The backup of a gateway would hide the cut that lasted until its takeover.
    if (link.node_b >= arcs_.size() || link.attributes.is_backup) continue;
    const std::vector failures = downtimes.list_failures(link.node_a, link.node_b);
    arcs_[link.node_a].push_back({link.node_b, failures});
    arcs_[link.node_b].push_back({link.node_a, failures});
  }
}

std::optional<DowntimeId> CutFinder::find_cut(NodeId router, NodeId target, TimeNs from_ns,
                                              TimeNs to_ns) {
  if (std::exchange(target_, target) != target) searches_.clear();
  std::vector<bool> is_known(scenario_.failures.size());
  for (DowntimeId id = 0; id < is_known.size(); ++id) {
    const Downtime& failure = scenario_.failures[id];
    is_known[id] = failure.is_detected(std::clamp(failure.get_detected_ns(), from_ns, to_ns));
  }
  Causes& causes = searches_[is_known];
  if (causes.empty()) causes = search_from_target(is_known);
  return causes[router];
}

// A breadth-first search in which a failed link weighs 1, and any other 0.
CutFinder::Causes CutFinder::search_from_target(const std::vector<bool>& is_known) const {
  Causes causes(arcs_.size());
  std::vector<bool> is_visited(arcs_.size());
  std::deque<std::pair<NodeId, std::optional<DowntimeId>>> queue = {{target_, std::nullopt}};
  while (!queue.empty()) {
    const auto [router, cause] = queue.front();
    queue.pop_front();
    if (is_visited[router]) continue;
    is_visited[router] = true;
    causes[router] = cause;
    if (router != target_ && router >= scenario_.get_relay_count()) continue;
    for (const Arc& arc : arcs_[router]) {
      const auto failure =
          std::ranges::find_if(arc.failures, [&](DowntimeId id) { return is_known[id]; });
      if (failure == arc.failures.end()) {
        queue.emplace_front(arc.neighbor, cause);
      } else {
        queue.emplace_back(arc.neighbor, cause.value_or(*failure));
      }
    }
  }
  return causes;
}

}  // namespace orbitwarp
