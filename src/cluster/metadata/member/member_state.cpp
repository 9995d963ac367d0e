#include "cluster/metadata/member/member_state.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/files.h"
#include "base/hash.h"

namespace orbitwarp {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberAddress, name, host, rpc_port, etcd_client_port,
                                   etcd_peer_port)
// Node data before format version 3 lacks the last two.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberSet, version, members, previous_members,
                                                recovery_lineage, earlier_recovery_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPosition, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DataPosition, incarnation, log)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RestorePlan, token, lineage, voters, sessions)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberState, member_set, phase, session, position, lineage_id,
                                   is_sole_voter, has_export_failed, plan, restore_obstacle,
                                   node_name, leader_term, leader_silence_ms, uptime_ms,
                                   time_without_etcd_ms, process_nonce, has_joined_cluster,
                                   restore_lease, address, failure_count, last_failure)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StateRequest, caller, member_set, includes_lease)

namespace {

using nlohmann::json;

constexpr int kFormatVersion = 1;

std::string encode_document(const json& content) {
  return json{{"format_version", kFormatVersion},
              {"checksum", hash_bytes(content.dump())},
              {"content", content}}
      .dump();
}

json decode_document(ByteView bytes) {
  json document = json::parse(bytes);
  if (const int version = document.at("format_version"); version != kFormatVersion) {
    throw Error("member record has format version {}, expected {}", version, kFormatVersion);
  }
  if (document.at("checksum") != hash_bytes(document.at("content").dump())) {
    throw Error("member record has a wrong checksum");
  }
  return std::move(document["content"]);
}

}  // namespace

std::vector<MemberAddress> list_participants(const MemberSet& member_set) {
  std::vector<MemberAddress> participants = member_set.members;
  for (const MemberAddress& member : member_set.previous_members) {
    if (!contains_member(participants, member.name)) participants.push_back(member);
  }
  return participants;
}

bool contains_member(const std::vector<MemberAddress>& members, const std::string& name) {
  return std::ranges::find(members, name, &MemberAddress::name) != members.end();
}

std::string describe_name_conflict(const std::string& name, const std::string& host,
                                   std::uint16_t port) {
  return fmt::format(
      "another process is node {} at {}:{}; check --name, or stop it and restart this one", name,
      host, port);
}

Lineage find_newest_lineage(const MemberStates& states) {
  Lineage newest;
  for (const auto& [name, state] : states)
    newest = std::max({newest, state.get_lineage(), state.leader_term.lineage});
  return newest;
}

bool has_majority(const std::vector<MemberAddress>& members, const MemberStates& available) {
  const std::size_t available_count = std::ranges::count_if(
      members, [&](const MemberAddress& member) { return available.contains(member.name); });
  return 2 * available_count > members.size();
}

std::vector<std::string> find_missing_members(const MemberSet& member_set,
                                              const MemberStates& available) {
  const bool has_previous_majority = has_majority(member_set.previous_members, available);
  std::vector<std::string> missing;
  for (const MemberAddress& member :
       has_previous_majority ? member_set.members : list_participants(member_set)) {
    if (!available.contains(member.name)) missing.push_back(member.name);
  }
  return missing;
}

std::optional<std::string> select_restore_source(const MemberStates& stopped) {
  std::vector<std::pair<DataPosition, std::string>> candidates;
  for (const auto& [name, state] : stopped) {
    if (!state.has_export_failed) candidates.emplace_back(state.position, name);
  }
  if (candidates.empty()) return std::nullopt;
  return std::ranges::max(candidates).second;
}

std::string encode_state_request(const StateRequest& request) { return encode_document(request); }
StateRequest decode_state_request(ByteView bytes) { return decode_document(bytes); }
std::string encode_addresses(const std::vector<MemberAddress>& addresses) {
  return encode_document(addresses);
}
std::vector<MemberAddress> decode_addresses(ByteView bytes) { return decode_document(bytes); }
std::string encode_member_set(const MemberSet& member_set) { return encode_document(member_set); }
MemberSet decode_member_set(ByteView bytes) { return decode_document(bytes); }
std::string encode_member_state(const MemberState& state) { return encode_document(state); }
MemberState decode_member_state(ByteView bytes) { return decode_document(bytes); }
std::string encode_leader_term(const LeaderTerm& term) { return encode_document(term); }
LeaderTerm decode_leader_term(ByteView bytes) { return decode_document(bytes); }

MemberSet read_member_set_file(const std::filesystem::path& path) {
  try {
    return decode_member_set(read_file(path));
  } catch (const std::exception& error) {
    throw Error("cannot read {}: {}. Delete it to fetch the members from the other nodes",
                path.string(), error.what());
  }
}

}  // namespace orbitwarp
