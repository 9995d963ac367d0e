#include "model/plan/links/backup_planner.h"

#include <map>
#include <numeric>
#include <ranges>

#include "model/orbit/site_conditions.h"
#include "model/plan/links/candidate_finder.h"

namespace orbitwarp {
namespace {

class BackupPlanner {
 public:
  BackupPlanner(const EpochGeometry& geometry, const SiteAssignment& terminals,
                std::span<const NodePair> previous_links)
      : geometry_(geometry), terminals_(terminals), previous_links_(previous_links) {
    for (const Downtime& failure : scenario_.failures) {
      if (scenario_.is_failure_planned(failure, geometry.get_start_ns()) ||
          get_known_ns(failure) >= std::min(failure.stop_ns, geometry.get_end_ns())) {
        continue;
      }
      for (const NodeId node : failure.nodes) {
        if (node < scenario_.get_satellite_count())
          failures_.emplace(NodePair{node, kNoNode}, &failure);
      }
      for (const auto& [node_a, node_b] : failure.links)
        failures_.emplace(NodePair{node_a, node_b}, &failure);
    }
  }

  std::vector<Backup> plan_backups() const {
    if (failures_.empty()) return {};
    std::vector<Backup> backups;
    std::vector<std::uint32_t> terminal_counts(scenario_.get_satellite_count());
    for (NodeId terminal = sites_.first_site; terminal < sites_.end_site; ++terminal) {
      const std::span satellites = terminals_.get_satellites(terminal);
      for (const NodeId satellite : satellites) ++terminal_counts[satellite];
      if (const std::optional backup = request_backup(terminal, satellites))
        backups.push_back(*backup);
    }

    const std::uint32_t limit = scenario_.handover.max_terminals_per_satellite.value_or(UINT32_MAX);
    std::vector<std::vector<NodeId>> candidates(backups.size());
    geometry_.get_threads().run_tasks(backups.size(), backups.size() * terminal_counts.size() * 2,
                                      [&](std::size_t index) {
                                        if (backups[index].needs_link)
                                          candidates[index] = list_candidates(backups[index]);
                                      });
    // A terminal takes no capacity from one whose link fails earlier.
    std::vector<std::size_t> order(backups.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](std::size_t index) { return backups[index].start_ns; });
    for (const std::size_t index : order) {
      const auto satellite = std::ranges::find_if(
          candidates[index], [&](NodeId candidate) { return terminal_counts[candidate] < limit; });
      if (satellite != candidates[index].end())
        ++terminal_counts[backups[index].satellite = *satellite];
    }
    std::erase_if(backups, [](const Backup& backup) { return backup.satellite == kNoNode; });
    return backups;
  }

 private:
  TimeNs get_known_ns(const Downtime& failure) const {
    return std::max(failure.get_detected_ns(), geometry_.get_start_ns());
  }

  /// Visits the failures of the satellite and of its link to `terminal`.
  void for_each_failure(NodeId satellite, NodeId terminal, auto visit) const {
    for (const NodePair key : {NodePair{satellite, kNoNode}, NodePair{satellite, terminal}}) {
      for (auto [entry, end] = failures_.equal_range(key); entry != end; ++entry)
        visit(*entry->second);
    }
  }

  bool is_known_down(NodeId satellite, NodeId terminal, TimeNs time_ns) const {
    bool is_down = false;
    for_each_failure(satellite, terminal,
                     [&](const Downtime& failure) { is_down |= failure.is_detected(time_ns); });
    return is_down;
  }

  /// Empty unless the terminal can use a backup. The satellite of a new link is not set yet.
  std::optional<Backup> request_backup(NodeId terminal, std::span<const NodeId> satellites) const {
    if (satellites.empty()) return std::nullopt;
    TimeNs start_ns = kInfiniteTime;
    for_each_failure(satellites.front(), terminal, [&](const Downtime& failure) {
      start_ns = std::min(start_ns, get_known_ns(failure));
    });
    if (start_ns == kInfiniteTime || scenario_.find_traces(terminal) != nullptr)
      return std::nullopt;
    if (satellites.size() > 1) {
      if (is_known_down(satellites[1], terminal, start_ns)) return std::nullopt;
      return Backup{terminal, satellites[1], start_ns};
    }
    const TimeNs setup_ns =
        std::ranges::max(draw_backup_setup_lengths(scenario_, terminal, geometry_.get_epoch()));
    if (start_ns + setup_ns >= geometry_.get_end_ns()) return std::nullopt;
    return Backup{terminal, kNoNode, start_ns, /*needs_link=*/true};
  }

  /// In descending order of their elevation at the midpoint of the epoch.
  std::vector<NodeId> list_candidates(const Backup& backup) const {
    const SiteTrack& track = geometry_.get_ephemeris().get_site_track(backup.terminal);
    const SitePose start_pose = track.get_pose(geometry_.get_start_ns());
    const SitePose pose =
        track.get_pose(geometry_.get_start_ns() + geometry_.get_sample_offset_ns(kMidpointSample));
    const std::span positions = geometry_.get_start_positions();
    const double horizon_km = dot(start_pose.position, start_pose.zenith);
    std::vector<std::pair<double, NodeId>> ranking;
    for (NodeId satellite = 0; satellite < positions.size(); ++satellite) {
      if (dot(positions[satellite], start_pose.zenith) < horizon_km ||
          conditions_.compute_margin_km(start_pose, positions[satellite]) < 0 ||
          !is_candidate(geometry_, conditions_, backup.terminal, track, satellite) ||
          is_known_down(satellite, backup.terminal, backup.start_ns) ||
          std::ranges::binary_search(previous_links_, NodePair{satellite, backup.terminal})) {
        continue;
      }
      const Vector3 offset = geometry_.get_samples(satellite)[kMidpointSample] - pose.position;
      ranking.emplace_back(-dot(offset, pose.zenith) / get_length(offset), satellite);
    }
    std::ranges::sort(ranking);
    std::vector<NodeId> satellites;
    std::ranges::copy(std::views::values(ranking), std::back_inserter(satellites));
    return satellites;
  }

  const EpochGeometry& geometry_;
  const Scenario& scenario_ = geometry_.get_scenario();
  const SiteAssignment& terminals_;
  std::span<const NodePair> previous_links_;
  SiteRange sites_{scenario_.get_router_count(), scenario_.get_node_count()};
  GroundConditions conditions_{geometry_, scenario_.terminals, sites_};
  /// Those that become known within the epoch: by link, or by satellite and kNoNode.
  std::multimap<NodePair, const Downtime*> failures_;
};

}  // namespace

std::vector<Backup> plan_backups(const EpochGeometry& geometry, const SiteAssignment& terminals,
                                 std::span<const NodePair> previous_links) {
  const Scenario& scenario = geometry.get_scenario();
  if (!scenario.handover.reacquire || scenario.terminals.sites.empty()) return {};
  return BackupPlanner(geometry, terminals, previous_links).plan_backups();
}

}  // namespace orbitwarp
