#include "cluster/leader/records/marker_adoption.h"

#include <spdlog/spdlog.h>

namespace orbitwarp {
namespace {

using RecordsById = std::map<std::string, RunRecord>;

bool covers_record(const RunRecord& record, const RunRecord& other) {
  return record.supersedes(other) && !lacks_progress_of(record, other);
}

bool covers_record(const RecordsById& records, const RunRecord& other) {
  const auto record = records.find(other.id);
  return record != records.end() && covers_record(record->second, other);
}

/// Makes `record` cover `other`. If etcd lost writes between them, neither need follow the other.
void merge_record(RunRecord& record, RunRecord other) {
  if (other.is_newer_than(record)) std::swap(record, other);
  record.sequence = std::max(record.sequence, other.sequence);
  record.generation = std::max(record.generation, other.generation);
  if (other.end_state && !record.end_state) {
    record.end_state = other.end_state;
    record.failure_reason = other.failure_reason;
  }
}

void adopt_record(RunTable& runs, const RunRecord& newest) {
  runs.restore_record(newest.id, [&](RunRecord& record) {
    if (covers_record(record, newest)) return;
    spdlog::warn("restoring run {} from its commit markers and the history", newest.id);
    merge_record(record, newest);
    // The new generation fences any coordinator that started from the outdated record.
    if (record.generation > 0) ++record.generation;
  });
}

std::vector<std::string> list_ids(const RecordsById& records) {
  std::vector<std::string> ids;
  ids.reserve(records.size());
  for (const auto& [id, record] : records) ids.push_back(id);
  return ids;
}

}  // namespace

bool adopt_markers(const LeaderContext& leader) {
  const std::vector<NodeState> nodes = leader.nodes.list_up_nodes();
  const std::size_t min_node_count = std::min(leader.nodes.count_nodes(), kCopyCount);
  if (nodes.size() < min_node_count) throw UnavailableError("fewer than two nodes are up");

  RecordsById resident_records;
  for (const RunRecord& record : leader.runs.list_resident_records())
    resident_records.emplace(record.id, record);
  // Only of the runs for which some node knows more than `resident_records`.
  RecordsById newest_records;
  const auto add_record = [&](const RunRecord& record) {
    if (!covers_record(resident_records, record)) merge_record(newest_records[record.id], record);
  };

  std::vector<std::vector<RunRecord>> markers(nodes.size());
  run_concurrently(nodes.size(), [&](std::size_t index) {
    markers[index] = leader.nodes.get_transport().read_markers(nodes[index].endpoint);
  });
  std::map<std::string, std::size_t> current_marker_counts;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (const RunRecord& marker : markers[index]) {
      add_record(marker);
      const auto resident = resident_records.find(marker.id);
      if (resident == resident_records.end() || !covers_record(marker, resident->second)) continue;
      if (++current_marker_counts[marker.id] == kCopyCount)
        leader.runs.acknowledge_markers(resident->second);
      leader.runs.record_marker_location(resident->second, nodes[index].report->store_version);
    }
  }

  // A node removes a marker once its history has the record.
  QueryHistoryRequest query{.run_ids = list_ids(resident_records)};
  std::ranges::move(list_ids(newest_records), std::back_inserter(query.run_ids));
  const auto histories = leader.nodes.broadcast(query);
  if (histories.size() < min_node_count)
    throw UnavailableError("fewer than two nodes can read their history");
  for (const auto& [node, records] : histories) std::ranges::for_each(records, add_record);

  bool is_complete = histories.size() >= nodes.size();
  for (const auto& [id, newest] : newest_records) {
    try {
      adopt_record(leader.runs, newest);
    } catch (const UnavailableError&) {
      if (resident_records.contains(id)) throw;
      is_complete = false;
    }
  }
  return is_complete;
}

}  // namespace orbitwarp
