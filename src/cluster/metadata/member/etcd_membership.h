// Reads and changes the Raft configuration through one etcd member.
#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>

#include "cluster/metadata/member/member_state.h"

namespace orbitwarp {

class EtcdGateway;

inline constexpr std::chrono::seconds kProbeTimeout{1};

struct RaftMember {
  std::string id;
  std::string peer_url;
  bool is_learner = false;
};

bool contains_peer_url(const std::vector<MemberAddress>& members, const std::string& peer_url);

/// Methods throw Error on failure, unless they return bool.
class EtcdMembership {
 public:
  EtcdMembership(EtcdGateway& gateway, MemberAddress contact)
      : gateway_(gateway), contact_(std::move(contact)) {}

  /// Whether the contact serves a linearizable read. If so, it is a voter in a quorum and has
  /// applied all earlier changes.
  bool has_quorum();

  /// Reads kMemberSetKey in the same way. Returns version 0 if the key is absent, and nothing
  /// without a quorum.
  std::optional<MemberSet> read_member_set(std::chrono::seconds timeout = kProbeTimeout);

  std::vector<RaftMember> list_members();
  void remove_member(const std::string& id);
  /// Starts with those of `addresses` that do not answer, since removing a live member before a
  /// dead one could end the quorum.
  void remove_members(std::vector<RaftMember> members, std::vector<MemberAddress> addresses);

  /// Returns the id of the new member.
  std::string add_learner(const std::string& peer_url);

  /// Fails until the learner has caught up.
  bool promote_learner(const std::string& id);

 private:
  nlohmann::json call_member_method(const std::string& method, const nlohmann::json& request);

  EtcdGateway& gateway_;
  const MemberAddress contact_;
};

}  // namespace orbitwarp
