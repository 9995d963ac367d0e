#include <algorithm>

#include "bounded_paths.h"
#include "orbitwarp/routing.h"

namespace orbitwarp {
namespace {

class MinHop : public RoutingScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "min_hop", .help = "The path of fewest hops, then of least delay."};
  }

  void plan_routes(RoutingContext& context) override {
    // One hop outweighs the delay of any path, which leaves each router at most once.
    Weight hop_weight = 0;
    TimeNs max_delay_ns = 0;
    for (NodeId router = 0; router < context.get_router_count(); ++router) {
      TimeNs router_delay_ns = 0;
      for (const DirectedLink& link : context.get_links(router))
        router_delay_ns = std::max(router_delay_ns, link.delay_ns);
      hop_weight += router_delay_ns;
      max_delay_ns = std::max(max_delay_ns, router_delay_ns);
    }
    // A hop that `max_weight` limits still outweighs the delay of a path within a packet's hop
    // limit.
    plan_bounded_paths(context, [&](const DirectedLink& link, Weight max_weight) {
      return std::min(hop_weight, max_weight - max_delay_ns) + link.delay_ns;
    });
  }
};

ORBITWARP_REGISTER_SCHEME(MinHop);

}  // namespace
}  // namespace orbitwarp
