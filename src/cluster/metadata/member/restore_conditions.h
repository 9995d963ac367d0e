// Whether the stopped members may restore etcd without the risk of a second or an outdated store.
#pragma once

#include "cluster/metadata/member/member_state.h"

namespace orbitwarp {

inline constexpr const char* kFailedExportAdvice =
    "If the disk is full, free some space. If the data is corrupt, stop that node, move metadata/ "
    "out of its data directory and start it";

struct RestoreProposal {
  MemberSet member_set;
  /// The result of select_restore_source.
  std::string source_name;
  /// The members that take part.
  MemberStates stopped;
  /// All nodes that answered, members or not.
  MemberStates reachable;
  /// The nodes of the cluster file that did not answer.
  std::vector<std::string> unreachable_names;
  /// The operator accepts the loss of writes.
  bool is_forced = false;
  /// The last revision in the source's data, which is known once that has been exported.
  std::optional<std::int64_t> source_revision;
};

/// Returns why the restore must wait and what the operator can do, or an empty string.
std::string find_restore_obstacle(const RestoreProposal& proposal);

/// Returns the content of the restore lease if the restore needs that lease and may rely on it.
std::optional<RestoreLeaseContent> find_applicable_lease(const RestoreProposal& proposal);

}  // namespace orbitwarp
