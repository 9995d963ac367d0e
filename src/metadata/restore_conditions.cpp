#include "metadata/restore_conditions.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace orbitwarp {
namespace {

/// If this many nodes besides the members have run without interruption since a leader called
/// them, their commit markers replace the lost writes.
constexpr std::ptrdiff_t kMinSurvivingNodeCount = 3;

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

/// A member with an old or empty disk cannot know that it is still the only one.
std::string find_missing_confirmation(const RestoreProposal& proposal) {
  const bool is_confirmed = std::ranges::any_of(proposal.reachable, [&](const auto& node) {
    return node.first != proposal.source_name && node.second.has_joined_cluster;
  });
  if (is_confirmed || proposal.unreachable_names.empty()) return {};
  return fmt::format(
      "no quorum; waiting for {} to confirm the members. Start them, or if they are lost for good, "
      "run `orbitwarp cluster recover {}`",
      fmt::join(proposal.unreachable_names, ", "), proposal.source_name);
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
  const auto surviving_count = std::ranges::count_if(proposal.reachable, [&](const auto& node) {
    return !proposal.stopped.contains(node.first) && node.second.has_followed_leader;
  });
  if (!has_failed_export && surviving_count >= kMinSurvivingNodeCount) return {};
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
  // With one member there are two nodes, each of which has every commit marker.
  return proposal.stopped.size() == 1 ? find_missing_confirmation(proposal)
                                      : find_lost_majority(proposal, !failed_names.empty());
}

}  // namespace orbitwarp
