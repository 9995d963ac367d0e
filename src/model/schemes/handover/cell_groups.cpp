#include "cell_groups.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <numeric>

namespace orbitwarp {
namespace {

constexpr std::size_t kSitesPerTask = 4096;

/// A stable radix sort. If terminals move, it runs in every epoch.
void sort_by_high_word(std::vector<std::uint64_t>& keys) {
  constexpr int kDigitBits = 11;
  constexpr std::size_t kDigitCount = 1 << kDigitBits;
  std::vector<std::uint64_t> sorted(keys.size());
  for (int shift = 32; shift < 64; shift += kDigitBits) {
    std::array<std::uint32_t, kDigitCount> offsets{};
    for (const std::uint64_t key : keys) ++offsets[(key >> shift) % kDigitCount];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    for (const std::uint64_t key : keys) sorted[offsets[(key >> shift) % kDigitCount]++] = key;
    keys.swap(sorted);
  }
}

/// Calls `visit_group(group, common)` for each of `groups`, with the candidates that its sites
/// share. Ignores a site that would leave none, and a group whose sites are all unavailable.
template <typename Visitor>
void visit_common_candidates(const HandoverContext& context, std::span<CellGroup* const> groups,
                             const Visitor& visit_group) {
  std::vector<NodeId> sites;
  // By element of `sites`.
  std::vector<CellGroup*> site_groups;
  for (CellGroup* group : groups) {
    for (const NodeId site : group->sites) {
      if (!context.is_available(site)) continue;
      sites.push_back(site);
      site_groups.push_back(group);
    }
  }
  if (sites.empty()) return;
  std::vector<NodeId> common;
  std::vector<NodeId> intersection;
  context.visit_candidates(sites, [&](std::size_t index, std::span<const NodeId> candidates) {
    if (common.empty()) {
      common.assign(candidates.begin(), candidates.end());
    } else if (!std::ranges::equal(common, candidates)) {
      intersection.resize(common.size());
      intersection.erase(
          std::ranges::set_intersection(common, candidates, intersection.begin()).out,
          intersection.end());
      if (!intersection.empty()) common.swap(intersection);
    }
    if (index + 1 < sites.size() && site_groups[index + 1] == site_groups[index]) return;
    visit_group(*site_groups[index], common);
    common.clear();
  });
}

}  // namespace

/// Splits one cell after another, on one thread.
class CellGroups::CellSplitter {
 public:
  CellSplitter(const HandoverContext& context, CellGroups& owner)
      : context_(context), owner_(owner), first_site_(context.get_first_site()) {}

  void split_cells(std::span<const Cell> cells) {
    constexpr std::size_t kPrefetchDistance = 32;
    const std::span<const NodeId> sites = owner_.sorted_sites_;
    std::size_t next_site = cells.front().first_site;
    for (const Cell& cell : cells) {
      const std::size_t end =
          std::min(sites.size(), cell.first_site + cell.site_count + kPrefetchDistance);
      for (; next_site < end; ++next_site) __builtin_prefetch(&get_state(sites[next_site]));
      split_cell(cell);
    }
    visit_common_candidates(context_, divided_groups_, [](CellGroup& group, const auto& common) {
      if (!std::ranges::binary_search(common, group.satellite)) group.satellite = kNoNode;
    });
  }

 private:
  struct SatelliteUse {
    NodeId satellite = 0;
    std::uint32_t site_count = 0;
  };

  /// Divides `cell` among its groups, whose sizes then differ by at most 1. Sites that have the
  /// same current satellite stay together if that is possible.
  void split_cell(const Cell& cell) {
    const auto sites = std::span(owner_.sorted_sites_).subspan(cell.first_site, cell.site_count);
    const std::span<CellGroup> groups = owner_.get_groups(cell);
    rank_current_satellites(sites);
    for (std::size_t index = 0; index < groups.size(); ++index) {
      groups[index].satellite = index < ranking_.size() ? ranking_[index].satellite : kNoNode;
      groups[index].options = {};
    }
    // Even within one group, the order matters: to the common candidates and to the rates.
    if (ranking_.empty()) {
      std::ranges::copy(sites, &owner_.grouped_sites_[cell.first_site]);
    } else if (sites.size() > 1) {
      distribute_sites(sites, groups);
    }
    for (CellGroup& group : groups) {
      const auto is_on_satellite = [&](NodeId site) {
        const SiteState& state = get_state(site);
        return state.current_satellite == group.satellite || !state.is_available;
      };
      if (group.satellite != kNoNode && !std::ranges::all_of(group.sites, is_on_satellite))
        divided_groups_.push_back(&group);
    }
  }

  const SiteState& get_state(NodeId site) const { return owner_.site_states_[site - first_site_]; }

  /// Sets ranking_ to the current satellites of `sites`, the most used first. A site that has just
  /// entered the cell counts only if all have.
  void rank_current_satellites(std::span<const NodeId> sites) {
    const bool have_all_entered =
        std::ranges::all_of(sites, [&](NodeId site) { return get_state(site).has_entered_cell; });
    ranking_.clear();
    for (const NodeId site : sites) {
      const SiteState& state = get_state(site);
      if (state.current_satellite == kNoNode || state.has_entered_cell != have_all_entered)
        continue;
      const auto use =
          std::ranges::find(ranking_, state.current_satellite, &SatelliteUse::satellite);
      if (use == ranking_.end()) {
        ranking_.push_back({state.current_satellite, 1});
      } else {
        ++use->site_count;
      }
    }
    if (ranking_.size() < 2) return;
    std::ranges::sort(ranking_, [](const SatelliteUse& left, const SatelliteUse& right) {
      return std::pair(right.site_count, left.satellite) <
             std::pair(left.site_count, right.satellite);
    });
  }

  void distribute_sites(std::span<const NodeId> sites, std::span<const CellGroup> groups) {
    sizes_.assign(groups.size(), 0);
    const auto is_full = [&](std::size_t index) {
      return sizes_[index] == groups[index].sites.size();
    };
    const auto add_site = [&](std::size_t index, NodeId site) {
      std::vector<NodeId>& grouped_sites = owner_.grouped_sites_;
      grouped_sites[groups[index].sites.data() - grouped_sites.data() + sizes_[index]++] = site;
    };
    remaining_sites_.clear();
    for (const NodeId site : sites) {
      const NodeId satellite = get_state(site).current_satellite;
      const std::size_t index =
          std::ranges::find(groups, satellite, &CellGroup::satellite) - groups.begin();
      if (satellite != kNoNode && index < groups.size() && !is_full(index)) {
        add_site(index, site);
      } else {
        remaining_sites_.push_back(site);
      }
    }
    std::size_t index = 0;
    for (const NodeId site : remaining_sites_) {
      while (is_full(index)) ++index;
      add_site(index, site);
    }
  }

  const HandoverContext& context_;
  CellGroups& owner_;
  NodeId first_site_;
  std::vector<SatelliteUse> ranking_;
  /// By group: the sites so far.
  std::vector<std::size_t> sizes_;
  std::vector<NodeId> remaining_sites_;
  /// The groups whose satellite is not the current one of all their available sites.
  std::vector<CellGroup*> divided_groups_;
};

std::span<CellGroup> CellGroups::split_cells(const HandoverContext& context,
                                             std::size_t max_group_size,
                                             std::size_t max_groups_per_cell) {
  if (update_sites(context)) sort_cells(context, max_group_size, max_groups_per_cell);
  context.run_in_parallel(chunks_.size(), [&](std::size_t chunk) {
    CellSplitter(context, *this).split_cells(chunks_[chunk].cells);
  });
  return groups_;
}

bool CellGroups::update_sites(const HandoverContext& context) {
  const std::size_t site_count = context.get_site_count();
  const NodeId first_site = context.get_first_site();
  std::atomic<bool> has_changed = site_cells_.empty();
  site_cells_.resize(site_count);
  site_states_.resize(site_count);
  context.run_in_parallel((site_count + kSitesPerTask - 1) / kSitesPerTask, [&](std::size_t task) {
    const std::size_t end = std::min(site_count, (task + 1) * kSitesPerTask);
    for (std::size_t index = task * kSitesPerTask; index < end; ++index) {
      const NodeId site = first_site + index;
      const CellId cell = context.get_cell(site);
      if (std::exchange(site_cells_[index], cell) != cell && !has_changed) has_changed = true;
      SiteState& state = site_states_[index];
      state = {.has_entered_cell = context.get_previous_cell(site) != cell,
               .is_available = context.is_available(site)};
      if (!state.is_available) continue;
      const SiteCandidates candidates = context.get_site_candidates(site);
      const std::span<const NodeId> previous = candidates.get_previous_satellites();
      if (!previous.empty() && candidates.is_candidate(previous[0]))
        state.current_satellite = previous[0];
    }
  });
  return has_changed;
}

void CellGroups::sort_cells(const HandoverContext& context, std::size_t max_group_size,
                            std::size_t max_groups_per_cell) {
  std::vector<std::uint64_t> keys(site_cells_.size());
  for (std::size_t index = 0; index < keys.size(); ++index)
    keys[index] = std::uint64_t{site_cells_[index]} << 32 | (context.get_first_site() + index);
  sort_by_high_word(keys);
  sorted_sites_.assign(keys.begin(), keys.end());
  grouped_sites_ = sorted_sites_;
  cells_.clear();
  CellId previous_cell = kNoCell;
  for (std::uint32_t index = 0; index < keys.size(); ++index) {
    const CellId cell = keys[index] >> 32;
    if (std::exchange(previous_cell, cell) != cell || cell == kNoCell) cells_.push_back({index});
    ++cells_.back().site_count;
  }

  // The largest cell first.
  keys.resize(cells_.size());
  for (std::size_t index = 0; index < keys.size(); ++index)
    keys[index] = std::uint64_t{~cells_[index].site_count} << 32 | index;
  sort_by_high_word(keys);
  groups_.clear();
  for (const std::uint32_t cell_index : keys) {
    Cell& cell = cells_[cell_index];
    cell.first_group = groups_.size();
    cell.group_count = std::min(max_groups_per_cell, (cell.site_count - 1) / max_group_size + 1);
    const NodeId* sites = &grouped_sites_[cell.first_site];
    for (std::size_t index = 0; index < cell.group_count; ++index) {
      const std::size_t size = (cell.site_count + cell.group_count - 1 - index) / cell.group_count;
      groups_.push_back({{sites, size}, cell_index});
      sites += size;
    }
  }

  std::size_t chunk_count = 0;
  for (auto first = cells_.begin(); first != cells_.end(); ++chunk_count) {
    const auto end = std::ranges::lower_bound(
        first, cells_.end(), first->first_site + kSitesPerTask, {}, &Cell::first_site);
    if (chunk_count == chunks_.size()) chunks_.emplace_back();
    chunks_[chunk_count].cells = {std::exchange(first, end), end};
  }
  chunks_.resize(chunk_count);
}

void CellGroups::list_options(const HandoverContext& context) {
  const bool has_rates = context.has_elevation_rates();
  context.run_in_parallel(chunks_.size(), [&](std::size_t chunk_index) {
    Chunk& chunk = chunks_[chunk_index];
    chunk.options.clear();
    chunk.rates_bps.clear();
    std::vector<CellGroup*> groups;
    for (const Cell& cell : chunk.cells) {
      for (CellGroup& group : get_groups(cell)) {
        if (group.satellite == kNoNode) groups.push_back(&group);
      }
    }
    // Each with the end of its options, which may move until all are listed.
    std::vector<std::pair<CellGroup*, std::size_t>> listed_groups;
    visit_common_candidates(
        context, groups, [&](CellGroup& group, std::span<const NodeId> options) {
          chunk.options.insert(chunk.options.end(), options.begin(), options.end());
          listed_groups.emplace_back(&group, chunk.options.size());
          for (const NodeId satellite : options.first(has_rates ? options.size() : 0))
            chunk.rates_bps.push_back(1.0 *
                                      context.get_downlink_bps(group.sites.front(), satellite));
        });
    std::size_t begin = 0;
    for (const auto& [group, end] : listed_groups) {
      group->options = std::span(chunk.options).subspan(begin, end - begin);
      group->rates_bps = has_rates ? chunk.rates_bps.data() + begin : nullptr;
      begin = end;
    }
  });
}

}  // namespace orbitwarp
