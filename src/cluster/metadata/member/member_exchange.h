// Publishes this node's MemberState and snapshot to its peers, and reads theirs.
#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/nonce.h"
#include "cluster/metadata/member/member_state.h"
#include "cluster/metadata/member/term_fence.h"

namespace orbitwarp {

inline constexpr std::chrono::seconds kForcedRecoveryDuration{60};

/// Thread-safe.
class MemberExchange {
 public:
  MemberExchange(const MemberOptions& options, const TermFence& fence,
                 std::filesystem::path snapshot_path);

  MemberState get_state() const;
  MemberSet get_member_set() const { return get_state().member_set; }
  bool is_participant() const;
  void update_state(const std::function<void(MemberState&)>& update);

  /// Publishes and stores `member_set` if it is newer than the current one.
  void adopt_member_set(const MemberSet& member_set);

  /// Returns the states of the participants that answer, this node included if it is one, and
  /// exchanges member sets with them.
  MemberStates collect_states();
  /// The same for all known nodes: the participants, those of the cluster file and the callers.
  MemberStates survey_nodes(bool includes_lease);

  /// Returns an empty string if this process answers at the node's address, and no other one has
  /// the name of this member. Otherwise it describes the conflict. One with a process at another
  /// address is permanent, since that process may only be paused when it no longer answers.
  std::string find_address_conflict();

  /// On a participant, a thread surveys the nodes periodically. Elsewhere, it exchanges member sets
  /// with a sample of them after each call of this.
  void request_survey();
  /// find_newest_lineage of the last survey.
  Lineage get_surveyed_lineage() const;

  /// Copies the snapshot of the plan with `token` from `source` to this node's snapshot file.
  void download_snapshot(const MemberAddress& source, const std::string& token) const;

  /// Lets every participant that answers restore without the others, for kForcedRecoveryDuration,
  /// and adds `nodes` to its surveys. Returns the count of those participants.
  std::size_t broadcast_forced_recovery(const std::vector<MemberAddress>& nodes);
  /// Calls end_forced_recovery on every participant that answers.
  void withdraw_forced_recovery();
  bool is_recovery_forced() const;
  void end_forced_recovery();

  RestoreLeaseHolder& get_lease_holder() { return lease_holder_; }

  Bytes handle_request(ByteView request);

 private:
  /// Calls `nodes` in parallel, each name at its first address, and returns the answers by name.
  std::map<std::string, Bytes> broadcast_request(const std::vector<MemberAddress>& nodes,
                                                 const std::string& request);
  /// Each name once, with the address from the member set if it is there.
  std::vector<MemberAddress> list_known_nodes() const;
  std::string create_state_request(bool includes_lease = false) const;
  MemberStates exchange_states(const std::vector<MemberAddress>& nodes,
                               bool includes_lease = false);
  Bytes answer_state_request(const StateRequest& request);
  void run_surveys(const std::stop_token& stop_token);
  Bytes read_snapshot_chunk(const std::string& token, std::uint64_t offset) const;

  const MemberOptions& options_;
  const TermFence& fence_;
  const std::filesystem::path snapshot_path_;
  const std::filesystem::path member_set_path_;
  const bool has_started_with_member_set_ = exists(member_set_path_);
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  const std::uint64_t process_nonce_ = generate_nonce();

  RestoreLeaseHolder lease_holder_;
  /// Serializes adopt_member_set, whose disk write must not block readers of the state.
  std::mutex adoption_mutex_;
  mutable std::mutex mutex_;
  MemberState state_;
  std::chrono::steady_clock::time_point etcd_stop_time_ = start_time_;
  std::chrono::steady_clock::time_point forced_recovery_deadline_;
  /// By name. They include the nodes that were added after this one read the cluster file.
  std::map<std::string, MemberAddress> callers_;
  Lineage surveyed_lineage_;
  std::string permanent_conflict_;
  bool is_survey_requested_ = true;
  std::condition_variable_any stop_condition_;
  std::jthread survey_thread_;
};

}  // namespace orbitwarp
