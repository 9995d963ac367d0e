// The geometry of the cells is independent, and runs in parallel. Only the two passes that depend
// on the loads of the satellites are sequential. journal/million-terminals.md has the measurements.
#include <algorithm>
#include <bit>
#include <numeric>

#include "cell_groups.h"

namespace orbitwarp {
namespace {

class CellCapacity : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "cell_capacity",
            .version = 2,
            .help = "Assigns whole cells, the largest first, to satellites with a free beam.",
            .options = {{"terminals_per_beam", 8,
                         "A cell with more terminals is split among up to beams.per_cell "
                         "satellites.",
                         1}},
            .serves_every_site = true};
  }

  explicit CellCapacity(const SchemeOptions& options)
      : terminals_per_beam_(options.get_integer("terminals_per_beam")) {}

  void begin_epoch(const HandoverContext& context) override {
    const BeamSettings beams =
        context.get_beams().value_or(BeamSettings{.per_satellite = UINT32_MAX});
    first_site_ = context.get_first_site();
    has_beams_ = context.get_beams().has_value();
    max_group_count_ = beams.per_satellite;
    max_site_count_ = context.get_max_sites_per_satellite();
    loads_.assign(context.get_satellite_count(), {});
    load_keys_.resize(loads_.size());
    std::iota(load_keys_.begin(), load_keys_.end(), 0);
    satellites_.assign(context.get_site_count(), kNoNode);
    const std::span<CellGroup> groups = cells_.split_cells(
        context, std::min<std::size_t>(terminals_per_beam_, max_site_count_), beams.per_cell);
    // No group that needs a new satellite can take the beam of one that keeps its own.
    for (CellGroup& group : groups) {
      prefetch_upcoming_group({&group, groups.data() + groups.size()});
      if (group.satellite != kNoNode && has_free_beam(group.satellite) &&
          is_within_limit(group, group.satellite)) {
        assign_group(group, group.satellite);
      } else {
        group.satellite = kNoNode;
      }
    }
    cells_.list_options(context);
    for (auto first = groups.begin(); first != groups.end();) {
      prefetch_upcoming_group({first, groups.end()});
      const auto end = std::find_if(
          first, groups.end(), [&](const CellGroup& group) { return group.cell != first->cell; });
      assign_new_satellites({std::exchange(first, end), end});
    }
  }

  bool supports_speculative_choices() const override { return true; }

  void choose_satellites(const HandoverContext& /*context*/,
                         SiteSelection& selection) const override {
    const NodeId satellite = satellites_[selection.get_site() - first_site_];
    if (selection.is_candidate(satellite)) selection.select_satellite(satellite);
    // A terminal's second link would take a share of a beam.
    const std::size_t max_count =
        has_beams_ ? 1 - selection.get_selected_satellites().size() : SIZE_MAX;
    selection.select_best_satellites(
        [&](NodeId candidate) { return selection.get_elevation_sine(candidate); }, max_count);
  }

  void prefetch_site(NodeId site) const override {
    __builtin_prefetch(&satellites_[site - first_site_]);
  }

 private:
  struct SatelliteLoad {
    std::uint32_t group_count = 0;
    std::uint32_t site_count = 0;
    /// CellGroup::cell of the last group that it was assigned.
    std::uint32_t last_cell = UINT32_MAX;
  };

  /// Unless it is inlined, GCC takes it to have no effect.
  [[gnu::always_inline]] static void prefetch_upcoming_group(
      std::span<const CellGroup> remaining_groups) {
    constexpr std::size_t kPrefetchDistance = 24;
    constexpr std::size_t kSatellitesPerCacheLine = 64 / sizeof(NodeId);
    const CellGroup& group =
        remaining_groups[std::min(kPrefetchDistance, remaining_groups.size() - 1)];
    __builtin_prefetch(group.sites.data());
    for (std::size_t index = 0; index < group.options.size(); index += kSatellitesPerCacheLine)
      __builtin_prefetch(&group.options[index]);
  }

  bool has_free_beam(NodeId satellite) const {
    return loads_[satellite].group_count < max_group_count_;
  }

  bool is_within_limit(const CellGroup& group, NodeId satellite) const {
    return loads_[satellite].site_count + group.sites.size() <= max_site_count_;
  }

  /// Orders like the tuple (within the limit, new to the cell, has a free beam, rate per site).
  std::uint64_t compute_score(const CellGroup& group, NodeId satellite, double rate_bps) const {
    // This exact scaling clears the top three bits of the quotient, whose bits order like it does.
    constexpr double kScale = 0x1p-700;
    const SatelliteLoad& load = loads_[satellite];
    const double share =
        kScale * rate_bps / std::int64_t{load.site_count + std::ssize(group.sites)};
    return std::uint64_t{is_within_limit(group, satellite)} << 63 |
           std::uint64_t{load.last_cell != group.cell} << 62 |
           std::uint64_t{has_free_beam(satellite)} << 61 | std::bit_cast<std::uint64_t>(share);
  }

  /// Assigns those of one cell's `groups` that have not kept a satellite.
  void assign_new_satellites(std::span<const CellGroup> groups) {
    for (const CellGroup& group : groups) {
      if (group.satellite != kNoNode) loads_[group.satellite].last_cell = group.cell;
    }
    for (const CellGroup& group : groups) {
      if (!group.options.empty()) assign_group(group, find_best_option(group));
    }
  }

  NodeId find_best_option(const CellGroup& group) const {
    // With equal rates, the last two criteria do not depend on the group, and usually decide.
    if (group.rates_bps == nullptr) {
      std::uint64_t least_key = UINT64_MAX;
      for (const NodeId satellite : group.options)
        least_key = std::min(least_key, load_keys_[satellite]);
      const auto satellite = static_cast<NodeId>(least_key);
      if (is_within_limit(group, satellite) && loads_[satellite].last_cell != group.cell)
        return satellite;
    }
    NodeId best_satellite = kNoNode;
    std::uint64_t best_score = 0;
    for (std::size_t index = 0; index < group.options.size(); ++index) {
      const NodeId satellite = group.options[index];
      const double rate_bps = group.rates_bps == nullptr ? 1 : group.rates_bps[index];
      const std::uint64_t score = compute_score(group, satellite, rate_bps);
      best_satellite = score > best_score ? satellite : best_satellite;
      best_score = std::max(best_score, score);
    }
    return best_satellite;
  }

  void assign_group(const CellGroup& group, NodeId satellite) {
    SatelliteLoad& load = loads_[satellite];
    load.group_count += std::exchange(load.last_cell, group.cell) == group.cell ? 0 : 1;
    load.site_count += group.sites.size();
    load_keys_[satellite] = std::uint64_t{!has_free_beam(satellite)} << 63 |
                            std::uint64_t{load.site_count} << 32 | satellite;
    for (const NodeId site : group.sites) satellites_[site - first_site_] = satellite;
  }

  std::size_t terminals_per_beam_;
  // No choice depends on the values that the other members had in an earlier epoch.
  NodeId first_site_ = 0;
  bool has_beams_ = false;
  std::uint32_t max_group_count_ = 0;
  std::size_t max_site_count_ = 0;
  CellGroups cells_;
  std::vector<SatelliteLoad> loads_;
  /// By satellite: orders like the tuple (has no free beam, site count, id).
  std::vector<std::uint64_t> load_keys_;
  /// By site index: the satellite of its group, or kNoNode.
  std::vector<NodeId> satellites_;
};

ORBITWARP_REGISTER_SCHEME(CellCapacity);

}  // namespace
}  // namespace orbitwarp
