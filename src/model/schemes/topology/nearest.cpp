#include <numeric>

#include "orbitwarp/topology.h"

namespace orbitwarp {
namespace {

class NearestTopology : public TopologyScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "nearest",
            .help = "In-plane links, and two to the nearest free satellites of other planes.",
            .needs_planes = true};
  }

  void choose_links(TopologyContext& context) override {
    for (const Shell& shell : context.get_shells()) {
      for (NodeId satellite = shell.first_satellite; satellite < shell.get_end_satellite();
           ++satellite) {
        context.try_add_link(satellite, shell.get_next_in_plane(satellite));
      }
    }
    link_across_planes(context);
  }

 private:
  /// Takes all feasible pairs in ascending order of distance. The search radius grows in rounds, so
  /// that long pairs are listed only for the few satellites that are still free.
  static void link_across_planes(TopologyContext& context) {
    constexpr double kInitialRadiusKm = 200;
    constexpr double kRadiusGrowthFactor = 2;
    constexpr int kCrossPlaneLaserCount = 2;
    std::vector<int> free_lasers(context.get_satellite_count(), kCrossPlaneLaserCount);
    std::vector<NodeId> free_satellites(context.get_satellite_count());
    std::iota(free_satellites.begin(), free_satellites.end(), 0);
    double radius_km = kInitialRadiusKm;
    while (!free_satellites.empty()) {
      for (const auto [a, b] : context.find_cross_plane_pairs(free_satellites, radius_km)) {
        if (free_lasers[a] > 0 && free_lasers[b] > 0 && context.try_add_link(a, b)) {
          --free_lasers[a];
          --free_lasers[b];
        }
      }
      if (radius_km >= context.get_max_range_km()) return;
      radius_km *= kRadiusGrowthFactor;
      std::erase_if(free_satellites, [&](NodeId satellite) { return free_lasers[satellite] == 0; });
    }
  }
};

ORBITWARP_REGISTER_SCHEME(NearestTopology);

}  // namespace
}  // namespace orbitwarp
