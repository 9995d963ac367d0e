#pragma once

#include <atomic>

#include "cluster/node/object_quarantine.h"
#include "cluster/node/records/marker_store.h"
#include "cluster/node/run_log.h"
#include "cluster/protocol/describe_object_request.h"
#include "cluster/protocol/orphan_requests.h"

namespace orbitwarp {

/// The data directory of a node, as docs/formats.md describes it. Thread-safe.
class NodeStore {
 public:
  /// Creates and locks `data_directory`. Throws InputError if it belongs to another node or
  /// cluster.
  NodeStore(const std::filesystem::path& data_directory, const std::string& node_name,
            const std::string& cluster_id = "");

  const std::filesystem::path& get_data_directory() const { return data_directory_; }
  /// See NodeReport::store_version.
  std::uint64_t get_version() const { return version_ + history_.get_reset_count(); }

  std::filesystem::path get_run_directory(const std::string& run_id) const;
  /// Returns a subdirectory of the run's directory, which it creates if necessary.
  std::filesystem::path create_run_subdirectory(const std::string& run_id, const char* name) const;

  void scrub_objects(const ScrubObjectsRequest& request);
  ListRunsRequest::Response list_runs() const;
  RunInventory list_objects(const ListObjectsRequest& request);
  ObjectInfo describe_object(const DescribeObjectRequest& request) const;
  /// The last chunk is empty, even on failure. Quarantines the object, and throws, if it is
  /// corrupt.
  void read_object(const ReadObjectRequest& request, const std::function<void(ByteView)>& consume);
  void store_object(const StoreObjectRequest& request, ByteView content);
  void link_objects(const LinkObjectsRequest& request);
  /// Precedes a write to a run that may still be in its submission. See RemoveOrphansRequest.
  void cancel_orphan_removal(const std::string& run_id);
  void remove_objects(const RemoveObjectsRequest& request) const;
  OrphanListing list_orphans();
  void remove_orphans(const RemoveOrphansRequest& request);

  /// If the marker of a deletion finds the disk full, the run's files make room for it.
  void store_marker(const RunRecord& record);
  MarkerStore& get_markers() { return markers_; }
  HistoryStore& get_history() { return history_; }
  /// See StoreHistoryRequest.
  void store_history(const HistoryBatch& batch);

  /// Appends the output of the run's processes to its log, until they have all closed `pipe`.
  /// Discards what the disk does not take.
  void copy_output_to_log(const std::string& run_id, const FileDescriptor& pipe) const;
  /// Adds a line with the time. Never throws: the line may well report that the disk is full.
  void append_log(const std::string& run_id, std::string_view message) const;
  /// The last mebibyte.
  std::string read_log(const std::string& run_id) const;

 private:
  void check_copy(const std::filesystem::path& directory, const ObjectInfo& object);

  const std::filesystem::path data_directory_;
  FileDescriptor lock_;
  const std::filesystem::file_time_type start_time_ = std::chrono::file_clock::now();
  std::atomic<std::uint64_t> version_;
  HistoryStore history_;
  SpareFilePool spare_files_{data_directory_ / "spares"};
  MarkerStore markers_;
  ObjectQuarantine quarantine_;
  RunLogs logs_;
  /// Held during a removal of orphans, so that an upload precedes or follows it.
  std::mutex orphan_mutex_;
  /// The last listing, without the runs that have received an upload since.
  OrphanListing orphans_;
  /// Held by store_object from its comparison to its write.
  std::array<std::mutex, 64> object_mutexes_;
};

}  // namespace orbitwarp
