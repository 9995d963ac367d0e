#pragma once

#include <span>
#include <vector>

#include "base/large_vector.h"
#include "base/prefetch.h"
#include "model/plan/links/ground_conditions.h"

namespace orbitwarp {

/// The candidates of a range of sites: written by region, one thread each, and read by site id.
class CandidateLists {
 public:
  /// Empties all lists and keeps their memory.
  void reset_lists(SiteRange sites, std::size_t region_count) {
    first_site_ = sites.first_site;
    locations_.assign(sites.get_size(), {});
    regions_.resize(region_count);
    for (RegionStorage& region : regions_) region.satellites.clear();
  }

  void set_candidates(std::uint32_t region, NodeId site, std::span<const NodeId> candidates) {
    std::vector<NodeId>& satellites = regions_[region].satellites;
    locations_[site - first_site_] = {satellites.size(), region,
                                      static_cast<std::uint32_t>(candidates.size())};
    satellites.insert(satellites.end(), candidates.begin(), candidates.end());
  }

  void prefetch_location(NodeId site) const { prefetch(&locations_[site - first_site_]); }

  std::span<NodeId> get_candidates(NodeId site) {
    const Location& location = locations_[site - first_site_];
    return std::span(regions_[location.region].satellites).subspan(location.offset, location.count);
  }

 private:
  struct Location {
    std::size_t offset = 0;
    std::uint32_t region = 0;
    std::uint32_t count = 0;
  };
  struct alignas(kCacheLineBytes) RegionStorage {
    std::vector<NodeId> satellites;
  };

  NodeId first_site_ = 0;
  LargeVector<Location> locations_;
  std::vector<RegionStorage> regions_;
};

}  // namespace orbitwarp
