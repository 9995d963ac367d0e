#include "model/plan/links/site_cluster_index.h"

namespace orbitwarp {

struct SiteClusterIndex::PosedSite {
  NodeId site = 0;
  SitePose pose;
  double angular_rate_rad_per_s = 0;
};

SiteCluster SiteClusterIndex::bound_cluster(std::span<const PosedSite> sites) const {
  // Exceeds every radius of curvature of a site's track.
  constexpr double kMaxTrackRadiusKm = 1.1 * kEquatorialRadiusKm;
  Vector3 zenith_sum;
  for (const PosedSite& site : sites) zenith_sum = zenith_sum + site.pose.zenith;
  const double length = get_length(zenith_sum);
  SiteCluster cluster{.center = length < 0.5 ? sites.front().pose
                                             : make_site_pose((1 / length) * zenith_sum, 0)};
  for (const PosedSite& site : sites) {
    const double drift_rad = site.angular_rate_rad_per_s * validity_s_;
    const Vector3 offset = cluster.center.position - site.pose.position;
    const double distance_km = get_length(offset) + drift_rad * kMaxTrackRadiusKm;
    const double zenith_distance =
        get_distance(cluster.center.zenith, site.pose.zenith) + drift_rad;
    const double height_km = dot(offset, site.pose.zenith) + drift_rad * distance_km;
    cluster.max_distance_km = std::max(cluster.max_distance_km, distance_km);
    cluster.max_zenith_distance = std::max(cluster.max_zenith_distance, zenith_distance);
    cluster.max_center_height_km = std::max(cluster.max_center_height_km, height_km);
  }
  return cluster;
}

std::array<std::span<SiteClusterIndex::PosedSite>, 2> SiteClusterIndex::bisect_sites(
    std::span<PosedSite> sites, const SiteCluster& bounds) {
  const PosedSite& farthest = *std::ranges::min_element(sites, {}, [&](const PosedSite& site) {
    return dot(site.pose.zenith, bounds.center.zenith);
  });
  const Vector3 axis = farthest.pose.zenith - bounds.center.zenith;
  const std::size_t half_count = sites.size() / 2;
  std::ranges::nth_element(sites, sites.begin() + half_count, {},
                           [&](const PosedSite& site) { return dot(site.pose.zenith, axis); });
  return {sites.first(half_count), sites.subspan(half_count)};
}

void SiteClusterIndex::add_groups(const Ephemeris& ephemeris, std::span<PosedSite> sites,
                                  ClusterRegion& region) const {
  SiteCluster group = bound_cluster(sites);
  // A wider group lengthens the list of every site in it, and a further group costs one more list.
  if (sites.size() > 1 && sites.size() * group.max_zenith_distance > 1) {
    for (const std::span<PosedSite> half : bisect_sites(sites, group))
      add_groups(ephemeris, half, region);
    return;
  }
  for (const PosedSite& member : sites)
    region.indexed_sites.push_back({member.site, ephemeris.get_site_track(member.site)});
  group.sites = std::span(region.indexed_sites).last(sites.size());
  region.groups.push_back(group);
}

std::vector<ClusterRegion> SiteClusterIndex::build_regions(const Ephemeris& ephemeris,
                                                           std::span<PosedSite> sites,
                                                           unsigned thread_count) const {
  const SiteCluster bounds = bound_cluster(sites);
  const std::size_t count = sites.size();
  const double radius = bounds.max_zenith_distance;
  std::array<std::vector<ClusterRegion>, 2> regions;
  if (count <= 4096 && count * radius <= 256 && (radius <= 0.7 || count <= 8)) {
    ClusterRegion& region = regions[0].emplace_back(ClusterRegion{bounds});
    // The groups point into it, so it must not reallocate.
    region.indexed_sites.reserve(count);
    add_groups(ephemeris, sites, region);
    region.sites = region.indexed_sites;
    return std::move(regions[0]);
  }
  constexpr std::size_t kMinParallelSiteCount = 2048;
  const auto halves = bisect_sites(sites, bounds);
  run_in_parallel(2, count < kMinParallelSiteCount ? 1 : thread_count,
                  [&](std::size_t half, unsigned) {
                    regions[half] = build_regions(ephemeris, halves[half], (thread_count + 1) / 2);
                  });
  std::ranges::move(regions[1], std::back_inserter(regions[0]));
  return std::move(regions[0]);
}

void SiteClusterIndex::update_clusters(const Ephemeris& ephemeris, TimeNs time_ns) {
  constexpr double kMaxDriftRad = 0.02;
  if (std::abs(convert_to_seconds(time_ns - build_time_ns_)) <= validity_s_) return;
  ++build_count_;
  build_time_ns_ = time_ns;
  validity_s_ = convert_to_seconds(kInfiniteTime);
  std::vector<PosedSite> sites;
  sites.reserve(range_.get_size());
  for (NodeId site = range_.first_site; site < range_.end_site; ++site) {
    const SiteTrack& track = ephemeris.get_site_track(site);
    const double rate = track.get_angular_rate_rad_per_s();
    sites.push_back({site, track.get_pose(time_ns), rate});
    if (track.is_moving()) validity_s_ = std::min(validity_s_, kMaxDriftRad / rate);
  }
  regions_ = build_regions(ephemeris, sites, count_available_cores());
}

}  // namespace orbitwarp
