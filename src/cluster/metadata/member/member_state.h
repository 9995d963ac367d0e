// What the members tell each other, and the decisions that follow from it.
#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "cluster/metadata/member/etcd_wal.h"
#include "cluster/metadata/member/leader_term.h"
#include "cluster/metadata/member/member_options.h"
#include "cluster/metadata/member/restore_lease.h"

namespace orbitwarp {

/// The key of the MemberSet in the store. It is absent until the members change.
inline constexpr const char* kMemberSetKey = "metadata/members";
/// The key of the addresses of the nodes that were up at the last restore. The restored data may
/// lack their registrations.
inline constexpr const char* kSurveyedNodesKey = "metadata/surveyed-nodes";
/// In a node's data directory.
inline constexpr const char* kMemberSetFileName = "members.json";

/// The nodes that are meant to run etcd. Every node adopts the newest set that it sees.
struct MemberSet {
  std::uint64_t version = 0;
  std::vector<MemberAddress> members;
  /// The members before an unfinished change. A majority of them may hold the latest writes alone.
  std::vector<MemberAddress> previous_members;
  /// The lineage that the last forced recovery started. The members that it excluded may have
  /// reached any version on their own.
  Lineage recovery_lineage;
  /// The Lineage::id of each earlier value of `recovery_lineage`, the oldest first.
  std::vector<std::uint64_t> earlier_recovery_ids;

  bool operator==(const MemberSet&) const = default;
  bool is_newer_than(const MemberSet& other) const {
    return std::tie(recovery_lineage, version) > std::tie(other.recovery_lineage, other.version);
  }
};

/// The union of the members and the previous members.
std::vector<MemberAddress> list_participants(const MemberSet& member_set);
bool contains_member(const std::vector<MemberAddress>& members, const std::string& name);

/// The error of a process that has found another one at `host` and `port`.
std::string describe_name_conflict(const std::string& name, const std::string& host,
                                   std::uint16_t port);

/// How recent a member's disk is.
struct DataPosition {
  /// Counts the restores, each of which starts a new Raft log. 0 for an empty disk.
  std::uint64_t incarnation = 0;
  LogPosition log;

  auto operator<=>(const DataPosition&) const = default;
};

/// The decision of the newest member that stopped members restore its snapshot.
struct RestorePlan {
  /// etcd's cluster token. Empty if there is no plan.
  std::string token;
  Lineage lineage;
  std::vector<MemberAddress> voters;
  /// MemberState::session of each voter. A member that restarts, perhaps on an old disk, has
  /// another session and so cannot execute the plan a second time.
  std::vector<std::uint64_t> sessions;
};

enum class MemberPhase : std::uint8_t {
  /// etcd is not running, and the position is not known or about to change.
  kIdle,
  /// etcd is not running, and the position is final for this session.
  kStopped,
  kLearner,
  kVoter,
};

struct MemberState {
  MemberSet member_set;
  MemberPhase phase = MemberPhase::kIdle;
  /// Random. A member starts etcd at most once in a session.
  std::uint64_t session = 0;
  /// Unless stopped, only the incarnation is valid.
  DataPosition position;
  /// Lineage::id of the running etcd, or 0.
  std::uint64_t lineage_id = 0;
  /// If stopped: the data was restored with no other voter, and none has joined.
  bool is_sole_voter = false;
  /// The member could not make a snapshot of its data, because of corruption or a full disk.
  bool has_export_failed = false;
  /// The plan that this member made in this session.
  RestorePlan plan;
  /// Why this member, as the source of a restore, makes no plan.
  std::string restore_obstacle;
  /// The number of sessions of this process that ended with an error, and the last such error.
  std::uint64_t failure_count = 0;
  std::string last_failure;

  std::string node_name;
  /// The newest leader that has called the node.
  LeaderTerm leader_term;
  /// See TermFence::get_leader_silence.
  std::int64_t leader_silence_ms = 0;
  /// Of the node's process.
  std::int64_t uptime_ms = 0;
  /// Since the process started, or since its etcd was last a voter or a learner.
  std::int64_t time_without_etcd_ms = 0;
  /// Random. It tells two processes apart that were started with one name.
  std::uint64_t process_nonce = 0;
  /// The node knows the members from its time in the cluster, and not only from the cluster file
  /// or from the node that asks.
  bool has_joined_cluster = false;
  std::optional<RestoreLease> restore_lease;
  /// As in the node's own cluster file.
  MemberAddress address;

  Lineage get_lineage() const { return {position.incarnation, lineage_id}; }
};

/// By node name, of the nodes that answered.
using MemberStates = std::map<std::string, MemberState>;

/// The greatest lineage that one of the nodes holds, or whose leader has called it.
Lineage find_newest_lineage(const MemberStates& states);

bool has_majority(const std::vector<MemberAddress>& members, const MemberStates& available);

/// Returns the participants that a restore has to wait for, given those that are available.
std::vector<std::string> find_missing_members(const MemberSet& member_set,
                                              const MemberStates& available);

/// Returns the name of the member whose data a restore uses, or nothing if all failed to export
/// theirs.
std::optional<std::string> select_restore_source(const MemberStates& stopped);

/// What a node tells the node whose state it asks for.
struct StateRequest {
  MemberAddress caller;
  MemberSet member_set;
  /// Whether the answer has MemberState::restore_lease, whose size grows with the node count.
  bool includes_lease = false;
};

std::string encode_state_request(const StateRequest& request);
StateRequest decode_state_request(ByteView bytes);
std::string encode_addresses(const std::vector<MemberAddress>& addresses);
std::vector<MemberAddress> decode_addresses(ByteView bytes);
std::string encode_member_set(const MemberSet& member_set);
MemberSet decode_member_set(ByteView bytes);
/// Throws Error, which says what the operator can do.
MemberSet read_member_set_file(const std::filesystem::path& path);
std::string encode_leader_term(const LeaderTerm& term);
LeaderTerm decode_leader_term(ByteView bytes);
std::string encode_member_state(const MemberState& state);
MemberState decode_member_state(ByteView bytes);

}  // namespace orbitwarp
