// Satellites are culled for a region, then for a group, and then tested for each site in single
// precision. Only the pairs that this leaves undecided take the exact test.

#include "model/plan/links/candidate_finder.h"

#include "base/prefetch.h"

namespace orbitwarp {
namespace {

/// The satellites near one group of sites.
class GroupSearch {
 public:
  GroupSearch(const EpochGeometry& geometry, const GroundConditions& conditions)
      : geometry_(geometry), conditions_(conditions) {}

  void set_group(const SiteCluster& group, const SatelliteBlocks& region_blocks) {
    cull_satellites(conditions_, group, region_blocks, blocks_);
    visibilities_.resize(blocks_.size());
    candidates_.resize(blocks_.size() * kBlockLaneCount);
    highest_candidates_.resize(candidates_.size());
  }

  /// The result is valid until the next call.
  Candidates find_site_candidates(const SiteTrack& track) {
    classify_satellites(conditions_, track.get_pose(geometry_.get_start_ns()),
                        track.get_pose(geometry_.get_end_ns()), blocks_, visibilities_);
    NodeId* candidates_end = candidates_.data();
    NodeId* highest_end = highest_candidates_.data();
    for (std::size_t index = 0; index < blocks_.size(); ++index) {
      const auto& satellites = blocks_[index].satellites;
      BlockVisibility& lanes = visibilities_[index];
      if (conditions_.avoids_gso_arc()) {
        // The classification covers only the elevation and the range.
        lanes.undecided |= std::exchange(lanes.visible, 0);
        lanes.highest = lanes.undecided;
      }
      LaneMask visible = lanes.visible;
      visit_lanes(lanes.undecided, [&](std::size_t lane) {
        if (conditions_.is_visible_throughout_epoch(track, satellites[lane]))
          visible |= LaneMask{1} << lane;
      });
      candidates_end = copy_satellites(blocks_[index], visible, candidates_end);
      highest_end = copy_satellites(blocks_[index], visible & lanes.highest, highest_end);
    }
    return {{candidates_.data(), candidates_end}, {highest_candidates_.data(), highest_end}};
  }

  /// Takes the result of find_site_candidates.
  Candidates remove_failed_links(NodeId site, const Candidates& candidates) {
    const auto removed = std::ranges::remove_if(
        std::span(candidates_).first(candidates.all.size()),
        [&](NodeId satellite) { return !geometry_.is_link_available(satellite, site); });
    const std::span remaining = candidates.all.first(candidates.all.size() - removed.size());
    return {remaining, remaining};
  }

 private:
  const EpochGeometry& geometry_;
  const GroundConditions& conditions_;
  SatelliteBlocks blocks_;
  std::vector<BlockVisibility> visibilities_;
  std::vector<NodeId> candidates_;
  std::vector<NodeId> highest_candidates_;
};

}  // namespace

void find_candidates(const EpochGeometry& geometry, const GroundConditions& conditions,
                     const SatelliteBlocks& satellites, const ClusterRegion& region,
                     const CandidateVisitor& visit_site) {
  SatelliteBlocks region_blocks;
  cull_satellites(conditions, region, satellites, region_blocks);
  GroupSearch search(geometry, conditions);
  for (const SiteCluster& group : region.groups) {
    prefetch_bytes(view_range_bytes(group.sites));
    search.set_group(group, region_blocks);
    for (const IndexedSite& site : group.sites) {
      if (!geometry.is_available(site.site)) continue;
      Candidates candidates = search.find_site_candidates(site.track);
      if (geometry.has_failed_link(site.site))
        candidates = search.remove_failed_links(site.site, candidates);
      if (!candidates.all.empty()) visit_site(site, candidates);
    }
  }
}

}  // namespace orbitwarp
