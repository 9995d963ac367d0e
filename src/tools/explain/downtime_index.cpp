#include "tools/explain/downtime_index.h"

#include <fmt/core.h>

#include "model/scenario/model_changes.h"

namespace orbitwarp {

const Downtime& DowntimeIndex::get_table(DowntimeId id) const {
  return is_failure(id) ? scenario_.failures[id]
                        : scenario_.outages[id - scenario_.failures.size()];
}

std::string DowntimeIndex::format_key(DowntimeId id) const {
  return is_failure(id) ? fmt::format("failures.{}", id)
                        : fmt::format("outages.{}", id - scenario_.failures.size());
}

std::size_t DowntimeIndex::count_failure_changes(TimeNs time_ns) const {
  std::size_t change_count = 0;
  for (const Downtime& failure : scenario_.failures) {
    for (const TimeNs change_ns : {failure.start_ns, failure.get_detected_ns(), failure.stop_ns})
      change_count += change_ns <= time_ns ? 1 : 0;
    for (const TimeNs change_ns : {failure.get_detected_ns(), failure.stop_ns})
      change_count += change_ns <= time_ns - scenario_.routing.update_delay_ns ? 1 : 0;
  }
  return change_count;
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
  std::optional<DowntimeId> id;
  for (const Downtime* failure : links_.list_failures(node, neighbor)) {
    if (std::max(failure->start_ns, from_ns) > to_ns || from_ns >= failure->stop_ns) continue;
    id = failure - scenario_.failures.data();
    from_ns = failure->stop_ns;
  }
  return id;
}

std::vector<DowntimeId> DowntimeIndex::list_failures(NodeId node, NodeId neighbor) const {
  std::vector<DowntimeId> ids;
  for (DowntimeId id = 0; is_failure(id); ++id) {
    if (includes_link_or_end(id, node, neighbor)) ids.push_back(id);
  }
  return ids;
}

std::optional<DowntimeId> DowntimeIndex::find_exclusion(NodeId node, Epoch epoch) const {
  for (DowntimeId id = 0; id < count_tables(); ++id) {
    if (covers_epoch(id, epoch) && std::ranges::binary_search(get_table(id).nodes, node)) return id;
  }
  return std::nullopt;
}

std::optional<DowntimeId> DowntimeIndex::find_link_exclusion(NodeId node, NodeId neighbor,
                                                             Epoch epoch) const {
  for (DowntimeId id = 0; id < count_tables(); ++id) {
    if (covers_epoch(id, epoch) && includes_link_or_end(id, node, neighbor)) return id;
  }
  return std::nullopt;
}

bool DowntimeIndex::has_exclusions(Epoch epoch) const {
  for (DowntimeId id = 0; id < count_tables(); ++id) {
    if (covers_epoch(id, epoch)) return true;
  }
  return false;
}

TimeNs DowntimeIndex::get_effective_start_ns(DowntimeId id) const {
  const TimeNs start_ns = get_table(id).start_ns;
  return is_failure(id) ? start_ns : start_ns - start_ns % scenario_.epoch_ns;
}

bool DowntimeIndex::covers_epoch(DowntimeId id, Epoch epoch) const {
  const Downtime& table = get_table(id);
  const TimeNs start_ns = scenario_.get_boundary_ns(epoch);
  if (is_failure(id)) return was_failure_planned(scenario_, model_version_, table, start_ns);
  // The last epoch is planned with its nominal length.
  return std::max(table.start_ns, start_ns) <
         std::min(table.stop_ns, start_ns + scenario_.epoch_ns);
}

bool DowntimeIndex::includes_link_or_end(DowntimeId id, NodeId node, NodeId neighbor) const {
  const Downtime& table = get_table(id);
  return std::ranges::binary_search(table.nodes, node) ||
         std::ranges::binary_search(table.nodes, neighbor) ||
         (is_failure(id) && links_.includes_link(table, node, neighbor));
}

}  // namespace orbitwarp
