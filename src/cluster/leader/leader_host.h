#pragma once

#include "cluster/leader/leader_context.h"
#include "cluster/metadata/member/metadata_service.h"
#include "cluster/protocol/cluster_file.h"

namespace orbitwarp {

/// What a node daemon offers to the leader that it may host.
struct LeaderHost {
  const ClusterFile& cluster;
  MemberAddress self;
  MetadataCluster& metadata;
  std::function<std::unique_ptr<NodeTransport>()> create_transport;
  RunLogger append_log;
};

}  // namespace orbitwarp
