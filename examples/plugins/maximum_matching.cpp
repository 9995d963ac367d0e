// A handover scheme that assigns all sites at once in begin_epoch.
//
// With handover.max_terminals_per_satellite, sites that choose one after another can fill every
// candidate of a later site. This scheme then moves earlier sites to other satellites along
// augmenting paths (Dinic's algorithm), and so serves the greatest possible number of sites.
#include <orbitwarp/handover.h>

#include <numeric>
#include <optional>

using namespace orbitwarp;

class MaximumMatching : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "maximum_matching",
            .help = "Serves as many sites as the limit of sites per satellite allows."};
  }

  void begin_epoch(const HandoverContext& context) override {
    satellites_.assign(context.get_satellite_count(), {});
    for (const NodePair& link : context.get_gateway_links())
      satellites_[link.node_a].has_gateway = true;
    std::vector<NodeId> unserved_sites(context.get_site_count());
    std::iota(unserved_sites.begin(), unserved_sites.end(), context.get_first_site());
    assigned_satellites_.assign(unserved_sites.back() + 1, kNoNode);
    while (std::erase_if(unserved_sites,
                         [&](NodeId site) { return try_assign_site(context, site, 0); }) > 0) {
      compute_levels(context, unserved_sites);
    }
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
    /// The least number of sites that must move before an unserved site has a path to it.
    std::optional<int> level;
    /// How many of `sites` were asked to move since the levels were computed.
    std::size_t visited_count = 0;
  };

  /// A breadth-first search from all `sites` at once.
  void compute_levels(const HandoverContext& context, std::vector<NodeId> sites) {
    for (Satellite& satellite : satellites_) {
      satellite.level.reset();
      satellite.visited_count = 0;
    }
    for (int level = 0; !sites.empty(); ++level) {
      for (const NodeId site : std::exchange(sites, {})) {
        for (const NodeId id : context.get_site_candidates(site).get_candidates()) {
          Satellite& satellite = satellites_[id];
          if (satellite.level) continue;
          satellite.level = level;
          sites.insert(sites.end(), satellite.sites.begin(), satellite.sites.end());
        }
      }
    }
  }

  /// Gives `site` a free satellite, or else one of `level` from which another site can move.
  bool try_assign_site(const HandoverContext& context, NodeId site, int level) {
    const SiteCandidates candidates = context.get_site_candidates(site);
    const NodeId free_satellite =
        find_free_satellite(candidates, context.get_max_sites_per_satellite());
    if (free_satellite != kNoNode) {
      satellites_[free_satellite].sites.push_back(site);
      assigned_satellites_[site] = free_satellite;
      return true;
    }
    for (const NodeId id : candidates.get_candidates()) {
      Satellite& satellite = satellites_[id];
      while (satellite.level == level && satellite.visited_count < satellite.sites.size()) {
        NodeId& occupant = satellite.sites[satellite.visited_count++];
        if (!try_assign_site(context, occupant, level + 1)) continue;
        occupant = site;
        assigned_satellites_[site] = id;
        return true;
      }
    }
    return false;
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

  // Both are rebuilt in every epoch, so neither belongs in declare_state.
  std::vector<Satellite> satellites_;
  /// By the node id of the site.
  std::vector<NodeId> assigned_satellites_;
};

ORBITWARP_REGISTER_SCHEME(MaximumMatching);
