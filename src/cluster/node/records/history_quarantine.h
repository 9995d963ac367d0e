#pragma once

#include <filesystem>

#include "cluster/protocol/history_requests.h"

namespace orbitwarp {

/// Reads some pages of a database file of any format version, corrupt or not, without changing it.
SalvagedRecords scan_history_file(const std::filesystem::path& path,
                                  std::uint64_t first_page_index);

/// The corrupt copies of the history that a node keeps beside its database, until the history has
/// their intact records. Thread-safe.
class HistoryQuarantine {
 public:
  explicit HistoryQuarantine(std::filesystem::path database_path);

  /// Moves the database file, which must be closed, into the quarantine.
  void add_database() const;
  std::vector<std::string> list_files() const;
  SalvagedRecords salvage_records(const SalvageHistoryRequest& request) const;
  void release_file(const ReleaseHistoryRequest& request) const;

 private:
  /// Throws InputError unless `file_name` is in the quarantine.
  std::filesystem::path get_path(const std::string& file_name) const;

  const std::filesystem::path database_path_;
};

}  // namespace orbitwarp
