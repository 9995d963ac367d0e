#include "metadata/restore_conditions.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace orbitwarp {
namespace {

constexpr std::size_t kMinSurvivingNodeCount = 3;
/// A leader that is cut off from the nodes that are no members can commit without their markers.
constexpr std::int64_t kMaxUnobservedTimeMs = 10'000;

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

/// True if every node is up, and those that are no members received the leader's commit markers
/// until one of `lost_names` restarted. A write that only those hold precedes that restart.
bool do_markers_replace_lost_writes(const RestoreProposal& proposal,
                                    const std::vector<std::string>& lost_names) {
  std::int64_t uptime_ms = 0;
  for (const std::string& name : lost_names)
    uptime_ms = std::max(uptime_ms, proposal.stopped.at(name).uptime_ms);
  std::size_t surviving_count = 0;
  for (const auto& [name, state] : proposal.reachable) {
    if (proposal.stopped.contains(name)) continue;
    if (state.leader_silence_ms > uptime_ms + kMaxUnobservedTimeMs) return false;
    ++surviving_count;
  }
  return proposal.unreachable_names.empty() && surviving_count >= kMinSurvivingNodeCount;
}

/// Each acknowledged write is on a majority, so only a majority of intact members has them all.
std::string find_lost_majority(const RestoreProposal& proposal, bool has_failed_export) {
  const std::uint64_t incarnation = find_served_incarnation(proposal.reachable);
  MemberStates intact;
  std::vector<std::string> lost_names;
  for (const auto& [name, state] : proposal.stopped) {
    if (state.has_export_failed || state.position.incarnation < incarnation) {
      lost_names.push_back(name);
    } else {
      intact.emplace(name, state);
    }
  }
  if (has_majority(proposal.member_set.members, intact) ||
      has_majority(proposal.member_set.previous_members, intact) ||
      std::ranges::any_of(intact | std::views::values, &MemberState::is_sole_voter))
    return {};
  if (!has_failed_export && do_markers_replace_lost_writes(proposal, lost_names)) return {};
  return fmt::format(
      "no quorum; the etcd data of {} is empty, outdated or unreadable, so runs and commits may be "
      "lost. Start them with their current disks, or accept the loss with `orbitwarp cluster "
      "recover {}`",
      fmt::join(lost_names, ", "), proposal.source_name);
}

}  // namespace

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
                                      : find_lost_majority(proposal, !failed_names.empty());
}

}  // namespace orbitwarp
