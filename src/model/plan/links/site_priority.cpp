#include "model/plan/links/site_priority.h"

#include "base/grouped_values.h"
#include "base/random.h"
#include "model/plan/links/candidate_finder.h"

namespace orbitwarp {
namespace {

enum Priority : std::uint8_t { kCanKeepLink, kMustHandOver, kHasNoLink, kPriorityCount };

/// The sites are distributed by their priority and by this many high bits of their draw, and each
/// bucket is then sorted on its own.
constexpr int kBucketBits = 8;

struct SiteKey {
  std::uint64_t draw = 0;
  NodeId site = 0;
  std::uint32_t bucket = 0;
};

}  // namespace

void sort_by_priority(const EpochGeometry& geometry, const GroundConditions& conditions,
                      const SiteAssignment& previous_assignment, std::span<NodeId> sites) {
  constexpr std::size_t kSiteCostNs = 50;
  const auto get_priority = [&](NodeId site) {
    const NodeId satellite = previous_assignment.get_first_satellite(site);
    if (satellite == kNoNode) return kHasNoLink;
    const SiteTrack& track = geometry.get_ephemeris().get_site_track(site);
    return is_candidate(geometry, conditions, site, track, satellite) ? kCanKeepLink
                                                                      : kMustHandOver;
  };
  std::vector<SiteKey> keys(sites.size());
  geometry.get_threads().run_chunks(
      sites.size(), kSiteCostNs, [&](std::size_t begin, std::size_t end) {
        for (std::size_t index = begin; index < end; ++index) {
          const NodeId site = sites[index];
          const std::uint64_t draw =
              draw_random_bits(geometry.get_scenario().seed, RandomPurpose::kTerminalOrder, site,
                               geometry.get_epoch())[0];
          const auto high_bits = static_cast<std::uint32_t>(draw >> (64 - kBucketBits));
          keys[index] = {draw, site, get_priority(site) << kBucketBits | high_bits};
        }
      });
  constexpr std::size_t kBucketCount = kPriorityCount << kBucketBits;
  auto buckets = group_values<SiteKey>(kBucketCount, [&](auto emit) {
    for (const SiteKey& key : keys) emit(key.bucket, key);
  });
  geometry.get_threads().run_tasks(
      kBucketCount, sites.size() * kSiteCostNs, [&](std::size_t index) {
        const std::size_t offset = buckets.offsets[index];
        const auto bucket = std::span(buckets.values).subspan(offset, buckets[index].size());
        std::ranges::sort(bucket, {},
                          [](const SiteKey& key) { return std::pair(key.draw, key.site); });
        std::ranges::transform(bucket, sites.subspan(offset).begin(), &SiteKey::site);
      });
}

}  // namespace orbitwarp
