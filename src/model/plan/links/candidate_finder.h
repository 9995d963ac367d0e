#pragma once

#include <span>
#include <vector>

#include "base/large_vector.h"
#include "base/prefetch.h"
#include "model/plan/links/satellite_blocks.h"
#include "orbitwarp/handover.h"

namespace orbitwarp {

/// True if `site` may link to the node `satellite` in the current epoch of `geometry`: both are
/// available, their link is in no detected failure, and the conditions hold throughout the epoch.
inline bool is_candidate(const EpochGeometry& geometry, const GroundConditions& conditions,
                         NodeId site, const SiteTrack& track, NodeId satellite) {
  return satellite < geometry.get_start_positions().size() && geometry.is_available(satellite) &&
         geometry.is_available(site) && conditions.is_visible_throughout_epoch(track, satellite) &&
         (!geometry.has_failed_link(site) || geometry.is_link_available(satellite, site));
}

/// Lists the satellites for which is_candidate holds, for one site after another.
class CandidateSearch {
 public:
  /// `site` is available, and `blocks` has every satellite that it sees. The result is valid until
  /// the next call.
  Candidates find_candidates(const EpochGeometry& geometry, const GroundConditions& conditions,
                             NodeId site, const SiteTrack& track, const SatelliteBlocks& blocks);

 private:
  std::vector<BlockVisibility> visibilities_;
  std::vector<NodeId> candidates_;
  std::vector<NodeId> highest_candidates_;
};

/// Visits the sites of one region, and lists the candidates of a site only on request.
class RegionSearch final : public CandidateSource {
 public:
  /// `satellites` are all that are available.
  RegionSearch(const EpochGeometry& geometry, const GroundConditions& conditions,
               const SatelliteBlocks& satellites, const ClusterRegion& region);

  /// Calls `visit_site(site)` for each IndexedSite that has a candidate. The other functions refer
  /// to that site during the call. Calls `prefetch_site(id)` a few sites earlier.
  template <typename Prefetcher, typename Visitor>
  void visit_sites(const Prefetcher& prefetch_site, const Visitor& visit_site) {
    constexpr std::ptrdiff_t kPrefetchDistance = 40;
    const IndexedSite* const end = region_.sites.data() + region_.sites.size();
    for (const SiteCluster& group : region_.groups) {
      group_ = &group;
      for (const IndexedSite& site : group.sites) {
        prefetch_ahead(&site);
        if (end - &site > kPrefetchDistance) {
          const NodeId upcoming_site = (&site)[kPrefetchDistance].site;
          if (geometry_.is_available(upcoming_site)) prefetch_site(upcoming_site);
        }
        if (start_site(site)) visit_site(site);
      }
    }
  }

  bool is_candidate(NodeId site, NodeId satellite) override;
  Candidates list_candidates(NodeId site) override;

 private:
  /// Returns false if `site` has no candidate.
  bool start_site(const IndexedSite& site);

  const EpochGeometry& geometry_;
  const GroundConditions& conditions_;
  const ClusterRegion& region_;
  SatelliteBlocks region_blocks_;
  const SiteCluster* group_ = nullptr;
  /// The group for which group_blocks_ was culled.
  const SiteCluster* culled_group_ = nullptr;
  SatelliteBlocks group_blocks_;
  CandidateSearch search_;

  const IndexedSite* site_ = nullptr;
  bool is_listed_ = false;
  Candidates candidates_;
  /// A high candidate of a recent site. If the next site sees it too, that site needs no list.
  NodeId high_satellite_ = kNoNode;
  /// The last satellite for which is_candidate held at this site.
  NodeId confirmed_satellite_ = kNoNode;
  /// The number of consecutive sites, up to the last, whose candidates were listed.
  unsigned listed_site_count_ = 0;
};

/// The satellites near each group of sites, with which sites are searched in any order.
class GroupSatellites {
 public:
  /// `batches` are consecutive, and `satellites` are all that are available.
  void cull_for_groups(const EpochGeometry& geometry, const GroundConditions& conditions,
                       const SatelliteBlocks& satellites,
                       std::span<const SiteClusterIndex> batches);
  /// See HandoverContext::visit_candidates. Thread-safe.
  void visit_candidates(const EpochGeometry& geometry, const GroundConditions& conditions,
                        std::span<const NodeId> sites, const CandidateVisitor& visit_site) const;

 private:
  /// Includes every satellite that `site` sees.
  const SatelliteBlocks& get_blocks(NodeId site) const {
    return blocks_[group_indices_[site - first_site_]];
  }
  void index_groups(std::span<const SiteClusterIndex> batches);

  NodeId first_site_ = 0;
  /// The sum of SiteClusterIndex::get_build_count when the groups were indexed.
  std::size_t build_count_ = 0;
  /// The regions of all batches, each with the index of its first group.
  std::vector<std::pair<const ClusterRegion*, std::uint32_t>> regions_;
  /// By site index.
  LargeVector<std::uint32_t> group_indices_;
  /// By group.
  std::vector<SatelliteBlocks> blocks_;
};

}  // namespace orbitwarp
