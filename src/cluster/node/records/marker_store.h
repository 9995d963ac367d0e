#pragma once

#include <array>
#include <mutex>

#include "cluster/node/records/history_store.h"
#include "cluster/node/records/spare_file_pool.h"
#include "cluster/protocol/node_requests.h"

namespace orbitwarp {

/// Returns the intact markers in `directory`, by run id.
std::map<std::string, RunRecord> read_marker_files(const std::filesystem::path& directory);

/// The commit markers of a node: one file per run, until the history has its record. Thread-safe.
class MarkerStore {
 public:
  MarkerStore(std::filesystem::path directory, HistoryStore& history, SpareFilePool& spare_files);

  /// Throws Error if `record` lacks the progress of the stored one.
  void store_marker(const RunRecord& record);
  /// The marker, or else the record in the history.
  std::optional<RunRecord> find_marker(const std::string& run_id) const;
  std::vector<RunRecord> list_markers(const ListMarkersRequest& request) const;
  /// Removes the run's marker, unless it is newer than `archived`.
  void remove_marker(const RunRecord& archived);

 private:
  std::filesystem::path get_path(const std::string& run_id) const;
  std::mutex& get_file_mutex(const std::string& run_id);

  const std::filesystem::path directory_;
  HistoryStore& history_;
  SpareFilePool& spare_files_;
  /// Held while a file changes, so that a slow disk delays neither readers nor most other runs.
  std::array<std::mutex, 64> file_mutexes_;
  mutable std::mutex mutex_;
  std::map<std::string, RunRecord> markers_;
};

}  // namespace orbitwarp
