// Reads the write-ahead log of a stopped etcd 3.x member.
//
// Neither of etcd's own recovery paths keeps every acknowledged write after a crash: the database
// file lags the log by up to 100 ms, and --force-new-cluster discards the entries after the stored
// commit index, which is not synced when it advances. See journal/metadata-recovery.md.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

namespace orbitwarp {

/// Ordered by Raft's election rule: the greatest log of any majority holds every committed entry.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

/// Returns the position of the last entry before the first torn or corrupt record.
LogPosition read_last_log_position(const std::filesystem::path& wal_directory);

/// Frees the space that etcd has allocated for future records. A torn or corrupt record stays.
void release_preallocated_space(const std::filesystem::path& wal_directory);

/// Copies the log up to that entry, and marks all of its entries as committed. The copy belongs to
/// a new member, since `--force-new-cluster` cannot make a removed one or a learner the only voter.
void copy_log_as_committed(const std::filesystem::path& wal_directory,
                           const std::filesystem::path& output_directory);

}  // namespace orbitwarp
