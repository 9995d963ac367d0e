#include <algorithm>
#include <iterator>
#include <map>
#include <tuple>

#include "orbitwarp/handover.h"

namespace orbitwarp {
namespace {

/// The sites of each cell, the largest cell first. Without beams, each site is a cell.
std::vector<std::vector<NodeId>> list_cells(const HandoverContext& context) {
  std::vector<std::pair<CellId, NodeId>> sites;
  for (NodeId site = context.get_first_site(); sites.size() < context.get_site_count(); ++site)
    sites.emplace_back(context.get_cell(site), site);
  std::ranges::sort(sites);
  std::vector<std::vector<NodeId>> cells;
  CellId previous_cell = kNoCell;
  for (const auto& [cell, site] : sites) {
    if (std::exchange(previous_cell, cell) != cell || cell == kNoCell) cells.emplace_back();
    cells.back().push_back(site);
  }
  std::ranges::stable_sort(cells, std::greater(), [](const auto& cell) { return cell.size(); });
  return cells;
}

/// The candidates that the sites of `group` share. Ignores a site that would leave none.
std::vector<NodeId> find_common_candidates(const HandoverContext& context,
                                           std::span<const NodeId> group) {
  std::vector<NodeId> common;
  std::vector<NodeId> intersection;
  for (const NodeId site : group) {
    const std::span<const NodeId> candidates = context.get_site_candidates(site).get_candidates();
    intersection.clear();
    std::ranges::set_intersection(common, candidates, std::back_inserter(intersection));
    if (!intersection.empty()) common.swap(intersection);
    if (common.empty()) common.assign(candidates.begin(), candidates.end());
  }
  return common;
}

/// The sites of one cell that share a satellite.
struct Group {
  std::vector<NodeId> sites;
  /// The first site of the cell.
  NodeId cell = kNoNode;
  /// The previous satellite until it is kept or replaced, or kNoNode.
  NodeId satellite = kNoNode;
};

/// The previous primary satellite of `site` if that is a candidate, or else kNoNode.
NodeId find_current_satellite(const HandoverContext& context, NodeId site) {
  const SiteCandidates candidates = context.get_site_candidates(site);
  const std::span<const NodeId> previous = candidates.get_previous_satellites();
  return !previous.empty() && candidates.is_candidate(previous[0]) ? previous[0] : kNoNode;
}

/// The current satellites of the sites of `cell`, the most used first. A site that has just entered
/// the cell counts only if all have.
std::vector<NodeId> rank_current_satellites(const HandoverContext& context,
                                            std::span<const NodeId> cell) {
  const auto has_entered = [&, id = context.get_cell(cell.front())](NodeId site) {
    return context.get_previous_cell(site) != id;
  };
  const bool have_all_entered = std::ranges::all_of(cell, has_entered);
  std::map<NodeId, std::size_t> site_counts;
  for (const NodeId site : cell) {
    if (have_all_entered || !has_entered(site))
      ++site_counts[find_current_satellite(context, site)];
  }
  site_counts.erase(kNoNode);
  std::vector<NodeId> satellites;
  satellites.reserve(site_counts.size());
  for (const auto& entry : site_counts) satellites.push_back(entry.first);
  std::ranges::stable_sort(satellites, std::greater(),
                           [&](NodeId satellite) { return site_counts[satellite]; });
  return satellites;
}

/// Divides `cell` among `groups`, whose sizes then differ by at most 1. Sites that have the same
/// current satellite stay together if that is possible.
void split_cell(const HandoverContext& context, std::span<const NodeId> cell,
                std::span<Group> groups) {
  const std::vector<NodeId> satellites = rank_current_satellites(context, cell);
  for (std::size_t index = 0; index < groups.size(); ++index) {
    groups[index].cell = cell.front();
    if (index < satellites.size()) groups[index].satellite = satellites[index];
  }
  const auto is_full = [&](std::size_t index) {
    return groups[index].sites.size() ==
           cell.size() / groups.size() + (index < cell.size() % groups.size() ? 1 : 0);
  };
  std::vector<NodeId> remaining_sites;
  for (const NodeId site : cell) {
    const std::size_t index =
        std::ranges::find(satellites, find_current_satellite(context, site)) - satellites.begin();
    const bool can_stay = index < std::min(satellites.size(), groups.size()) && !is_full(index);
    (can_stay ? groups[index].sites : remaining_sites).push_back(site);
  }
  std::size_t index = 0;
  for (const NodeId site : remaining_sites) {
    while (is_full(index)) ++index;
    groups[index].sites.push_back(site);
  }
}

class CellCapacity : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "cell_capacity",
            .version = 2,
            .help = "Assigns whole cells, the largest first, to satellites with a free beam.",
            .options = {{"terminals_per_beam", 8,
                         "A cell with more terminals is split among up to beams.per_cell "
                         "satellites.",
                         1}}};
  }

  explicit CellCapacity(const SchemeOptions& options)
      : terminals_per_beam_(options.get_integer("terminals_per_beam")) {}

  void begin_epoch(const HandoverContext& context) override {
    beams_ = context.get_beams().value_or(BeamSettings{.per_satellite = UINT32_MAX});
    loads_.assign(context.get_satellite_count(), {});
    satellites_.assign(context.get_site_count(), kNoNode);
    const std::size_t max_group_size =
        std::min<std::size_t>(terminals_per_beam_, context.get_max_sites_per_satellite());
    std::vector<Group> groups;
    for (const std::span<const NodeId> cell : list_cells(context)) {
      const std::size_t group_count =
          std::min<std::size_t>(beams_.per_cell, (cell.size() - 1) / max_group_size + 1);
      groups.resize(groups.size() + group_count);
      split_cell(context, cell, std::span(groups).last(group_count));
    }
    // No group that needs a new satellite can take the beam of one that keeps its own.
    for (Group& group : groups) {
      if (can_keep_satellite(context, group)) {
        assign_group(context, group, group.satellite);
      } else {
        group.satellite = kNoNode;
      }
    }
    for (auto first = groups.begin(); first != groups.end();) {
      const auto end = std::find_if(first, groups.end(),
                                    [&](const Group& group) { return group.cell != first->cell; });
      assign_new_satellites(context, {std::exchange(first, end), end});
    }
  }

  void choose_satellites(const HandoverContext& context, SiteSelection& selection) const override {
    const NodeId satellite = satellites_[selection.get_site() - context.get_first_site()];
    if (selection.is_candidate(satellite)) selection.select_satellite(satellite);
    // A terminal's second link would take a share of a beam.
    const std::size_t max_count =
        context.get_beams() ? 1 - selection.get_selected_satellites().size() : SIZE_MAX;
    selection.select_best_satellites(
        [&](NodeId candidate) { return selection.get_elevation_sine(candidate); }, max_count);
  }

 private:
  struct SatelliteLoad {
    std::uint32_t group_count = 0;
    std::uint32_t site_count = 0;
    /// The first site of the last cell that it was assigned.
    NodeId last_cell = kNoNode;
  };

  bool has_free_beam(NodeId satellite) const {
    return loads_[satellite].group_count < beams_.per_satellite;
  }

  bool is_within_limit(const HandoverContext& context, const Group& group, NodeId satellite) const {
    return loads_[satellite].site_count + group.sites.size() <=
           context.get_max_sites_per_satellite();
  }

  bool can_keep_satellite(const HandoverContext& context, const Group& group) const {
    return group.satellite != kNoNode && has_free_beam(group.satellite) &&
           is_within_limit(context, group, group.satellite) &&
           std::ranges::binary_search(find_common_candidates(context, group.sites),
                                      group.satellite);
  }

  /// Assigns those of one cell's `groups` that have not kept a satellite.
  void assign_new_satellites(const HandoverContext& context, std::span<const Group> groups) {
    for (const Group& group : groups) {
      if (group.satellite != kNoNode) loads_[group.satellite].last_cell = group.cell;
    }
    for (const Group& group : groups) {
      if (group.satellite != kNoNode) continue;
      const std::vector<NodeId> candidates = find_common_candidates(context, group.sites);
      if (candidates.empty()) continue;
      const auto get_score = [&](NodeId satellite) {
        const SatelliteLoad& load = loads_[satellite];
        return std::tuple(is_within_limit(context, group, satellite), load.last_cell != group.cell,
                          has_free_beam(satellite),
                          1.0 * context.get_downlink_bps(group.sites.front(), satellite) /
                              (load.site_count + group.sites.size()));
      };
      assign_group(context, group, std::ranges::max(candidates, {}, get_score));
    }
  }

  void assign_group(const HandoverContext& context, const Group& group, NodeId satellite) {
    SatelliteLoad& load = loads_[satellite];
    load.group_count += std::exchange(load.last_cell, group.cell) == group.cell ? 0 : 1;
    load.site_count += group.sites.size();
    for (const NodeId site : group.sites) satellites_[site - context.get_first_site()] = satellite;
  }

  std::size_t terminals_per_beam_;
  // The other members hold for one epoch.
  BeamSettings beams_;
  std::vector<SatelliteLoad> loads_;
  /// By site index: the satellite of its group, or kNoNode.
  std::vector<NodeId> satellites_;
};

ORBITWARP_REGISTER_SCHEME(CellCapacity);

}  // namespace
}  // namespace orbitwarp
