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
  BackupPlanner(const EpochGeometry& geometry, NodeKind kind, const SiteAssignment& assignment,
                std::span<const NodePair> previous_links)
      : geometry_(geometry), kind_(kind), assignment_(assignment), previous_links_(previous_links) {
    for (const Downtime& failure : scenario_.failures) {
      if (scenario_.is_failure_planned(failure, geometry.get_start_ns()) ||
          get_start_ns(failure.get_detected_ns()) >=
              std::min(failure.stop_ns, geometry.get_end_ns())) {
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
    std::vector<std::uint32_t> site_counts(scenario_.get_satellite_count());
    for (NodeId site = sites_.first_site; site < sites_.end_site; ++site) {
      const std::span satellites = assignment_.get_satellites(site);
      for (const NodeId satellite : satellites) {
        ++site_counts[satellite];
        if (kind_ == NodeKind::kTerminal && satellite != satellites.front()) continue;
        if (const std::optional backup = request_backup(site, satellite))
          backups.push_back(*backup);
      }
    }

    const std::uint32_t limit =
        kind_ == NodeKind::kTerminal
            ? scenario_.handover.max_terminals_per_satellite.value_or(UINT32_MAX)
            : UINT32_MAX;
    std::vector<std::vector<NodeId>> candidates(backups.size());
    geometry_.get_threads().run_tasks(backups.size(), backups.size() * site_counts.size() * 2,
                                      [&](std::size_t index) {
                                        if (backups[index].needs_link)
                                          candidates[index] = list_candidates(backups[index]);
                                      });
    // A backup takes no satellite from one whose link fails earlier.
    std::vector<std::size_t> order(backups.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(
        order, {}, [&](std::size_t index) { return get_start_ns(backups[index].detected_ns); });
    for (const std::size_t index : order) {
      const auto site_backups =
          std::ranges::equal_range(backups, backups[index].site, {}, &Backup::site);
      const auto satellite = std::ranges::find_if(candidates[index], [&](NodeId candidate) {
        return site_counts[candidate] < limit &&
               std::ranges::count(site_backups, candidate, &Backup::satellite) == 0;
      });
      if (satellite != candidates[index].end())
        ++site_counts[backups[index].satellite = *satellite];
    }
    std::erase_if(backups, [](const Backup& backup) { return backup.satellite == kNoNode; });
    return backups;
  }

 private:
  /// When a site moves to its backup.
  TimeNs get_start_ns(TimeNs detected_ns) const {
    return std::max(detected_ns, geometry_.get_start_ns());
  }

  /// Visits the failures of the satellite and of its link to `site`.
  void for_each_failure(NodeId satellite, NodeId site, auto visit) const {
    for (const NodePair key : {NodePair{satellite, kNoNode}, NodePair{satellite, site}}) {
      for (auto [entry, end] = failures_.equal_range(key); entry != end; ++entry)
        visit(*entry->second);
    }
  }

  bool is_known_down(NodeId satellite, NodeId site, TimeNs time_ns) const {
    bool is_down = false;
    for_each_failure(satellite, site,
                     [&](const Downtime& failure) { is_down |= failure.is_detected(time_ns); });
    return is_down;
  }

  /// Empty unless the link of `site` to `satellite` fails, and the site can use a backup. The
  /// satellite of a new link is not set yet.
  std::optional<Backup> request_backup(NodeId site, NodeId satellite) const {
    TimeNs detected_ns = kInfiniteTime;
    for_each_failure(satellite, site, [&](const Downtime& failure) {
      detected_ns = std::min(detected_ns, failure.get_detected_ns());
    });
    if (detected_ns == kInfiniteTime || scenario_.find_traces(site) != nullptr) return std::nullopt;
    const TimeNs start_ns = get_start_ns(detected_ns);
    if (const std::span satellites = assignment_.get_satellites(site);
        kind_ == NodeKind::kTerminal && satellites.size() > 1) {
      if (is_known_down(satellites[1], site, start_ns)) return std::nullopt;
      return Backup{site, satellites[1], satellite, detected_ns};
    }
    const TimeNs setup_ns =
        std::ranges::max(draw_backup_setup_lengths(scenario_, site, geometry_.get_epoch()));
    if (start_ns + setup_ns >= geometry_.get_end_ns()) return std::nullopt;
    return Backup{site, kNoNode, satellite, detected_ns, /*needs_link=*/true};
  }

  /// In descending order of their elevation at the midpoint of the epoch.
  std::vector<NodeId> list_candidates(const Backup& backup) const {
    const SiteTrack& track = geometry_.get_ephemeris().get_site_track(backup.site);
    const SitePose start_pose = track.get_pose(geometry_.get_start_ns());
    const SitePose pose =
        track.get_pose(geometry_.get_start_ns() + geometry_.get_sample_offset_ns(kMidpointSample));
    const std::span positions = geometry_.get_start_positions();
    const double horizon_km = dot(start_pose.position, start_pose.zenith);
    std::vector<std::pair<double, NodeId>> ranking;
    for (NodeId satellite = 0; satellite < positions.size(); ++satellite) {
      if (dot(positions[satellite], start_pose.zenith) < horizon_km ||
          conditions_.compute_margin_km(start_pose, positions[satellite]) < 0 ||
          !is_candidate(geometry_, conditions_, backup.site, track, satellite) ||
          is_known_down(satellite, backup.site, get_start_ns(backup.detected_ns)) ||
          std::ranges::count(assignment_.get_satellites(backup.site), satellite) > 0 ||
          std::ranges::binary_search(previous_links_, NodePair{satellite, backup.site})) {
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
  NodeKind kind_;
  const SiteAssignment& assignment_;
  std::span<const NodePair> previous_links_;
  SiteRange sites_{scenario_.get_site_range(kind_).first, scenario_.get_site_range(kind_).second};
  GroundConditions conditions_{geometry_, scenario_.get_site_table(sites_.first_site), sites_};
  /// Those that become known within the epoch: by link, or by satellite and kNoNode.
  std::multimap<NodePair, const Downtime*> failures_;
};

}  // namespace

std::vector<Backup> plan_backups(const EpochGeometry& geometry, NodeKind kind,
                                 const SiteAssignment& assignment,
                                 std::span<const NodePair> previous_links) {
  if (!geometry.get_scenario().handover.reacquire || assignment.is_empty()) return {};
  return BackupPlanner(geometry, kind, assignment, previous_links).plan_backups();
}

}  // namespace orbitwarp
