// Verifies, migrates and labels the copy of a member's data that a restore distributes.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace orbitwarp {

struct SnapshotEdit {
  /// By key.
  std::map<std::string, Bytes> written_values;
  /// Otherwise a corrupt value is an error.
  bool deletes_corrupt_values = false;
};

/// Given the output of `etcdctl get --write-out=json` for all keys, returns the inputs of the
/// `etcdctl txn` commands that apply `edit` and give each value a checksum. They also delete the
/// keys that have a lease, since the leader that wrote those has not checked the restored records.
std::vector<std::string> plan_snapshot_transactions(ByteView listing, const SnapshotEdit& edit);

/// Returns the revision of the store at which the same `listing` was read.
std::int64_t parse_listing_revision(ByteView listing);

}  // namespace orbitwarp
