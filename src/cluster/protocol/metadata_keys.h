// The keys of the cluster in the metadata store.
#pragma once

#include <string>

#include "cluster/metadata/member/member_options.h"
#include "cluster/protocol/leader_requests.h"

namespace orbitwarp {

/// Followed by the run id. The value is a RunRecord, until that moves to the history.
inline const std::string kRunKeyPrefix = "runs/";
/// Followed by the node's name. The value is a NodeRecord.
inline const std::string kNodeKeyPrefix = "nodes/";
/// The NodeRecord of the leader, under its lease. Its revision fences all writes of that leader.
inline const std::string kLeaderKey = "leader";
/// Exists, under the same lease, once the leader has checked the records against the commit
/// markers.
inline const std::string kLeaderReadyKey = "leader-ready";
/// Written by a node that cannot reach the leader, and deleted by the leader.
inline const std::string kLeaderChallengeKey = "leader-challenge";
/// The value is a RunHistory::State.
inline const std::string kHistoryKey = "history";
/// The value is Leader::recovery_ids_.
inline const std::string kRecoveriesKey = "recoveries";

struct NodeRecord {
  std::string name;
  Endpoint endpoint;
  Membership membership = Membership::kActive;
  ORBITWARP_JSON_MEMBERS(NodeRecord, name, endpoint, membership)
};

inline Endpoint get_endpoint(const MemberAddress& node) { return {node.host, node.rpc_port}; }

}  // namespace orbitwarp
