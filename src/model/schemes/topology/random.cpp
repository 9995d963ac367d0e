#include "orbitwarp/topology.h"

namespace orbitwarp {
namespace {

class RandomTopology : public TopologyScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "random",
            .help = "Seeded draws in every epoch among the 16 nearest satellites of the shell."};
  }

  void choose_links(TopologyContext& context) override {
    constexpr std::size_t kCandidateCount = 16;
    std::vector<std::vector<NodeId>> nearest = context.find_nearest_in_shell(kCandidateCount);
    for (NodeId satellite = 0; satellite < nearest.size(); ++satellite) {
      RandomStream random = context.create_random_stream(satellite);
      std::vector<NodeId>& candidates = nearest[satellite];
      while (!candidates.empty() &&
             context.get_neighbors(satellite).size() < kMaxLasersPerSatellite) {
        std::swap(candidates[random.draw_index(candidates.size())], candidates.back());
        context.try_add_link(satellite, candidates.back());
        candidates.pop_back();
      }
    }
  }
};

ORBITWARP_REGISTER_SCHEME(RandomTopology);

}  // namespace
}  // namespace orbitwarp
