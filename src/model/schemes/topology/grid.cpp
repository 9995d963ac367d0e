#include "orbitwarp/topology.h"

namespace orbitwarp {
namespace {

class GridTopology : public TopologyScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "grid",
            .help = "Links to the adjacent slots and to the same slot of the adjacent planes.",
            .needs_planes = true};
  }

  void choose_links(TopologyContext& context) override {
    for (const Shell& shell : context.get_shells()) {
      for (std::uint32_t plane = 0; plane < shell.planes; ++plane)
        link_plane(context, shell, plane);
    }
  }

 private:
  static void link_plane(TopologyContext& context, const Shell& shell, std::uint32_t plane) {
    for (std::uint32_t slot = 0; slot < shell.satellites_per_plane; ++slot) {
      const NodeId satellite = shell.get_satellite(plane, slot);
      context.try_add_link(satellite, shell.get_satellite(plane, slot + 1));
      if (plane + 1 < shell.planes) {
        context.try_add_link(satellite, shell.get_satellite(plane + 1, slot));
      } else if (shell.pattern == WalkerPattern::kDelta) {
        context.try_add_link(satellite, shell.get_satellite(0, slot + shell.phasing));
      }
    }
  }
};

ORBITWARP_REGISTER_SCHEME(GridTopology);

}  // namespace
}  // namespace orbitwarp
