// A topology for satellites without regular planes. journal/mesh-topology.md has the measurements.
#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/biconnected_components.hpp>
#include <boost/pending/disjoint_sets.hpp>
#include <cmath>

#include "pair_search.h"

namespace orbitwarp::mesh {
namespace {

struct MeshOptions {
  bool across_shells;
  TimeNs min_lifetime_ns;
};

/// Which links a satellite may release.
enum class Redundancy {
  /// Those that closed a cycle when they were added. All of them can be released together.
  kOutsideForest,
  /// All that are no bridge. Releasing one can turn others into bridges.
  kAnyCycle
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
  void join_components(SearchSpace space, Redundancy redundancy) {
    if (list_disconnected_satellites().empty()) return;
    if (redundancy == Redundancy::kAnyCycle) mark_links_on_cycles();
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
        if (redundancy == Redundancy::kAnyCycle) mark_links_on_cycles();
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
    /// Removing the link splits no component. See Redundancy.
    bool is_redundant;
  };

  struct EdgeComponent {
    std::size_t index = 0;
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

  /// Makes exactly the links redundant that share their biconnected component with another.
  void mark_links_on_cycles() {
    boost::adjacency_list<boost::vecS, boost::vecS, boost::undirectedS, boost::no_property,
                          EdgeComponent>
        graph(lasers_.size());
    for (const NodeId satellite : satellites_) {
      for (const Laser& laser : lasers_[satellite]) {
        if (laser.neighbor > satellite) boost::add_edge(satellite, laser.neighbor, graph);
      }
    }
    std::vector<std::size_t> link_counts(
        boost::biconnected_components(graph, boost::get(&EdgeComponent::index, graph)));
    for (const auto& edge : boost::make_iterator_range(boost::edges(graph)))
      ++link_counts[graph[edge].index];
    for (const NodeId satellite : satellites_) {
      for (Laser& laser : lasers_[satellite]) {
        const auto edge = boost::edge(satellite, laser.neighbor, graph).first;
        laser.is_redundant = link_counts[graph[edge].index] > 1;
      }
    }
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
    builder.join_components(SearchSpace::kPhase, Redundancy::kOutsideForest);
    builder.join_components(SearchSpace::kPosition, Redundancy::kOutsideForest);
    builder.join_components(SearchSpace::kPosition, Redundancy::kAnyCycle);
    builder.submit_links();
  }

 private:
  MeshOptions options_;
};

ORBITWARP_REGISTER_SCHEME(MeshTopology);

}  // namespace
}  // namespace orbitwarp::mesh
