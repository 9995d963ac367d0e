#include "cluster/metadata/member/restore_conditions.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace orbitwarp {
namespace {

/// The newest incarnation that may have acknowledged a write.
std::uint64_t find_served_incarnation(const MemberStates& states) {
  std::uint64_t newest = 0;
  for (const auto& [name, state] : states) {
    newest = std::max(newest, state.leader_term.lineage.incarnation);
    // A restored log has the Raft term 1 until the voters elect a leader.
    if (state.position.log.term > 1) newest = std::max(newest, state.position.incarnation);
  }
  return newest;
}

/// A member with an old or empty disk cannot know that it is still the only one, and any one other
/// node may hold the second marker of a commit. A process that has served has kept its disk.
std::string find_missing_confirmation(const RestoreProposal& proposal) {
  const bool is_confirmed = std::ranges::any_of(proposal.reachable, [&](const auto& node) {
    return node.first != proposal.source_name && node.second.has_joined_cluster;
  });
  const MemberState& source = proposal.stopped.at(proposal.source_name);
  const bool has_served =
      source.position.incarnation > 0 && source.leader_silence_ms <= source.uptime_ms;
  if ((is_confirmed && has_served) || proposal.unreachable_names.empty()) return {};
  return fmt::format(
      "no quorum; waiting for {} to confirm the members. Start them, or if they are lost or "
      "removed, run `orbitwarp cluster recover {}`",
      fmt::join(proposal.unreachable_names, ", "), proposal.source_name);
}

/// An old disk looks intact, unless a node knows of an election that the newest disk lacks.
bool lacks_known_election(const RestoreProposal& proposal) {
  const std::uint64_t incarnation = proposal.stopped.at(proposal.source_name).position.incarnation;
  return proposal.source_revision && std::ranges::any_of(proposal.reachable, [&](const auto& node) {
           const LeaderTerm& term = node.second.leader_term;
           return term.lineage.incarnation == incarnation &&
                  term.revision > *proposal.source_revision;
         });
}

/// Each acknowledged write is on a majority, so only a majority of intact members has them all.
/// Returns no names if there is one, and otherwise those of the members that are not intact.
std::vector<std::string> list_lost_majority(const RestoreProposal& proposal) {
  const std::uint64_t incarnation = find_served_incarnation(proposal.reachable);
  const bool are_all_outdated = lacks_known_election(proposal);
  MemberStates intact;
  std::vector<std::string> lost_names;
  for (const auto& [name, state] : proposal.stopped) {
    if (are_all_outdated || state.has_export_failed || state.position.incarnation < incarnation) {
      lost_names.push_back(name);
    } else {
      intact.emplace(name, state);
    }
  }
  if (has_majority(proposal.member_set.members, intact) ||
      has_majority(proposal.member_set.previous_members, intact) ||
      std::ranges::any_of(intact | std::views::values, &MemberState::is_sole_voter))
    return {};
  return lost_names;
}

std::string find_lost_majority(const RestoreProposal& proposal) {
  const std::vector<std::string> lost_names = list_lost_majority(proposal);
  if (lost_names.empty() || find_applicable_lease(proposal)) return {};
  return fmt::format(
      "no quorum; the etcd data of {} is empty, outdated or unreadable, so runs and commits may be "
      "lost. Start them with their current disks, or accept the loss with `orbitwarp cluster "
      "recover {}`",
      fmt::join(lost_names, ", "), proposal.source_name);
}

}  // namespace

std::optional<RestoreLeaseContent> find_applicable_lease(const RestoreProposal& proposal) {
  const std::vector<std::string> lost_names = list_lost_majority(proposal);
  if (lost_names.size() < 2 || !proposal.unreachable_names.empty() ||
      std::ranges::any_of(proposal.stopped | std::views::values, &MemberState::has_export_failed))
    return std::nullopt;
  // Any one of them may have formed a quorum with the intact member.
  std::int64_t time_without_quorum_ms = INT64_MAX;
  for (const std::string& name : lost_names) {
    time_without_quorum_ms =
        std::min(time_without_quorum_ms, proposal.stopped.at(name).time_without_etcd_ms);
  }
  const std::int64_t max_age_ms = time_without_quorum_ms + kRestoreLeaseDuration.count();
  std::vector<RestoreLeaseContent> contents;
  for (const auto& [name, state] : proposal.reachable) {
    if (proposal.stopped.contains(name)) continue;
    if (!state.restore_lease || state.restore_lease->age_ms > max_age_ms) return std::nullopt;
    contents.push_back(state.restore_lease->content);
  }
  if (contents.empty() || contents.size() != contents.front().holder_count ||
      std::ranges::count(contents, contents.front()) != std::ssize(contents))
    return std::nullopt;
  return contents.front();
}

std::string find_restore_obstacle(const RestoreProposal& proposal) {
  std::vector<std::string> failed_names;
  for (const auto& [name, state] : proposal.stopped) {
    if (state.has_export_failed) failed_names.push_back(name);
  }
  // An empty store never replaces data that may become readable again.
  if (proposal.stopped.at(proposal.source_name).position.incarnation == 0 &&
      !failed_names.empty()) {
    return fmt::format("no quorum; {} cannot export etcd's data. {}", fmt::join(failed_names, ", "),
                       kFailedExportAdvice);
  }
  if (proposal.is_forced) return {};
  return proposal.stopped.size() == 1 ? find_missing_confirmation(proposal)
                                      : find_lost_majority(proposal);
}

}  // namespace orbitwarp
