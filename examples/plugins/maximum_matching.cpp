// A handover scheme that assigns all sites at once in begin_epoch.
//
// With handover.max_terminals_per_satellite, sites that choose one after another can fill every
// candidate of a later site. This scheme then moves earlier sites to other satellites along an
// augmenting path, and so serves the greatest possible number of sites.
#include <orbitwarp/handover.h>

#include <queue>

using namespace orbitwarp;

class MaximumMatching : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "maximum_matching",
            .help = "Serves as many sites as the limit of sites per satellite allows."};
  }

  void begin_epoch(const HandoverContext& context) override {
    satellites_.assign(context.get_satellite_count(), {});
    const NodeId end_site = context.get_first_site() + context.get_site_count();
    assigned_satellites_.assign(end_site, kNoNode);
    for (const NodePair& link : context.get_gateway_links())
      satellites_[link.node_a].has_gateway = true;
    for (NodeId site = context.get_first_site(); site < end_site; ++site) add_site(context, site);
  }

  void choose_satellites(const HandoverContext& /*context*/,
                         SiteSelection& selection) const override {
    const NodeId satellite = assigned_satellites_[selection.get_site()];
    if (satellite != kNoNode) selection.select_satellite(satellite);
  }

 private:
  struct Satellite {
    std::vector<NodeId> sites;
    bool has_gateway = false;
    /// The site from which a search reached this full satellite. A failed search leaves it set,
    /// because no later search can find a path through the satellite either.
    NodeId predecessor = kNoNode;
  };

  /// A breadth-first search for a site that has a candidate which is not full.
  void add_site(const HandoverContext& context, NodeId new_site) {
    std::vector<NodeId> visited_satellites;
    for (std::queue<NodeId> sites({new_site}); !sites.empty(); sites.pop()) {
      const SiteCandidates candidates = context.get_site_candidates(sites.front());
      const NodeId free_satellite =
          find_free_satellite(candidates, context.get_max_sites_per_satellite());
      if (free_satellite != kNoNode) {
        augment_matching(sites.front(), free_satellite);
        for (const NodeId satellite : visited_satellites)
          satellites_[satellite].predecessor = kNoNode;
        return;
      }
      for (const NodeId satellite : candidates.get_candidates()) {
        if (satellites_[satellite].predecessor != kNoNode) continue;
        satellites_[satellite].predecessor = sites.front();
        visited_satellites.push_back(satellite);
        for (const NodeId site : satellites_[satellite].sites) sites.push(site);
      }
    }
  }

  /// Prefers a satellite with a link to a gateway, and then a high one.
  NodeId find_free_satellite(const SiteCandidates& candidates, NodeId max_site_count) const {
    const auto get_score = [&](NodeId satellite) {
      return std::pair(satellites_[satellite].has_gateway,
                       candidates.get_elevation_sine(satellite));
    };
    NodeId best_satellite = kNoNode;
    for (const NodeId satellite : candidates.get_candidates()) {
      if (satellites_[satellite].sites.size() == max_site_count) continue;
      if (best_satellite == kNoNode || get_score(best_satellite) < get_score(satellite))
        best_satellite = satellite;
    }
    return best_satellite;
  }

  /// Moves `site` to `satellite`, and each predecessor on the path to the satellite that it frees.
  void augment_matching(NodeId site, NodeId satellite) {
    while (true) {
      satellites_[satellite].sites.push_back(site);
      satellite = std::exchange(assigned_satellites_[site], satellite);
      if (satellite == kNoNode) return;
      std::erase(satellites_[satellite].sites, site);
      site = satellites_[satellite].predecessor;
    }
  }

  // Both are rebuilt in every epoch, so neither belongs in declare_state.
  std::vector<Satellite> satellites_;
  /// By the node id of the site.
  std::vector<NodeId> assigned_satellites_;
};

ORBITWARP_REGISTER_SCHEME(MaximumMatching);
