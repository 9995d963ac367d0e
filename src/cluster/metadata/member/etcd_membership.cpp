#include "cluster/metadata/member/etcd_membership.h"

#include <algorithm>

#include "base/base64.h"
#include "base/errors.h"
#include "cluster/metadata/client/etcd_gateway.h"
#include "cluster/metadata/member/etcd_instance.h"

namespace orbitwarp {
namespace {

using nlohmann::json;

constexpr std::chrono::seconds kChangeTimeout{3};

}  // namespace

bool contains_peer_url(const std::vector<MemberAddress>& members, const std::string& peer_url) {
  return std::ranges::find(members, peer_url, format_peer_url) != members.end();
}

bool EtcdMembership::has_quorum() { return read_member_set().has_value(); }

std::optional<MemberSet> EtcdMembership::read_member_set(std::chrono::seconds timeout) {
  const EtcdReply reply =
      gateway_.post_request(contact_, "kv/range", {{"key", encode_base64(kMemberSetKey)}}, timeout);
  if (!reply.is_ok()) return std::nullopt;
  if (!reply.body.contains("kvs")) return MemberSet{};
  return decode_member_set(get_entry_value(reply.body["kvs"].front()));
}

std::vector<RaftMember> EtcdMembership::list_members() {
  const json body = call_member_method("list", json::object());
  std::vector<RaftMember> members;
  for (const json& member : body.at("members")) {
    members.push_back(
        {member.at("ID"), member.at("peerURLs").at(0), member.value("isLearner", false)});
  }
  return members;
}

void EtcdMembership::remove_member(const std::string& id) {
  call_member_method("remove", {{"ID", id}});
}

void EtcdMembership::remove_members(std::vector<RaftMember> members,
                                    std::vector<MemberAddress> addresses) {
  std::erase_if(addresses, [&](const MemberAddress& address) {
    return EtcdMembership(gateway_, address).has_quorum();
  });
  std::ranges::partition(members, [&](const RaftMember& member) {
    return contains_peer_url(addresses, member.peer_url);
  });
  for (const RaftMember& member : members) remove_member(member.id);
}

std::string EtcdMembership::add_learner(const std::string& peer_url) {
  const json body =
      call_member_method("add", {{"peerURLs", json::array({peer_url})}, {"isLearner", true}});
  return body.at("member").at("ID");
}

bool EtcdMembership::promote_learner(const std::string& id) {
  return gateway_.post_request(contact_, "cluster/member/promote", {{"ID", id}}, kChangeTimeout)
      .is_ok();
}

json EtcdMembership::call_member_method(const std::string& method, const json& request) {
  EtcdReply reply =
      gateway_.post_request(contact_, "cluster/member/" + method, request, kChangeTimeout);
  if (!reply.is_ok()) {
    throw Error("etcd member {} failed on {}: {}", method, contact_.name, reply.error_message);
  }
  return std::move(reply.body);
}

}  // namespace orbitwarp
