// The requests for a node's copy of the *history*: the records of the runs that have left etcd.
//
// The history grows in numbered batches. A node whose copy has the number N holds all batches up to
// N that a leader has committed.
#pragma once

#include <tuple>

#include "cluster/protocol/run_filter.h"
#include "cluster/protocol/run_record.h"
#include "cluster/rpc/envelope.h"

namespace orbitwarp {

/// The submission index and the id. They order all runs.
using RunPosition = std::pair<std::uint64_t, std::string>;

inline RunPosition get_run_position(const RunRecord& record) {
  return {record.submission_index, record.id};
}

/// The members that tell apart two records of one version, which the two sides of a recovery can
/// write. The generation is first, since a record treats the objects of lower ones as garbage.
inline auto get_record_outcome(const RunRecord& record) {
  return std::tie(record.generation, record.end_state, record.manifest.checksum,
                  record.failure_reason, record.loss_reason, record.recomputation_error);
}

/// The order in which all copies of the history select the same record of a run.
inline bool replaces_archived_record(const RunRecord& record, const RunRecord& archived) {
  return record.is_newer_than(archived) ||
         (!archived.is_newer_than(record) &&
          get_record_outcome(record) > get_record_outcome(archived));
}

/// Selects the last `max_count` runs before `end_position` that match `filter` and are not deleted.
struct RunPageQuery {
  RunFilter filter;
  std::uint32_t max_count = 256;
  RunPosition end_position = {INT64_MAX, ""};
  ORBITWARP_JSON_MEMBERS(RunPageQuery, filter, max_count, end_position)
};

struct HistoryBatch {
  /// A node needs this batch first.
  std::uint64_t previous_number = 0;
  std::uint64_t number = 0;
  std::vector<RunRecord> records;
  ORBITWARP_JSON_MEMBERS(HistoryBatch, previous_number, number, records)
};

struct HistoryStatus {
  std::uint64_t batch_number = 0;
  /// The node's earlier copies that were found to be corrupt.
  std::vector<std::string> quarantined_files;
  /// Equal for two copies that have the same version of every record.
  std::uint64_t digest = 0;
  ORBITWARP_JSON_MEMBERS(HistoryStatus, batch_number, quarantined_files, digest)
};

struct GetHistoryStatusRequest : EmptyMessage {
  static constexpr const char* kMethod = "get_history_status";
  using Response = HistoryStatus;
};

struct SalvagedRecords {
  /// A run may have several.
  std::vector<RunRecord> records;
  /// Absent at the end of the file.
  std::optional<std::uint64_t> next_page_index;
  /// From the index of the ids, so they include runs whose record is destroyed.
  std::vector<std::string> indexed_ids;
  ORBITWARP_JSON_MEMBERS(SalvagedRecords, records, next_page_index, indexed_ids)
};

/// Returns the intact records of some pages of a quarantined file.
struct SalvageHistoryRequest {
  static constexpr const char* kMethod = "salvage_history";
  using Response = SalvagedRecords;
  std::string file_name;
  std::uint64_t first_page_index = 0;
  ORBITWARP_JSON_MEMBERS(SalvageHistoryRequest, file_name, first_page_index)
};

/// Ends the quarantine of a file whose intact records are in the history.
struct ReleaseHistoryRequest {
  static constexpr const char* kMethod = "release_history";
  using Response = EmptyMessage;
  std::string file_name;
  /// No intact copy was left, so the file is renamed instead of removed.
  bool keeps_file = false;
  ORBITWARP_JSON_MEMBERS(ReleaseHistoryRequest, file_name, keeps_file)
};

/// The node keeps the newer record of each run, also if it has a batch of that number. It removes
/// the markers that the records supersede, and the files of deleted runs.
struct StoreHistoryRequest {
  static constexpr const char* kMethod = "store_history";
  using Response = EmptyMessage;
  HistoryBatch batch;
  ORBITWARP_JSON_MEMBERS(StoreHistoryRequest, batch)
};

/// Returns some of the batches after `previous_number`, merged into one.
struct ReadHistoryRequest {
  static constexpr const char* kMethod = "read_history";
  using Response = HistoryBatch;
  std::uint64_t previous_number = 0;
  ORBITWARP_JSON_MEMBERS(ReadHistoryRequest, previous_number)
};

/// Returns the records of `page`, the last first, or without a page those of `run_ids`.
struct QueryHistoryRequest {
  static constexpr const char* kMethod = "query_history";
  using Response = std::vector<RunRecord>;
  /// A node with a lower number refuses the request.
  std::uint64_t min_number = 0;
  std::vector<std::string> run_ids;
  std::optional<RunPageQuery> page;
  ORBITWARP_JSON_MEMBERS(QueryHistoryRequest, min_number, run_ids, page)
};

}  // namespace orbitwarp
