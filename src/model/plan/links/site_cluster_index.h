#pragma once

#include <span>
#include <vector>

#include "model/plan/links/ground_conditions.h"

namespace orbitwarp {

struct IndexedSite {
  NodeId site = 0;
  SiteTrack track;
};

/// Nearby sites, with bounds on how far the pose of each differs from `center`.
struct SiteCluster {
  std::span<const IndexedSite> sites;
  SitePose center;
  double max_distance_km = 0;
  /// Between the unit vectors.
  double max_zenith_distance = 0;
  /// Bounds the height of `center` above the horizontal plane of a site.
  double max_center_height_km = 0;
};

/// The unit of parallel work: a large cluster that is divided into small ones.
struct ClusterRegion : SiteCluster {
  std::vector<SiteCluster> groups;
  /// Holds the `sites` of the region and of its groups, so a region may be moved but not copied.
  std::vector<IndexedSite> indexed_sites;
};

/// A two-level spatial index of sites. It affects how fast candidates are found, never which.
class SiteClusterIndex {
 public:
  explicit SiteClusterIndex(SiteRange range) : range_(range) {}
  SiteClusterIndex(SiteClusterIndex&&) = default;

  /// Makes the clusters valid at `time_ns`. Rebuilds them only after sites have moved far.
  void update_clusters(const Ephemeris& ephemeris, TimeNs time_ns);

  /// Increases whenever the regions are replaced.
  std::size_t get_build_count() const { return build_count_; }
  SiteRange get_range() const { return range_; }
  std::span<const ClusterRegion> get_regions() const { return regions_; }

 private:
  struct PosedSite;

  SiteCluster bound_cluster(std::span<const PosedSite> sites) const;
  static std::array<std::span<PosedSite>, 2> bisect_sites(std::span<PosedSite> sites,
                                                          const SiteCluster& bounds);
  void add_groups(const Ephemeris& ephemeris, std::span<PosedSite> sites,
                  ClusterRegion& region) const;
  std::vector<ClusterRegion> build_regions(const Ephemeris& ephemeris, std::span<PosedSite> sites,
                                           unsigned thread_count) const;

  SiteRange range_;
  std::size_t build_count_ = 0;
  TimeNs build_time_ns_ = 0;
  /// The clusters are valid for this long before and after build_time_ns_.
  double validity_s_ = -1;
  std::vector<ClusterRegion> regions_;
};

}  // namespace orbitwarp
