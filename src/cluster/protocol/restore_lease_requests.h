// The requests from the leader to the RestoreLeaseHolder of a node.
#pragma once

#include "cluster/metadata/member/restore_lease.h"
#include "cluster/rpc/envelope.h"

namespace orbitwarp {

struct BeginLeaseRenewalRequest : EmptyMessage {
  static constexpr const char* kMethod = "begin_lease_renewal";
  using Response = LeaseRenewal;
};

struct FinishLeaseRenewalRequest {
  static constexpr const char* kMethod = "finish_lease_renewal";
  using Response = EmptyMessage;
  std::uint64_t token = 0;
  std::optional<RestoreLeaseContent> content;
  ORBITWARP_JSON_MEMBERS(FinishLeaseRenewalRequest, token, content)
};

struct RevokeLeaseRequest : EmptyMessage {
  static constexpr const char* kMethod = "revoke_lease";
  using Response = EmptyMessage;
};

}  // namespace orbitwarp
