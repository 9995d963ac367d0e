#include "cluster/leader/records/marker_adoption.h"

#include <spdlog/spdlog.h>

namespace orbitwarp {
namespace {

void adopt_marker(RunTable& runs, const RunRecord& marker, const std::string& node_name) {
  const RunRecord known = runs.find_record(marker.id).value_or(RunRecord());
  if (known.supersedes(marker)) return;
  spdlog::warn("restoring run {} from its commit marker on {}", marker.id, node_name);
  runs.update_record(marker.id, [&](RunRecord& record) {
    // The new generation fences any coordinator that started from the outdated record.
    const std::uint32_t generation = std::max(record.generation, marker.generation);
    const std::uint64_t sequence = std::max(record.sequence, marker.sequence);
    if (marker.is_newer_than(record)) record = marker;
    record.sequence = sequence;
    record.generation = generation == 0 ? 0 : generation + 1;
  });
}

/// The markers of `node` that no record of `resident_records`, which is by id, supersedes.
std::vector<RunRecord> read_unmatched_markers(
    NodeDirectory& nodes, const NodeState& node,
    const std::map<std::string, RunRecord>& resident_records) {
  std::vector<RunRecord> unmatched;
  for (ListMarkersRequest request;;) {
    const std::vector<RunRecord> markers = nodes.call_node(node.endpoint, request);
    std::ranges::copy_if(markers, std::back_inserter(unmatched), [&](const RunRecord& marker) {
      const auto resident = resident_records.find(marker.id);
      return resident == resident_records.end() || !resident->second.supersedes(marker);
    });
    if (markers.size() < ListMarkersRequest::kMaxCount) return unmatched;
    request.previous_id = markers.back().id;
  }
}

}  // namespace

bool adopt_markers(const LeaderContext& leader) {
  std::vector<NodeState> nodes = leader.nodes.list_nodes();
  const std::size_t min_node_count = std::min(nodes.size(), kCopyCount);
  std::erase_if(nodes, [](const NodeState& node) { return !node.is_up(); });
  if (nodes.size() < min_node_count) throw UnavailableError("fewer than two nodes are up");

  std::map<std::string, RunRecord> resident_records;
  for (const RunRecord& record : leader.runs.list_resident_records())
    resident_records.emplace(record.id, record);
  std::vector<std::vector<RunRecord>> markers(nodes.size());
  run_concurrently(nodes.size(), [&](std::size_t index) {
    markers[index] = read_unmatched_markers(leader.nodes, nodes[index], resident_records);
  });
  bool is_complete = true;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (const RunRecord& marker : markers[index]) {
      try {
        adopt_marker(leader.runs, marker, nodes[index].name);
      } catch (const UnavailableError&) {
        if (resident_records.contains(marker.id)) throw;
        is_complete = false;
      }
    }
  }
  return is_complete;
}

}  // namespace orbitwarp
