#include "cluster/node/records/marker_store.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "base/storage/json_file.h"
#include "base/storage/object_file.h"
#include "cluster/node/records/record_checks.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

/// The record within a marker has a version of its own.
constexpr int kMarkerFormatVersion = 1;

}  // namespace

std::map<std::string, RunRecord> read_marker_files(const fs::path& directory) {
  std::map<std::string, RunRecord> markers;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().extension() != ".json") continue;
    try {
      markers[entry.path().stem()] =
          decode_run_record(read_json_file(entry, kMarkerFormatVersion).at("record").dump());
    } catch (const Error& error) {
      spdlog::warn("ignoring a commit marker: {}", error.what());
    } catch (const std::system_error& error) {
      if (!is_file_fault(error)) throw;
      spdlog::warn("ignoring an unreadable commit marker: {}", error.what());
    }
  }
  return markers;
}

MarkerStore::MarkerStore(fs::path directory, HistoryStore& history, SpareFilePool& spare_files)
    : directory_(std::move(directory)), history_(history), spare_files_(spare_files) {
  create_directories_durably(directory_);
  markers_ = read_marker_files(directory_);
  QueryHistoryRequest query;
  for (const auto& [id, marker] : markers_) query.run_ids.push_back(id);
  try {
    for (const RunRecord& archived : history_.query_records(query)) remove_marker(archived);
  } catch (const UnavailableError&) {
    // The history was corrupt, and is now empty.
  }
}

fs::path MarkerStore::get_path(const std::string& run_id) const {
  if (!is_plain_file_name(run_id)) throw InputError("\"{}\" is not a plain file name", run_id);
  return directory_ / (run_id + ".json");
}

std::mutex& MarkerStore::get_file_mutex(const std::string& run_id) {
  return file_mutexes_[hash_bytes(run_id) % file_mutexes_.size()];
}

void MarkerStore::store_marker(const RunRecord& record) {
  const std::scoped_lock file_lock(get_file_mutex(record.id));
  if (!check_marker(find_marker(record.id), record)) return;
  spare_files_.write_file(get_path(record.id),
                          encode_json_file(kMarkerFormatVersion, {{"record", record}}));
  const std::scoped_lock lock(mutex_);
  markers_[record.id] = record;
}

std::optional<RunRecord> MarkerStore::find_marker(const std::string& run_id) const {
  if (const std::scoped_lock lock(mutex_); markers_.contains(run_id)) return markers_.at(run_id);
  const std::vector<RunRecord> archived = history_.query_records({.run_ids = {run_id}});
  return archived.empty() ? std::nullopt : std::optional(archived.front());
}

std::vector<RunRecord> MarkerStore::list_markers(const ListMarkersRequest& request) const {
  const std::scoped_lock lock(mutex_);
  std::vector<RunRecord> records;
  for (auto marker = markers_.upper_bound(request.previous_id);
       marker != markers_.end() && records.size() < ListMarkersRequest::kMaxCount; ++marker)
    records.push_back(marker->second);
  return records;
}

void MarkerStore::remove_marker(const RunRecord& archived) {
  const std::scoped_lock file_lock(get_file_mutex(archived.id));
  {
    const std::scoped_lock lock(mutex_);
    const auto marker = markers_.find(archived.id);
    if (marker == markers_.end() || !archived.supersedes(marker->second)) return;
    markers_.erase(marker);
  }
  fs::remove(get_path(archived.id));
}

}  // namespace orbitwarp
