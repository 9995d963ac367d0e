#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "cluster/node/records/history_quarantine.h"
#include "cluster/node/records/sqlite_database.h"

namespace orbitwarp {

/// A node's copy of the history, in an SQLite database. No operation reads all of it, but
/// each page has a checksum. A database that is found to be corrupt is quarantined, and the leader
/// then fills a new one. Thread-safe.
class HistoryStore {
 public:
  /// Throws Error if the database has another format version.
  explicit HistoryStore(std::filesystem::path path);

  std::uint64_t get_batch_number() const { return batch_number_; }
  HistoryStatus get_status() const;
  const HistoryQuarantine& get_quarantine() const { return quarantine_; }
  /// How often the database was replaced by an empty one.
  std::uint64_t get_reset_count() const { return reset_count_; }

  // These throw UnavailableError if the store lacks the batches that the argument presumes.
  void store_batch(const HistoryBatch& batch);
  HistoryBatch read_batches(std::uint64_t previous_number);
  std::vector<RunRecord> query_records(const QueryHistoryRequest& request);

  /// Checks the next mebibyte of the file, and starts again after the last.
  void scrub_pages();

 private:
  void open_database();
  void reset_database(const CorruptDatabaseError& error);
  /// Calls `operation` exclusively, if the store has the batch `min_number`.
  void access_database(std::uint64_t min_number, const std::function<void()>& operation);
  std::optional<RunRecord> read_record(const std::string& id);
  std::vector<RunRecord> read_page(const RunPageQuery& query);
  void write_record(const RunRecord& record, std::uint64_t batch_number);

  const std::filesystem::path path_;
  const HistoryQuarantine quarantine_{path_};
  mutable std::mutex mutex_;
  std::optional<SqliteDatabase> database_;
  std::atomic<std::uint64_t> batch_number_ = 0;
  std::uint64_t digest_ = 0;
  std::atomic<std::uint64_t> reset_count_ = 0;
  /// The position of the scrub, in chunks of DirectFileReader and in bytes.
  std::pair<std::size_t, std::uint64_t> scrub_position_;
};

}  // namespace orbitwarp
