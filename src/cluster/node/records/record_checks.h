// How a node compares a request with `stored`: its marker of the run, or else its history's record.
#pragma once

#include "cluster/protocol/node_requests.h"

namespace orbitwarp {

/// Returns whether `record` must replace `stored`. Throws Error if no client may see `record`.
inline bool check_marker(const std::optional<RunRecord>& stored, const RunRecord& record) {
  if (stored && lacks_progress_of(record, *stored)) {
    throw Error("the record of run {} at {} ns is behind this node's record at {} ns", record.id,
                record.committed_ns, stored->committed_ns);
  }
  return !stored || record.is_newer_than(*stored);
}

/// Throws Error unless the node may carry out `request`.
inline void check_removal(const std::optional<RunRecord>& stored,
                          const RemoveObjectsRequest& request) {
  if (request.record_version.is_deleted) return;
  if (!request.names) throw Error("run {} is not deleted, so its files stay", request.run_id);
  if (stored && get_record_version(*stored) > request.record_version) {
    throw Error("the removal of objects of run {} comes from an older record than this node's",
                request.run_id);
  }
}

}  // namespace orbitwarp
