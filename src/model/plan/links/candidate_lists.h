#pragma once

#include <span>
#include <vector>

#include "base/large_vector.h"
#include "base/prefetch.h"
#include "model/plan/links/ground_conditions.h"

namespace orbitwarp {

/// Copies of what a sequential choice reads of some sites, in the order of that choice.
struct alignas(kCacheLineBytes) GatheredSites {
  struct Entry {
    NodeId site = 0;
    std::uint32_t first_candidate = 0;
    std::uint32_t candidate_count = 0;
    SiteTrack track;
  };
  /// A site that has yet to choose.
  struct PendingChoice {
    std::uint32_t entry_index = 0;
    NodeId site = 0;
    /// What the site chooses unless this satellite is full by then. kNoNode if that is unknown.
    NodeId speculative_satellite = kNoNode;
  };

  std::span<NodeId> get_candidates(const Entry& entry) {
    return std::span(candidates).subspan(entry.first_candidate, entry.candidate_count);
  }

  std::vector<Entry> sites;
  std::vector<PendingChoice> pending_choices;
  /// The candidates of one site after another.
  std::vector<NodeId> candidates;
};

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

  std::span<const NodeId> get_candidates(NodeId site) const {
    const Location& location = locations_[site - first_site_];
    return std::span(regions_[location.region].satellites).subspan(location.offset, location.count);
  }

  /// Thread-safe.
  void gather_sites(const Ephemeris& ephemeris, std::span<const NodeId> sites,
                    GatheredSites& gathered) const {
    constexpr std::size_t kPrefetchDistance = 8;
    gathered.sites.clear();
    gathered.candidates.clear();
    for (std::size_t index = 0; index < sites.size(); ++index) {
      if (index + 2 * kPrefetchDistance < sites.size()) {
        prefetch(&locations_[sites[index + 2 * kPrefetchDistance] - first_site_]);
        prefetch_bytes(view_range_bytes(get_candidates(sites[index + kPrefetchDistance])));
        prefetch_object(ephemeris.get_site_track(sites[index + kPrefetchDistance]));
      }
      const std::span<const NodeId> candidates = get_candidates(sites[index]);
      gathered.sites.push_back(
          {sites[index], static_cast<std::uint32_t>(gathered.candidates.size()),
           static_cast<std::uint32_t>(candidates.size()), ephemeris.get_site_track(sites[index])});
      gathered.candidates.insert(gathered.candidates.end(), candidates.begin(), candidates.end());
    }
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
