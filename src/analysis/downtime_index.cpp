#include "analysis/downtime_index.h"

#include <fmt/core.h>

namespace orbitwarp {

const Downtime& DowntimeIndex::get_table(DowntimeId id) const {
  return is_failure(id) ? scenario_.failures[id]
                        : scenario_.outages[id - scenario_.failures.size()];
}

std::string DowntimeIndex::format_key(DowntimeId id) const {
  return is_failure(id) ? fmt::format("failures.{}", id)
                        : fmt::format("outages.{}", id - scenario_.failures.size());
}

std::size_t DowntimeIndex::count_started_failures(TimeNs time_ns) const {
  return std::ranges::count_if(
      scenario_.failures, [&](const Downtime& failure) { return failure.start_ns <= time_ns; });
}

std::optional<DowntimeId> DowntimeIndex::find_node_failure(NodeId node, TimeNs from_ns,
                                                           TimeNs to_ns) const {
  for (DowntimeId id = 0; is_failure(id); ++id) {
    const Downtime& failure = get_table(id);
    if (failure.start_ns <= to_ns && from_ns < failure.stop_ns &&
        std::ranges::binary_search(failure.nodes, node))
      return id;
  }
  return std::nullopt;
}

std::optional<DowntimeId> DowntimeIndex::find_link_failure(NodeId node, NodeId neighbor,
                                                           TimeNs from_ns, TimeNs to_ns) const {
  for (const Downtime* failure : links_.list_failures(node, neighbor)) {
    if (failure->start_ns <= to_ns && from_ns < failure->stop_ns)
      return failure - scenario_.failures.data();
  }
  return std::nullopt;
}

std::vector<DowntimeId> DowntimeIndex::list_failures(NodeId node, NodeId neighbor) const {
  std::vector<DowntimeId> ids;
  for (DowntimeId id = 0; is_failure(id); ++id) {
    const Downtime& failure = get_table(id);
    if (std::ranges::binary_search(failure.nodes, node) ||
        std::ranges::binary_search(failure.nodes, neighbor) ||
        links_.includes_link(failure, node, neighbor)) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::optional<DowntimeId> DowntimeIndex::find_exclusion(NodeId node, Epoch epoch) const {
  for (DowntimeId id = 0; id < count_tables(); ++id) {
    const Downtime& table = get_table(id);
    const TimeNs start_ns = scenario_.get_boundary_ns(epoch);
    const TimeNs end_ns = scenario_.get_boundary_ns(epoch + 1);
    const bool covers_epoch =
        is_failure(id) ? table.is_detected(start_ns)
                       : std::max(table.start_ns, start_ns) < std::min(table.stop_ns, end_ns);
    if (covers_epoch && std::ranges::binary_search(table.nodes, node)) return id;
  }
  return std::nullopt;
}

}  // namespace orbitwarp
