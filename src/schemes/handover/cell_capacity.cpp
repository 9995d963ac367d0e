#include <algorithm>
#include <iterator>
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

class CellCapacity : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "cell_capacity",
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
    for (const std::span<const NodeId> cell : list_cells(context)) {
      const std::size_t group_count =
          std::min<std::size_t>(beams_.per_cell, (cell.size() - 1) / max_group_size + 1);
      for (std::size_t group = 0; group < group_count; ++group) {
        assign_group(context, cell.front(),
                     {cell.begin() + group * cell.size() / group_count,
                      cell.begin() + (group + 1) * cell.size() / group_count});
      }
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

  /// `cell` is the first site of the group's cell.
  void assign_group(const HandoverContext& context, NodeId cell, std::span<const NodeId> group) {
    const std::vector<NodeId> candidates = find_common_candidates(context, group);
    if (candidates.empty()) return;
    const std::span<const NodeId> previous =
        context.get_site_candidates(group.front()).get_previous_satellites();
    const auto get_score = [&](NodeId satellite) {
      const SatelliteLoad& load = loads_[satellite];
      const std::size_t site_count = load.site_count + group.size();
      const bool has_free_beam = load.group_count < beams_.per_satellite;
      return std::tuple(site_count <= context.get_max_sites_per_satellite(), load.last_cell != cell,
                        has_free_beam,
                        has_free_beam && !previous.empty() && previous.front() == satellite,
                        1.0 * context.get_downlink_bps(group.front(), satellite) / site_count);
    };
    const NodeId satellite = std::ranges::max(candidates, {}, get_score);
    SatelliteLoad& load = loads_[satellite];
    load.group_count += std::exchange(load.last_cell, cell) == cell ? 0 : 1;
    load.site_count += group.size();
    for (const NodeId site : group) satellites_[site - context.get_first_site()] = satellite;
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
