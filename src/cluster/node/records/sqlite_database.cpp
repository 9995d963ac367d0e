#include "cluster/node/records/sqlite_database.h"

#include <sqlite3.h>

#include "cluster/node/records/checksum_vfs.h"

namespace orbitwarp {
namespace {

int bind_parameter(sqlite3_stmt* statement, int index, std::uint64_t value) {
  return sqlite3_bind_int64(statement, index, value);
}

int bind_parameter(sqlite3_stmt* statement, int index, ByteView value) {
  return sqlite3_bind_blob(statement, index, value.data(), value.size(), SQLITE_STATIC);
}

SqliteDatabase::Row read_row(sqlite3_stmt* statement) {
  SqliteDatabase::Row row;
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    const char* data = static_cast<const char*>(sqlite3_column_blob(statement, column));
    row.emplace_back(data, data + sqlite3_column_bytes(statement, column));
  }
  return row;
}

}  // namespace

SqliteDatabase::SqliteDatabase(std::string path, bool has_checksums) : path_(std::move(path)) {
  sqlite3* connection = nullptr;
  const int result =
      sqlite3_open_v2(path_.c_str(), &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE,
                      has_checksums ? register_checksum_vfs() : nullptr);
  connection_.reset(connection, sqlite3_close);
  check_result(result);
  if (!has_checksums) return;
  // These two affect only a new file.
  execute_statement(fmt::format("PRAGMA page_size = {}", kDatabasePageBytes));
  int reserved_bytes = kPageChecksumBytes;
  check_result(
      sqlite3_file_control(connection, nullptr, SQLITE_FCNTL_RESERVE_BYTES, &reserved_bytes));
}

std::vector<SqliteDatabase::Row> SqliteDatabase::execute_statement(
    const std::string& sql, const std::vector<Parameter>& parameters) {
  std::shared_ptr<sqlite3_stmt>& compiled = statements_[sql];
  sqlite3_stmt* statement = compiled.get();
  if (statement == nullptr) {
    check_result(sqlite3_prepare_v2(connection_.get(), sql.c_str(), -1, &statement, nullptr));
    compiled.reset(statement, sqlite3_finalize);
  }
  const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_reset)> reset(statement, sqlite3_reset);
  for (int index = 0; index < std::ssize(parameters); ++index) {
    check_result(std::visit([&](auto value) { return bind_parameter(statement, index + 1, value); },
                            parameters[index]));
  }
  std::vector<Row> rows;
  int result = SQLITE_OK;
  while ((result = sqlite3_step(statement)) == SQLITE_ROW) rows.push_back(read_row(statement));
  check_result(result);
  return rows;
}

void SqliteDatabase::roll_back_transaction() {
  if (sqlite3_get_autocommit(connection_.get()) == 0) execute_statement("ROLLBACK");
}

void SqliteDatabase::check_result(int result) const {
  if (result == SQLITE_OK || result == SQLITE_DONE) return;
  const std::string message = fmt::format("{}: {}", path_, sqlite3_errmsg(connection_.get()));
  // An emptied file, or a corrupt schema without checksums, shows only as an invalid statement.
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB || result == SQLITE_ERROR ||
      sqlite3_extended_errcode(connection_.get()) == SQLITE_READONLY_DBMOVED)
    throw CorruptDatabaseError("{}", message);
  throw Error("{}", message);
}

}  // namespace orbitwarp
