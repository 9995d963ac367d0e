#include "cluster/metadata/member/member_supervisor.h"

#include <netdb.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/nonce.h"

namespace orbitwarp {
namespace {

using namespace std::chrono_literals;

constexpr auto kRecoveryPollInterval = 100ms;
constexpr auto kHealthPollInterval = 500ms;
constexpr auto kRetryInterval = 1s;
// These limits count attempts rather than time, so that a pause of this node does not use them up.
constexpr int kMaxPromotionAttempts = 600;
constexpr int kMaxProbeFailures = 20;
/// Voters that are short of CPU time regain their quorum by themselves, long before a restore on
/// the same machines would end.
constexpr int kMaxVoterProbeFailures = 60;

std::vector<std::uint64_t> list_sessions(const MemberStates& states) {
  std::vector<std::uint64_t> sessions;
  for (const auto& [name, state] : states) sessions.push_back(state.session);
  return sessions;
}

bool includes_session(const RestorePlan& plan, std::uint64_t session) {
  return std::ranges::find(plan.sessions, session) != plan.sessions.end();
}

/// Ignores the addresses, which each node takes from its own cluster file.
bool have_equal_members(const MemberSet& left, const MemberSet& right) {
  return !left.is_newer_than(right) && !right.is_newer_than(left) &&
         std::ranges::equal(left.members, right.members, {}, &MemberAddress::name,
                            &MemberAddress::name);
}

MemberStates select_stopped(MemberStates states, const MemberSet& member_set) {
  std::erase_if(states, [&](const auto& entry) {
    return entry.second.phase != MemberPhase::kStopped ||
           !have_equal_members(entry.second.member_set, member_set);
  });
  return states;
}

/// Counts the members that vote, or are about to because of a published plan.
std::size_t count_voters(const MemberStates& states) {
  return std::ranges::count_if(states, [&](const auto& member) {
    return member.second.phase == MemberPhase::kVoter ||
           std::ranges::any_of(states, [&](const auto& source) {
             return includes_session(source.second.plan, member.second.session);
           });
  });
}

/// Returns an empty string if no member has one.
std::string find_published_obstacle(const MemberStates& states) {
  for (const auto& [name, state] : states) {
    if (!state.restore_obstacle.empty()) return state.restore_obstacle;
  }
  return {};
}

bool can_resolve_host(const std::string& peer_url) {
  const std::size_t start = peer_url.rfind('/') + 1;
  const std::string host = peer_url.substr(start, peer_url.rfind(':') - start);
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* results = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &results) != 0) return false;
  freeaddrinfo(results);
  return true;
}

/// etcd joins only if it resolves the host of every member, so a member that is being replaced may
/// have to leave before its successor votes. Throws Error if such a member must stay.
void remove_unresolvable_members(EtcdMembership& membership,
                                 const std::vector<MemberAddress>& members,
                                 std::vector<MemberAddress> voters) {
  for (const RaftMember& member : membership.list_members()) {
    if (can_resolve_host(member.peer_url)) continue;
    std::erase_if(voters,
                  [&](const auto& voter) { return format_peer_url(voter) == member.peer_url; });
    // With one voter left, a write would be on only one disk.
    if (contains_peer_url(members, member.peer_url) || voters.size() < 2)
      throw Error("etcd cannot join, since the host of {} does not resolve", member.peer_url);
    membership.remove_member(member.id);
  }
}

SnapshotEdit create_snapshot_edit(const RestoreProposal& proposal, const Lineage& lineage) {
  SnapshotEdit edit;
  if (const auto lease = find_applicable_lease(proposal)) edit.written_values = lease->values;
  edit.written_values[kLineageKey] = nlohmann::json(lineage).dump();
  std::vector<MemberAddress> addresses;
  addresses.reserve(proposal.reachable.size());
  for (const auto& [name, state] : proposal.reachable) addresses.push_back(state.address);
  edit.written_values[kSurveyedNodesKey] = encode_addresses(addresses);
  // The data may be older than the member set.
  MemberSet restored_set = proposal.member_set;
  if (proposal.is_forced) {
    restored_set.earlier_recovery_ids.push_back(restored_set.recovery_lineage.id);
    restored_set.recovery_lineage = lineage;
  }
  if (restored_set.is_newer_than({}))
    edit.written_values[kMemberSetKey] = encode_member_set(restored_set);
  return edit;
}

}  // namespace

MemberSupervisor::MemberSupervisor(const MemberOptions& options, EtcdInstance& etcd,
                                   MemberExchange& exchange, EtcdGateway& gateway,
                                   MetadataStore& store)
    : self_(options.self),
      nodes_(options.nodes),
      etcd_(etcd),
      exchange_(exchange),
      gateway_(gateway),
      store_(store),
      maintenance_(gateway, store, options),
      thread_([this](const std::stop_token& stop_token) {
        stop_token_ = stop_token;
        run_sessions();
      }) {}

MetadataStatus MemberSupervisor::get_status() const {
  const MemberState state = exchange_.get_state();
  const std::lock_guard lock(mutex_);
  return {state.member_set.members,
          state.member_set.previous_members,
          etcd_pid_,
          state.phase == MemberPhase::kVoter,
          description_,
          !is_address_confirmed_};
}

void MemberSupervisor::run_sessions() {
  for (std::chrono::milliseconds delay{}; sleep_for(delay);) {
    std::string failure;
    try {
      run_session();
    } catch (const std::exception& error) {
      failure = error.what();
    }
    etcd_.kill_process();
    exchange_.update_state([&](MemberState& state) {
      state = {.member_set = state.member_set,
               .has_export_failed = state.has_export_failed,
               .failure_count = state.failure_count + !failure.empty(),
               // The message may quote a path that is not UTF-8.
               .last_failure = nlohmann::json::parse(encode_json(failure))};
    });
    report_status(failure.empty() ? "stopped" : failure);
    delay = failure.empty() ? 0s : kRetryInterval;
  }
}

void MemberSupervisor::run_session() {
  while (!is_address_confirmed_) {
    const std::string conflict = exchange_.find_address_conflict();
    is_address_confirmed_ = conflict.empty();
    if (is_address_confirmed_) break;
    report_status(conflict);
    if (!sleep_for(kHealthPollInterval)) return;
  }
  while (!exchange_.is_participant()) {
    report_status(refresh_member_set());
    // A member's survey can make this node a participant meanwhile.
    for (auto count =
             get_etcd_poll_interval(kHealthPollInterval, nodes_.size()) / kHealthPollInterval;
         count > 0 && !exchange_.is_participant(); --count) {
      if (!sleep_for(kHealthPollInterval)) return;
    }
  }
  exported_revision_.reset();
  etcd_.limit_log_size();
  DataPosition position;
  bool is_sole_voter = false;
  try {
    position = etcd_.read_position();
    is_sole_voter = etcd_.is_sole_voter();
  } catch (const std::system_error& error) {
    spdlog::warn("metadata: cannot read etcd's log: {}", error.what());
    exchange_.update_state([](MemberState& state) { state.has_export_failed = true; });
  }
  exchange_.update_state([&](MemberState& state) {
    state.phase = MemberPhase::kStopped;
    state.session = generate_nonce();
    state.position = position;
    state.is_sole_voter = is_sole_voter;
  });
  do {
    const MemberStates states = exchange_.collect_states();
    if (!exchange_.is_participant()) return;
    if (follow_restore_plan(states) || join_quorum(states) || lead_restore(states)) {
      return supervise_voter();
    }
  } while (sleep_for(kRecoveryPollInterval));
}

std::string MemberSupervisor::refresh_member_set() {
  constexpr const char* kDescription = "not a member";
  for (const MemberAddress& member : list_participants(exchange_.get_member_set())) {
    if (const auto member_set = EtcdMembership(gateway_, member).read_member_set()) {
      exchange_.adopt_member_set(*member_set);
      return kDescription;
    }
  }
  exchange_.request_survey();
  const std::string obstacle = find_published_obstacle(exchange_.collect_states());
  return obstacle.empty() ? kDescription : obstacle;
}

bool MemberSupervisor::follow_restore_plan(const MemberStates& states) {
  for (const auto& [name, state] : states) {
    const RestorePlan& plan = state.plan;
    if (!includes_session(plan, exchange_.get_state().session)) continue;
    report_status("restoring the snapshot of " + name);
    publish_phase(MemberPhase::kVoter, plan.lineage);
    etcd_.release_restore_space();
    exchange_.download_snapshot(*std::ranges::find(plan.voters, name, &MemberAddress::name),
                                plan.token);
    etcd_.start_from_snapshot(plan);
    return true;
  }
  return false;
}

bool MemberSupervisor::join_quorum(const MemberStates& states) {
  const MemberSet member_set = exchange_.get_member_set();
  if (!contains_member(member_set.members, self_.name)) return false;
  const Lineage lineage = find_newest_lineage(states);
  std::vector<MemberAddress> voters = list_participants(member_set);
  std::erase_if(voters, [&](const MemberAddress& member) {
    const auto entry = states.find(member.name);
    return entry == states.end() || entry->second.phase != MemberPhase::kVoter ||
           entry->second.get_lineage() != lineage || !EtcdMembership(gateway_, member).has_quorum();
  });
  if (voters.empty()) return false;
  join_as_learner(voters, lineage);
  return true;
}

void MemberSupervisor::join_as_learner(const std::vector<MemberAddress>& voters,
                                       const Lineage& lineage) {
  report_status("joining as a learner");
  publish_phase(MemberPhase::kLearner, lineage);
  const std::vector<MemberAddress> members = exchange_.get_member_set().members;
  const std::string own_url = format_peer_url(self_);
  EtcdMembership membership(gateway_, voters.front());
  // etcd admits one learner at a time, so one that a removed node left behind must go too.
  for (const RaftMember& member : membership.list_members()) {
    const bool is_abandoned = member.is_learner && !contains_peer_url(members, member.peer_url);
    if (member.peer_url == own_url || is_abandoned) membership.remove_member(member.id);
  }
  remove_unresolvable_members(membership, members, voters);
  // The others commit this change alone, so from here on they hold everything on this disk.
  const std::string learner_id = membership.add_learner(own_url);
  // etcd takes its id from any peer's member list, so the peers should have applied the change.
  for (const MemberAddress& voter : voters) EtcdMembership(gateway_, voter).has_quorum();

  std::vector<std::string> peer_urls;
  for (const RaftMember& member : membership.list_members()) peer_urls.push_back(member.peer_url);
  etcd_.start_as_learner(lineage.incarnation, peer_urls);
  wait_for_promotion(voters.front(), learner_id);
  publish_phase(MemberPhase::kVoter, lineage);
}

void MemberSupervisor::wait_for_promotion(const MemberAddress& contact,
                                          const std::string& learner_id) {
  report_status("catching up as a learner");
  EtcdMembership membership(gateway_, contact);
  int failure_count = 0;
  for (int attempt = 0; attempt < kMaxPromotionAttempts; ++attempt) {
    if (!sleep_for(kRecoveryPollInterval) || etcd_.get_pid() == 0) break;
    // Once promoted, this member may be essential to the quorum and must keep running.
    if (etcd_.try_sync_directories() && membership.promote_learner(learner_id)) return;
    if (!membership.has_quorum()) {
      if (++failure_count == kMaxProbeFailures) break;
      continue;
    }
    failure_count = 0;
    // The answer to a successful promotion may have been lost.
    for (const RaftMember& member : membership.list_members()) {
      if (member.id == learner_id && !member.is_learner) return;
    }
  }
  throw Error("etcd was not promoted to a voter; see {}", etcd_.get_log_path().string());
}

bool MemberSupervisor::lead_restore(const MemberStates& states) {
  const MemberSet member_set = exchange_.get_member_set();
  const MemberStates stopped = select_stopped(states, member_set);
  const std::vector<std::string> missing = find_missing_members(member_set, stopped);
  const bool is_forced = exchange_.is_recovery_forced();
  if (!missing.empty() && !(is_forced && stopped.size() == states.size())) {
    publish_obstacle("");
    // A voter stops for the restore only once all others answer.
    const std::vector<std::string> unreachable = find_missing_members(member_set, states);
    report_status(
        fmt::format("no quorum; waiting for members {}. Start them, or accept the loss of their "
                    "latest writes with `orbitwarp cluster recover {}`",
                    fmt::join(unreachable.empty() ? missing : unreachable, ", "), self_.name));
    return false;
  }
  const std::optional<std::string> source = select_restore_source(stopped);
  if (source != self_.name) {
    publish_obstacle("");
    const std::string obstacle = find_published_obstacle(stopped);
    if (!obstacle.empty()) report_status(obstacle);
    if (exchange_.get_state().has_export_failed && (!source || !obstacle.empty()))
      export_snapshot(stopped, {});
    return false;
  }
  RestoreProposal proposal{.member_set = member_set,
                           .source_name = self_.name,
                           .stopped = stopped,
                           .is_forced = is_forced,
                           .source_revision = exported_revision_};
  const std::optional<Lineage> lineage = confirm_restore(proposal);
  if (!lineage) return false;

  RestorePlan plan{.token = fmt::format("orbitwarp-{:016x}", generate_nonce()),
                   .lineage = *lineage,
                   .voters = list_participants(member_set),
                   .sessions = list_sessions(stopped)};
  std::erase_if(plan.voters, [&](const auto& member) { return !stopped.contains(member.name); });
  export_snapshot(stopped, create_snapshot_edit(proposal, *lineage));
  // The next attempt reports an obstacle, or applies a lease, that follows from the revision.
  const std::optional<RestoreLeaseContent> applied_lease = find_applicable_lease(proposal);
  proposal.source_revision = exported_revision_;
  if (!find_restore_obstacle(proposal).empty() || find_applicable_lease(proposal) != applied_lease)
    return false;
  // Equal sessions in a second round prove that all were stopped at one instant.
  if (list_sessions(select_stopped(exchange_.collect_states(), member_set)) != plan.sessions) {
    return false;
  }
  publish_phase(MemberPhase::kVoter, plan.lineage);
  exchange_.update_state([&](MemberState& state) { state.plan = plan; });
  etcd_.start_from_snapshot(plan);
  return true;
}

std::optional<Lineage> MemberSupervisor::confirm_restore(RestoreProposal& proposal) {
  proposal.reachable = exchange_.survey_nodes(/*includes_lease=*/true);
  if (exchange_.get_member_set().is_newer_than(proposal.member_set)) return std::nullopt;
  for (const MemberAddress& node : nodes_) {
    if (!proposal.reachable.contains(node.name)) proposal.unreachable_names.push_back(node.name);
  }
  const std::string obstacle = find_restore_obstacle(proposal);
  publish_obstacle(obstacle);
  if (!obstacle.empty()) {
    report_status(obstacle);
    sleep_for(kRecoveryPollInterval);
    return std::nullopt;
  }
  // The members that a forced recovery excludes may have finished one restore more than this one.
  const std::uint64_t increment = proposal.is_forced ? 2 : 1;
  // A store that neither a second node nor the operator has confirmed loses a tie.
  const bool is_confirmed = proposal.is_forced || proposal.reachable.size() > 1;
  return Lineage{find_newest_lineage(proposal.reachable).incarnation + increment,
                 is_confirmed ? generate_nonce() : 0};
}

void MemberSupervisor::export_snapshot(const MemberStates& stopped, SnapshotEdit edit) {
  // Without another copy, the leader restores the omitted values from the markers and the history.
  edit.deletes_corrupt_values = std::ranges::none_of(stopped, [&](const auto& member) {
    const auto& [name, state] = member;
    return name != self_.name && !state.has_export_failed && state.position.incarnation > 0;
  });
  report_status("exporting a snapshot for a restore");
  const auto publish_result = [&](bool has_failed) {
    exchange_.update_state([&](MemberState& state) { state.has_export_failed = has_failed; });
  };
  try {
    etcd_.release_restore_space();
    exported_revision_ = etcd_.export_snapshot(edit);
    // The log may have been unreadable when the session began.
    const DataPosition position = etcd_.read_position();
    exchange_.update_state([&](MemberState& state) { state.position = position; });
  } catch (const std::exception& error) {
    publish_result(true);
    throw Error("{} cannot export etcd's data: {}. {}", self_.name, error.what(),
                kFailedExportAdvice);
  }
  publish_result(false);
}

void MemberSupervisor::supervise_voter() {
  exchange_.update_state([](MemberState& state) { state.has_export_failed = false; });
  exchange_.end_forced_recovery();
  int failure_count = 0;
  // etcd serves clients only once it has applied a proposal of its own. If that proposal reaches a
  // new member within a snapshot, the member votes but repeats it only after 7 s.
  bool has_served = false;
  const std::string no_quorum_description = fmt::format(
      "voter without a quorum. Start the members that are down, or if they are lost, run "
      "`orbitwarp cluster recover {}`",
      self_.name);
  do {
    if (etcd_.get_pid() == 0) throw Error("etcd exited; see {}", etcd_.get_log_path().string());
    etcd_.limit_log_size();
    etcd_.try_sync_directories();
    const MemberState own_state = exchange_.get_state();
    const auto start_time = std::chrono::steady_clock::now();
    // A probe that times out closes its connection, so the next one needs a handshake too.
    const std::optional<MemberSet> member_set =
        EtcdMembership(gateway_, self_)
            .read_member_set((failure_count > 0 ? 4 : 1) * kProbeTimeout);
    const auto read_duration = std::chrono::steady_clock::now() - start_time;
    if (exchange_.get_surveyed_lineage() > own_state.get_lineage() ||
        (member_set && own_state.member_set.is_newer_than(*member_set))) {
      throw Error("stopped etcd, since another node knows a newer store");
    }
    if (member_set) maintenance_.scrub_values();
    if (member_set && !has_served) {
      etcd_.reclaim_restore_space();
      etcd_.unlink_sockets();
    }
    has_served |= member_set.has_value();
    report_status(member_set   ? "voter"
                  : has_served ? no_quorum_description
                               : "starting as a voter");
    try {
      if (member_set) {
        failure_count = 0;
        exchange_.end_forced_recovery();
        exchange_.adopt_member_set(*member_set);
        check_sole_voter();
        if (!member_set->previous_members.empty()) finish_member_change();
      } else if (should_stop_voter(failure_count)) {
        return;
      }
      if (has_served) maintenance_.maintain_member(read_duration);
    } catch (const std::exception& error) {
      spdlog::warn("metadata: {}", error.what());
    }
  } while (exchange_.is_participant() && sleep_for(kHealthPollInterval));
}

bool MemberSupervisor::should_stop_voter(int& failure_count) {
  const MemberStates states = exchange_.collect_states();
  const MemberState own_state = exchange_.get_state();
  if (exchange_.is_recovery_forced() || find_newest_lineage(states) > own_state.get_lineage()) {
    return true;
  }
  if (!find_missing_members(own_state.member_set, states).empty()) {
    failure_count = 0;
    return false;
  }
  // No etcd is ever restarted, so a quorum cannot return once a majority has stopped.
  return 2 * count_voters(states) <= own_state.member_set.members.size() ||
         ++failure_count >= kMaxVoterProbeFailures;
}

void MemberSupervisor::check_sole_voter() {
  if (!etcd_.is_sole_voter() || list_participants(exchange_.get_member_set()).size() == 1) return;
  const std::vector<RaftMember> members = EtcdMembership(gateway_, self_).list_members();
  if (std::ranges::count(members, false, &RaftMember::is_learner) > 1) etcd_.record_further_voter();
}

void MemberSupervisor::finish_member_change() {
  const MetadataEntry entry = store_.get_entry(kMemberSetKey).value();
  const MemberSet member_set = decode_member_set(entry.value);
  if (member_set.members.front().name != self_.name) return;

  EtcdMembership membership(gateway_, self_);
  std::vector<RaftMember> obsolete = membership.list_members();
  const std::size_t voter_count = std::erase_if(obsolete, [&](const RaftMember& member) {
    return !member.is_learner && contains_peer_url(member_set.members, member.peer_url);
  });
  if (voter_count < member_set.members.size()) return;
  membership.remove_members(std::move(obsolete), member_set.previous_members);

  const MemberSet finished{.version = member_set.version + 1,
                           .members = member_set.members,
                           .recovery_lineage = member_set.recovery_lineage,
                           .earlier_recovery_ids = member_set.earlier_recovery_ids};
  const TransactionResult result =
      store_.commit_transaction({.conditions = {{kMemberSetKey, entry.revision}},
                                 .puts = {{kMemberSetKey, encode_member_set(finished)}}});
  if (result.outcome == TransactionOutcome::kCommitted) exchange_.adopt_member_set(finished);
}

void MemberSupervisor::publish_phase(MemberPhase phase, const Lineage& lineage) {
  exchange_.update_state([&](MemberState& state) {
    state.phase = phase;
    state.position = {lineage.incarnation};
    state.lineage_id = lineage.id;
    state.restore_obstacle.clear();
  });
}

void MemberSupervisor::publish_obstacle(const std::string& obstacle) {
  exchange_.update_state([&](MemberState& state) { state.restore_obstacle = obstacle; });
}

void MemberSupervisor::report_status(const std::string& description) {
  const int etcd_pid = etcd_.get_pid();
  const std::lock_guard lock(mutex_);
  etcd_pid_ = etcd_pid;
  if (std::exchange(description_, description) != description) {
    spdlog::info("metadata: {}", description);
  }
}

bool MemberSupervisor::sleep_for(std::chrono::milliseconds duration) {
  std::unique_lock lock(mutex_);
  stop_condition_.wait_for(lock, stop_token_, duration, [] { return false; });
  return !stop_token_.stop_requested();
}

}  // namespace orbitwarp
