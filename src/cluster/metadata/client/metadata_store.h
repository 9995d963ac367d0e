// A linearizable key-value store for the cluster's queue, leases and commit records.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"

namespace orbitwarp {

/// Increases with every committed write.
using Revision = std::int64_t;
using LeaseId = std::int64_t;

/// The revision of a key that does not exist.
inline constexpr Revision kAbsentRevision = 0;
inline constexpr LeaseId kNoLease = 0;

/// The limit on the keys plus values of one Transaction. etcd also limits it to 128 operations.
inline constexpr std::size_t kMaxTransactionBytes = 1 << 20;

/// No member with a quorum answered within the timeout. The call may be repeated.
class MetadataUnavailableError : public Error {
 public:
  using Error::Error;
};

struct MetadataEntry {
  std::string key;
  Bytes value;
  /// The revision of the last write to the key.
  Revision revision = kAbsentRevision;
};

/// Applies all puts and deletions atomically if all conditions hold. A key is written at most once.
struct Transaction {
  struct Condition {
    std::string key;
    Revision expected_revision = kAbsentRevision;
  };
  struct Put {
    std::string key;
    Bytes value;
    /// The key is deleted when this lease expires.
    LeaseId lease = kNoLease;
  };

  std::vector<Condition> conditions;
  std::vector<Put> puts;
  std::vector<std::string> deleted_keys;
  std::vector<std::string> deleted_prefixes;
};

enum class TransactionOutcome : std::uint8_t {
  kCommitted,
  /// A condition was false or a lease had expired. Nothing was written.
  kConflict,
  /// The transaction may have been applied, or may be applied later while its conditions hold. Read
  /// the keys back.
  kUnknown,
};

struct TransactionResult {
  TransactionOutcome outcome = TransactionOutcome::kUnknown;
  /// If committed: the new revision of the written keys.
  Revision revision = kAbsentRevision;
};

/// Thread-safe. Every method blocks for a bounded time and may throw MetadataUnavailableError. Keys
/// that start with "metadata/" are reserved.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  virtual std::optional<MetadataEntry> get_entry(const std::string& key) = 0;

  /// Reads the entries with `prefix` at one revision, ordered by key.
  virtual std::vector<MetadataEntry> get_range(const std::string& prefix) = 0;

  /// MetadataUnavailableError means that nothing was or will be written. Throws Error if the
  /// store refuses the transaction, as it may past a limit.
  [[nodiscard]] virtual TransactionResult commit_transaction(const Transaction& transaction) = 0;

  /// A leader election extends the lease beyond `time_to_live`, and a paused leader that resumes
  /// can revoke it early. Fence by revision, never by time.
  virtual LeaseId grant_lease(std::chrono::seconds time_to_live) = 0;

  /// Restarts the time to live. Returns false if the lease has expired.
  [[nodiscard]] virtual bool renew_lease(LeaseId lease) = 0;

  /// Deletes the lease and its keys, unless it has already expired.
  virtual void revoke_lease(LeaseId lease) = 0;
};

}  // namespace orbitwarp
