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
  /// Deletes the keys that have a lease, which ends the leader's term. Any migrated or deleted
  /// value has the same effect.
  bool deletes_leased_keys = false;
  /// Otherwise a corrupt value is an error.
  bool deletes_corrupt_values = false;
};

/// Given the output of `etcdctl get --write-out=json` for all keys, returns the inputs of the
/// `etcdctl txn` commands that apply `edit` and give each value a checksum.
std::vector<std::string> plan_snapshot_transactions(ByteView listing, const SnapshotEdit& edit);

}  // namespace orbitwarp
