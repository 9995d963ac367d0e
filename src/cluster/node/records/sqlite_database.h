#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"

struct sqlite3;
struct sqlite3_stmt;

namespace orbitwarp {

class CorruptDatabaseError : public Error {
 public:
  using Error::Error;
};

/// One connection to an SQLite database. Not thread-safe.
class SqliteDatabase {
 public:
  /// Bytes are bound as a BLOB.
  using Parameter = std::variant<std::uint64_t, ByteView>;
  /// An integer column is in decimal.
  using Row = std::vector<Bytes>;

  /// Creates the file if necessary. See checksum_vfs.h for `has_checksums`.
  SqliteDatabase(std::string path, bool has_checksums);

  /// Executes one statement, which is compiled once, and returns its rows. Throws Error.
  std::vector<Row> execute_statement(const std::string& sql,
                                     const std::vector<Parameter>& parameters = {});
  /// Does nothing without an open transaction, as after an error that SQLite rolled back itself.
  void roll_back_transaction();

 private:
  void check_result(int result) const;

  std::string path_;
  std::shared_ptr<sqlite3> connection_;
  std::map<std::string, std::shared_ptr<sqlite3_stmt>> statements_;
};

}  // namespace orbitwarp
