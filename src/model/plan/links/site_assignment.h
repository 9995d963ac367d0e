#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/large_vector.h"
#include "base/prefetch.h"
#include "model/plan/links/ground_conditions.h"
#include "orbitwarp/link_context.h"

namespace orbitwarp {

/// The satellites of each site of a range. Threads may set different sites concurrently.
class SiteAssignment {
 public:
  SiteAssignment(SiteRange sites, std::size_t max_satellites_per_site)
      : sites_(sites),
        stride_(max_satellites_per_site),
        slots_(sites.get_size() * stride_, kNoNode) {}

  std::span<const NodeId> get_satellites(NodeId site) const {
    const auto slots = std::span(slots_).subspan(get_first_slot(site), stride_);
    return {slots.begin(), std::ranges::find(slots, kNoNode)};
  }

  void prefetch_site(NodeId site) const { prefetch(slots_.data() + get_first_slot(site)); }

  /// kNoNode if `site` has none.
  NodeId get_first_satellite(NodeId site) const { return slots_[get_first_slot(site)]; }

  /// `satellites` are at least as many as `site` has so far.
  void set_satellites(NodeId site, std::span<const NodeId> satellites) {
    std::ranges::copy(satellites, slots_.begin() + get_first_slot(site));
  }

  void clear() { std::ranges::fill(slots_, kNoNode); }

  bool is_empty() const {
    return std::ranges::all_of(slots_, [](NodeId satellite) { return satellite == kNoNode; });
  }

  /// Calls `visit_link(satellite, site)` in ascending order of site.
  template <typename Visitor>
  void visit_links(const Visitor& visit_link) const {
    for (NodeId site = sites_.first_site; site < sites_.end_site; ++site) {
      for (const NodeId satellite : get_satellites(site)) visit_link(satellite, site);
    }
  }

  /// In ascending order.
  std::vector<NodePair> list_links() const {
    std::vector<NodePair> links;
    visit_links([&](NodeId satellite, NodeId site) { links.push_back({satellite, site}); });
    std::ranges::sort(links);
    return links;
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(slots_);
  }

 private:
  std::size_t get_first_slot(NodeId site) const { return (site - sites_.first_site) * stride_; }

  SiteRange sites_;
  std::size_t stride_;
  /// `stride_` per site: its satellites, then kNoNode.
  LargeVector<NodeId> slots_;
};

}  // namespace orbitwarp
