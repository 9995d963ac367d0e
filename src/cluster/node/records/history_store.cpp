#include "cluster/node/records/history_store.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/compression.h"
#include "base/files.h"
#include "base/hash.h"
#include "base/storage/direct_file.h"
#include "base/storage/object_file.h"
#include "cluster/node/records/checksum_vfs.h"

namespace orbitwarp {
namespace {

/// Version 2 adds the checksums of the pages, and version 3 the digest.
constexpr std::uint64_t kHistoryFormatVersion = 3;
/// read_batches ends with the batch that reaches this many records.
constexpr std::uint64_t kRecordsPerRead = 1000;
/// In the column `state`, which otherwise has the name of the end state.
constexpr std::string_view kDeletedState = "deleted";

/// In format version 2.
void create_tables(SqliteDatabase& database) {
  database.execute_statement("BEGIN");
  database.execute_statement("CREATE TABLE progress AS SELECT 0 AS batch");
  database.execute_statement(
      "CREATE TABLE runs (id BLOB UNIQUE, batch INTEGER, submission_index INTEGER, user BLOB, "
      "label BLOB, state BLOB, record BLOB)");
  database.execute_statement("CREATE INDEX runs_by_batch ON runs (batch)");
  database.execute_statement("CREATE INDEX runs_by_state ON runs (state, submission_index, id)");
  for (const char* column : {"user", "label"}) {
    database.execute_statement(
        fmt::format("CREATE INDEX runs_by_{0} ON runs ({0}, state, submission_index, id)", column));
  }
  database.execute_statement("PRAGMA user_version = 2");
  database.execute_statement("COMMIT");
}

std::uint64_t read_integer(SqliteDatabase& database, const std::string& sql) {
  return std::stoull(database.execute_statement(sql).at(0).at(0));
}

/// The column `record` is zstd-compressed JSON, with zstd's checksum.
RunRecord decode_record_column(const SqliteDatabase::Row& row) {
  Bytes text;
  try {
    text = decompress_bytes(row.front());
  } catch (const Error& error) {
    throw CorruptDatabaseError("a record of the history is corrupt: {}", error.what());
  }
  return decode_run_record(text);
}

/// Reads two fields of SQLite's header, so that no single flipped bit changes the answer to true.
bool has_format_version_1(const std::filesystem::path& path) {
  constexpr std::size_t kReservedBytesOffset = 20;
  constexpr std::size_t kUserVersionOffset = 60;
  Bytes header(kUserVersionOffset + 4, '\0');
  std::ifstream(path).read(header.data(), header.size());
  return header[kReservedBytesOffset] == 0 && header.ends_with(ByteView("\0\0\0\1", 4));
}

/// Replaces the file atomically by one with the same rows.
void migrate_from_version_1(const std::filesystem::path& path) {
  SqliteDatabase source(path, /*has_checksums=*/false);
  // This compares every column but `record`, which has its own checksum, with an index.
  if (const Bytes result = source.execute_statement("PRAGMA integrity_check(1)").at(0).at(0);
      result != "ok")
    throw CorruptDatabaseError("{}: {}", path.string(), result);
  const std::string temporary_path = path.string() + ".tmp";
  std::filesystem::remove(temporary_path);
  SqliteDatabase target(temporary_path, /*has_checksums=*/true);
  create_tables(target);
  target.execute_statement("BEGIN");
  for (std::uint64_t row_id = 0;;) {
    const std::vector<SqliteDatabase::Row> rows = source.execute_statement(
        "SELECT id, batch, submission_index, user, label, state, record, rowid FROM runs "
        "WHERE rowid > ? ORDER BY rowid LIMIT ?",
        {row_id, kRecordsPerRead});
    if (rows.empty()) break;
    for (const SqliteDatabase::Row& row : rows) {
      target.execute_statement(
          "INSERT INTO runs VALUES (?, ?, ?, ?, ?, ?, ?)",
          {row[0], std::stoull(row[1]), std::stoull(row[2]), row[3], row[4], row[5], row[6]});
    }
    row_id = std::stoull(rows.back().back());
  }
  target.execute_statement("UPDATE progress SET batch = ?",
                           {read_integer(source, "SELECT batch FROM progress")});
  target.execute_statement("COMMIT");
  rename_durably(temporary_path, path);
}

/// The digest is the XOR of these. It has 63 bits, since SQLite's integers are signed.
std::uint64_t hash_record_version(const RunRecord& record) {
  const std::string version =
      fmt::format("{} {:d} {} {} {}", record.id, record.is_deleted, record.committed_ns,
                  record.sequence, encode_json(get_record_outcome(record)));
  return hash_bytes(version, 0) >> 1;
}

void migrate_from_version_2(SqliteDatabase& database) {
  std::uint64_t digest = 0;
  for (std::uint64_t row_id = 0;;) {
    const std::vector<SqliteDatabase::Row> rows = database.execute_statement(
        "SELECT record, rowid FROM runs WHERE rowid > ? ORDER BY rowid LIMIT ?",
        {row_id, kRecordsPerRead});
    if (rows.empty()) break;
    for (const SqliteDatabase::Row& row : rows)
      digest ^= hash_record_version(decode_record_column(row));
    row_id = std::stoull(rows.back().back());
  }
  database.execute_statement("BEGIN");
  database.execute_statement("ALTER TABLE progress ADD digest INTEGER");
  database.execute_statement("UPDATE progress SET digest = ?", {digest});
  database.execute_statement("PRAGMA user_version = 3");
  database.execute_statement("COMMIT");
}

}  // namespace

HistoryStore::HistoryStore(std::filesystem::path path) : path_(std::move(path)) {
  try {
    if (has_format_version_1(path_)) migrate_from_version_1(path_);
    open_database();
  } catch (const CorruptDatabaseError& error) {
    reset_database(error);
  }
}

void HistoryStore::open_database() {
  SqliteDatabase database(path_, /*has_checksums=*/true);
  // Unlike FULL, this also syncs the removal of the journal, which is the commit.
  database.execute_statement("PRAGMA synchronous = EXTRA");
  // Otherwise a free page may never be written, and so lack its checksum.
  database.execute_statement("PRAGMA secure_delete = ON");
  const std::uint64_t version = read_integer(database, "PRAGMA user_version");
  if (version == 0) create_tables(database);
  if (version == 0 || version == 2) {
    migrate_from_version_2(database);
  } else if (version != kHistoryFormatVersion) {
    throw Error("{} has format version {}, but this program reads version {}", path_.string(),
                version, kHistoryFormatVersion);
  }
  batch_number_ = read_integer(database, "SELECT batch FROM progress");
  digest_ = read_integer(database, "SELECT digest FROM progress");
  database_.emplace(std::move(database));
}

void HistoryStore::reset_database(const CorruptDatabaseError& error) {
  spdlog::warn("quarantining this node's copy of the history: {}", error.what());
  database_.reset();
  scrub_position_ = {};
  batch_number_ = digest_ = 0;
  ++reset_count_;
  quarantine_.add_database();
}

HistoryStatus HistoryStore::get_status() const {
  // A number that was reset must come with the quarantined file.
  const std::scoped_lock lock(mutex_);
  return {batch_number_, quarantine_.list_files(), digest_};
}

void HistoryStore::scrub_pages() {
  access_database(0, [&] {
    if (read_integer(*database_, "SELECT batch FROM progress") < batch_number_)
      throw CorruptDatabaseError("{} was replaced by an older copy", path_.string());
    const std::uint64_t size_bytes =
        read_integer(*database_, "PRAGMA page_count") * kDatabasePageBytes;
    auto& [chunk_index, offset] = scrub_position_;
    try {
      DirectFileReader file(path_);
      file.skip_chunks(chunk_index++);
      ByteView chunk = file.read_chunk();
      do {
        if (!is_page_intact(chunk, offset))
          throw CorruptDatabaseError("{}: the page at byte {} is corrupt", path_.string(), offset);
        chunk.remove_prefix(kDatabasePageBytes);
        offset += kDatabasePageBytes;
      } while (!chunk.empty() && offset < size_bytes);
    } catch (const std::system_error& error) {
      scrub_position_ = {};
      if (!is_file_fault(error)) throw;
      throw CorruptDatabaseError("{}", error.what());
    }
    if (offset >= size_bytes) scrub_position_ = {};
  });
}

void HistoryStore::access_database(std::uint64_t min_number,
                                   const std::function<void()>& operation) {
  const std::scoped_lock lock(mutex_);
  if (batch_number_ < min_number) {
    throw UnavailableError("its history ends with batch {}; expected at least {}",
                           batch_number_.load(), min_number);
  }
  try {
    if (!database_) open_database();
    operation();
  } catch (const CorruptDatabaseError& error) {
    reset_database(error);
    throw UnavailableError("{}", error.what());
  } catch (const std::exception&) {
    if (database_) database_->roll_back_transaction();
    throw;
  }
}

void HistoryStore::store_batch(const HistoryBatch& batch) {
  access_database(batch.previous_number, [&] {
    const std::uint64_t batch_number = std::max(batch.number, batch_number_.load());
    std::uint64_t digest = digest_;
    database_->execute_statement("BEGIN");
    for (const RunRecord& record : batch.records) {
      const std::optional<RunRecord> stored = read_record(record.id);
      if (!stored || replaces_archived_record(record, *stored)) {
        write_record(record, batch.number);
        digest ^= hash_record_version(record) ^ (stored ? hash_record_version(*stored) : 0);
      } else if (batch.number > batch_number_) {
        // Other nodes may lack the uncommitted batch that had it first.
        write_record(*stored, batch.number);
      }
    }
    if (batch_number != batch_number_ || digest != digest_) {
      database_->execute_statement("UPDATE progress SET batch = ?, digest = ?",
                                   {batch_number, digest});
    }
    database_->execute_statement("COMMIT");
    batch_number_ = batch_number;
    digest_ = digest;
  });
}

HistoryBatch HistoryStore::read_batches(std::uint64_t previous_number) {
  HistoryBatch batch{previous_number};
  access_database(previous_number + 1, [&] {
    const std::vector<SqliteDatabase::Row> last_rows = database_->execute_statement(
        "SELECT batch FROM runs WHERE batch > ? ORDER BY batch LIMIT 1 OFFSET ?",
        {previous_number, kRecordsPerRead - 1});
    batch.number = last_rows.empty() ? batch_number_.load() : std::stoull(last_rows[0][0]);
    for (const SqliteDatabase::Row& row :
         database_->execute_statement("SELECT record FROM runs WHERE batch > ? AND batch <= ?",
                                      {previous_number, batch.number}))
      batch.records.push_back(decode_record_column(row));
  });
  return batch;
}

std::vector<RunRecord> HistoryStore::query_records(const QueryHistoryRequest& request) {
  std::vector<RunRecord> records;
  access_database(request.min_number, [&] {
    if (request.page) records = read_page(*request.page);
    for (const std::string& id : request.run_ids) {
      if (std::optional<RunRecord> record = read_record(id)) records.push_back(std::move(*record));
    }
  });
  return records;
}

std::optional<RunRecord> HistoryStore::read_record(const std::string& id) {
  const std::vector<SqliteDatabase::Row> rows =
      database_->execute_statement("SELECT record FROM runs WHERE id = ?", {id});
  return rows.empty() ? std::nullopt : std::optional(decode_record_column(rows.front()));
}

/// SQLite merges one ordered scan of an index per state, and so reads only the rows of the page.
std::vector<RunRecord> HistoryStore::read_page(const RunPageQuery& query) {
  const RunFilter& filter = query.filter;
  std::vector<SqliteDatabase::Parameter> parameters = {
      query.end_position.first, query.end_position.second, filter.user, filter.label,
      std::uint64_t{query.max_count}};
  std::vector<std::string> scans;
  for (const RunState state : {RunState::kFinished, RunState::kFailed, RunState::kCancelled}) {
    if (!filter.matches_state(state)) continue;
    parameters.emplace_back(get_state_name(state));
    scans.push_back(
        fmt::format("SELECT record, submission_index, id FROM runs WHERE state = ?{} AND "
                    "(submission_index, id) < (?1, ?2){}{}",
                    parameters.size(), filter.user.empty() ? "" : " AND user = ?3",
                    filter.label.empty() ? "" : " AND label = ?4"));
  }
  if (scans.empty()) return {};
  const std::vector<SqliteDatabase::Row> rows = database_->execute_statement(
      fmt::format("{} ORDER BY submission_index DESC, id DESC LIMIT ?5",
                  fmt::join(scans, " UNION ALL ")),
      parameters);
  std::vector<RunRecord> records(rows.size());
  std::ranges::transform(rows, records.begin(), decode_record_column);
  return records;
}

void HistoryStore::write_record(const RunRecord& record, std::uint64_t batch_number) {
  database_->execute_statement(
      "REPLACE INTO runs VALUES (?, ?, ?, ?, ?, ?, ?)",
      {record.id, batch_number, record.submission_index, record.tags.user, record.tags.label,
       record.is_deleted ? kDeletedState : get_state_name(record.get_status().state),
       compress_bytes(encode_json(record))});
}

}  // namespace orbitwarp
