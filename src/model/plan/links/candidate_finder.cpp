// Satellites are culled for a region, then for a group, and then tested for each site in single
// precision. Only the pairs that this leaves undecided take the exact test.

#include "model/plan/links/candidate_finder.h"

namespace orbitwarp {

Candidates CandidateSearch::find_candidates(const EpochGeometry& geometry,
                                            const GroundConditions& conditions, NodeId site,
                                            const SiteTrack& track, const SatelliteBlocks& blocks) {
  if (visibilities_.size() < blocks.size()) {
    visibilities_.resize(blocks.size());
    candidates_.resize(blocks.size() * kBlockLaneCount);
    highest_candidates_.resize(candidates_.size());
  }
  classify_satellites(conditions, track.get_pose(geometry.get_start_ns()),
                      track.get_pose(geometry.get_end_ns()), blocks, visibilities_);
  const bool has_failed_link = geometry.has_failed_link(site);
  NodeId* candidates_end = candidates_.data();
  NodeId* highest_end = highest_candidates_.data();
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const auto& satellites = blocks[index].satellites;
    BlockVisibility& lanes = visibilities_[index];
    if (has_failed_link) {
      lanes.undecided |= std::exchange(lanes.visible, 0);
      lanes.highest = lanes.undecided;
    }
    LaneMask visible = lanes.visible;
    visit_lanes(lanes.undecided, [&](std::size_t lane) {
      if (is_candidate(geometry, conditions, site, track, satellites[lane]))
        visible |= LaneMask{1} << lane;
    });
    candidates_end = copy_satellites(blocks[index], visible, candidates_end);
    highest_end = copy_satellites(blocks[index], visible & lanes.highest, highest_end);
  }
  return {{candidates_.data(), candidates_end}, {highest_candidates_.data(), highest_end}};
}

RegionSearch::RegionSearch(const EpochGeometry& geometry, const GroundConditions& conditions,
                           const SatelliteBlocks& satellites, const ClusterRegion& region)
    : geometry_(geometry), conditions_(conditions), region_(region) {
  cull_satellites(conditions, region, satellites, region_blocks_);
}

bool RegionSearch::start_site(const IndexedSite& site) {
  // A scheme that has read so many consecutive lists probably reads all.
  constexpr unsigned kMaxListedSiteCount = 16;
  if (!geometry_.is_available(site.site)) return false;
  listed_site_count_ = std::exchange(is_listed_, false) ? listed_site_count_ + 1 : 0;
  site_ = &site;
  confirmed_satellite_ = kNoNode;
  if (listed_site_count_ < kMaxListedSiteCount && is_candidate(site.site, high_satellite_))
    return true;
  if (list_candidates(site.site).all.empty()) return false;
  high_satellite_ = candidates_.highest.front();
  return true;
}

bool RegionSearch::is_candidate(NodeId site, NodeId satellite) {
  if (is_listed_) return std::ranges::find(candidates_.all, satellite) != candidates_.all.end();
  if (satellite == confirmed_satellite_) return satellite != kNoNode;
  if (!orbitwarp::is_candidate(geometry_, conditions_, site, site_->track, satellite)) return false;
  confirmed_satellite_ = satellite;
  return true;
}

Candidates RegionSearch::list_candidates(NodeId site) {
  if (std::exchange(is_listed_, true)) return candidates_;
  if (std::exchange(culled_group_, group_) != group_)
    cull_satellites(conditions_, *group_, region_blocks_, group_blocks_);
  candidates_ = search_.find_candidates(geometry_, conditions_, site, site_->track, group_blocks_);
  return candidates_;
}

void GroupSatellites::cull_for_groups(const EpochGeometry& geometry,
                                      const GroundConditions& conditions,
                                      const SatelliteBlocks& satellites,
                                      std::span<const SiteClusterIndex> batches) {
  constexpr std::size_t kGroupCostNs = 1000;
  index_groups(batches);
  geometry.get_threads().run_tasks(
      regions_.size(), blocks_.size() * kGroupCostNs, [&](std::size_t region_index) {
        auto [region, group_index] = regions_[region_index];
        SatelliteBlocks region_blocks;
        cull_satellites(conditions, *region, satellites, region_blocks);
        for (const SiteCluster& group : region->groups)
          cull_satellites(conditions, group, region_blocks, blocks_[group_index++]);
      });
}

void GroupSatellites::visit_candidates(const EpochGeometry& geometry,
                                       const GroundConditions& conditions,
                                       std::span<const NodeId> sites,
                                       const CandidateVisitor& visit_site) const {
  constexpr std::size_t kPrefetchDistance = 4;
  const Ephemeris& ephemeris = geometry.get_ephemeris();
  const auto get_upcoming_site = [&](std::size_t index) {
    return sites[std::min(index, sites.size() - 1)];
  };
  CandidateSearch search;
  const SatelliteBlocks* prefetched_blocks = nullptr;
  for (std::size_t index = 0; index < sites.size(); ++index) {
    // Each of the three dependent loads has its own distance.
    const NodeId distant_site = get_upcoming_site(index + 3 * kPrefetchDistance);
    prefetch(&group_indices_[distant_site - first_site_]);
    prefetch_object(ephemeris.get_site_track(distant_site));
    prefetch(&get_blocks(get_upcoming_site(index + 2 * kPrefetchDistance)));
    const SatelliteBlocks& next_blocks = get_blocks(get_upcoming_site(index + 1));
    if (std::exchange(prefetched_blocks, &next_blocks) != &next_blocks)
      prefetch_bytes(view_range_bytes(next_blocks));

    const NodeId site = sites[index];
    Candidates candidates;
    if (geometry.is_available(site)) {
      candidates = search.find_candidates(geometry, conditions, site,
                                          ephemeris.get_site_track(site), get_blocks(site));
    }
    visit_site(index, candidates.all);
  }
}

void GroupSatellites::index_groups(std::span<const SiteClusterIndex> batches) {
  std::size_t build_count = 0;
  for (const SiteClusterIndex& batch : batches) build_count += batch.get_build_count();
  if (std::exchange(build_count_, build_count) == build_count) return;
  first_site_ = batches.front().get_range().first_site;
  group_indices_.resize(batches.back().get_range().end_site - first_site_);
  regions_.clear();
  std::uint32_t group_index = 0;
  for (const SiteClusterIndex& batch : batches) {
    for (const ClusterRegion& region : batch.get_regions()) {
      regions_.emplace_back(&region, group_index);
      for (const SiteCluster& group : region.groups) {
        for (const IndexedSite& site : group.sites)
          group_indices_[site.site - first_site_] = group_index;
        ++group_index;
      }
    }
  }
  blocks_.resize(group_index);
}

}  // namespace orbitwarp
