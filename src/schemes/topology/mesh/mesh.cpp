// A topology for satellites without regular planes. journal/mesh-topology.md has the measurements.
#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <boost/pending/disjoint_sets.hpp>
#include <cmath>

#include "pair_search.h"

namespace orbitwarp::mesh {
namespace {

struct MeshOptions {
  bool across_shells;
  TimeNs min_lifetime_ns;
};

/// Chooses the links of one epoch. It holds them itself, because the context cannot remove one.
class MeshBuilder {
 public:
  MeshBuilder(TopologyContext& context, const MeshOptions& options)
      : context_(context),
        motion_(context, options.min_lifetime_ns),
        lasers_(context.get_satellite_count()),
        components_(context.get_satellite_count()) {
    std::uint32_t group = 0;
    for (const Shell& shell : context.get_shells()) {
      groups_.resize(shell.get_end_satellite(), options.across_shells ? 0 : group++);
    }
    for (NodeId satellite = 0; satellite < lasers_.size(); ++satellite) {
      if (context.is_available(satellite)) satellites_.push_back(satellite);
    }
  }

  void keep_previous_links() {
    for (const NodePair pair : context_.get_previous_links()) {
      if (context_.is_feasible(pair.node_a, pair.node_b)) add_link(pair);
    }
  }

  /// Gives each satellite at most one long-lived link in each Direction, nearest pairs first.
  void fill_directions() {
    const auto is_eligible = [&](NodePair pair) {
      if (groups_[pair.node_a] != groups_[pair.node_b]) return false;
      const Direction direction = motion_.find_direction(pair);
      return is_direction_free(pair.node_a, direction) &&
             is_direction_free(pair.node_b, reverse_direction(direction)) &&
             motion_.is_long_lived(pair) && context_.is_feasible(pair.node_a, pair.node_b);
    };
    std::vector<NodeId> origins = satellites_;
    while (!origins.empty()) {
      std::erase_if(origins, [&](NodeId satellite) { return !has_free_laser(satellite); });
      const std::vector<NodePair> pairs = find_nearest_pairs(
          motion_,
          {SearchSpace::kPhase, context_.get_max_range_km(), origins, origins, is_eligible});
      std::vector<bool> has_partner(lasers_.size());
      for (const NodePair pair : pairs) {
        has_partner[pair.node_a] = has_partner[pair.node_b] = true;
        if (is_eligible(pair)) add_link(pair);
      }
      std::erase_if(origins, [&](NodeId satellite) { return !has_partner[satellite]; });
    }
  }

  /// Links the connected components of each group, whatever the direction and the lifetime.
  void join_components(SearchSpace space) {
    const auto is_eligible = [&](NodePair pair) {
      const auto [a, b] = pair;
      return groups_[a] == groups_[b] && !is_connected(pair) && can_release_laser(a) &&
             can_release_laser(b) && context_.is_feasible(a, b);
    };
    while (true) {
      const std::vector<NodePair> pairs =
          find_nearest_pairs(motion_, {space, context_.get_max_range_km(),
                                       list_disconnected_satellites(), satellites_, is_eligible});
      if (pairs.empty()) return;
      for (const NodePair pair : pairs) {
        if (!is_eligible(pair)) continue;
        release_laser(pair.node_a);
        release_laser(pair.node_b);
        add_link(pair);
      }
    }
  }

  void submit_links() {
    for (const NodeId satellite : satellites_) {
      for (const Laser& laser : lasers_[satellite]) {
        if (laser.neighbor > satellite) context_.add_link(satellite, laser.neighbor);
      }
    }
  }

 private:
  struct Laser {
    NodeId neighbor;
    Direction direction;
    /// The link is outside the spanning forest, so its removal splits no component.
    bool is_redundant;
  };

  static Direction reverse_direction(Direction direction) {
    return static_cast<Direction>(direction ^ 1U);
  }

  bool is_connected(NodePair pair) {
    return components_.find_set(pair.node_a) == components_.find_set(pair.node_b);
  }
  bool has_free_laser(NodeId satellite) const {
    return lasers_[satellite].size() < kMaxLasersPerSatellite;
  }
  bool is_direction_free(NodeId satellite, Direction direction) const {
    return has_free_laser(satellite) &&
           std::ranges::count(lasers_[satellite], direction, &Laser::direction) == 0;
  }
  bool can_release_laser(NodeId satellite) const {
    return has_free_laser(satellite) ||
           std::ranges::any_of(lasers_[satellite], &Laser::is_redundant);
  }

  void add_link(NodePair pair) {
    const Direction direction = motion_.find_direction(pair);
    const bool is_redundant = is_connected(pair);
    lasers_[pair.node_a].push_back({pair.node_b, direction, is_redundant});
    lasers_[pair.node_b].push_back({pair.node_a, reverse_direction(direction), is_redundant});
    components_.union_set(pair.node_a, pair.node_b);
  }

  /// Removes a redundant link of `satellite`, unless it has a free laser.
  void release_laser(NodeId satellite) {
    if (has_free_laser(satellite)) return;
    const auto laser = std::ranges::find_if(lasers_[satellite], &Laser::is_redundant);
    auto& neighbor_lasers = lasers_[laser->neighbor];
    neighbor_lasers.erase(std::ranges::find(neighbor_lasers, satellite, &Laser::neighbor));
    lasers_[satellite].erase(laser);
  }

  /// The satellites outside the largest component of their group.
  std::vector<NodeId> list_disconnected_satellites() {
    std::vector<NodeId> sizes(lasers_.size());
    // By group: the size and the representative of its largest component.
    std::vector<std::pair<NodeId, NodeId>> largest(context_.get_shells().size());
    for (const NodeId satellite : satellites_) {
      const NodeId root = components_.find_set(satellite);
      largest[groups_[root]] = std::max(largest[groups_[root]], {++sizes[root], root});
    }
    std::vector<NodeId> satellites = satellites_;
    std::erase_if(satellites, [&](NodeId satellite) {
      return components_.find_set(satellite) == largest[groups_[satellite]].second;
    });
    return satellites;
  }

  TopologyContext& context_;
  RelativeMotion motion_;
  /// The available satellites.
  std::vector<NodeId> satellites_;
  /// By satellite. Only satellites of one group may be linked.
  std::vector<std::uint32_t> groups_;
  std::vector<boost::container::static_vector<Laser, kMaxLasersPerSatellite>> lasers_;
  boost::disjoint_sets_with_storage<> components_;
};

class MeshTopology : public TopologyScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {
        .name = "mesh",
        .help = "A connected graph of long-lived links, which needs no regular planes.",
        .options = {{"across_shells", false, "Also link satellites of different shells."},
                    {"min_lifetime_s", 3000.0,
                     "How long a new link must last, unless it joins two components.", 0, 10'000}}};
  }

  explicit MeshTopology(const SchemeOptions& options)
      : options_{options.get_boolean("across_shells"),
                 std::llround(options.get_float("min_lifetime_s") * kSecond)} {}

  void choose_links(TopologyContext& context) override {
    MeshBuilder builder(context, options_);
    builder.keep_previous_links();
    builder.fill_directions();
    builder.join_components(SearchSpace::kPhase);
    builder.join_components(SearchSpace::kPosition);
    builder.submit_links();
  }

 private:
  MeshOptions options_;
};

ORBITWARP_REGISTER_SCHEME(MeshTopology);

}  // namespace
}  // namespace orbitwarp::mesh
