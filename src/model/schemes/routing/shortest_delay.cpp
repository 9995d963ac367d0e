#include "orbitwarp/routing.h"

namespace orbitwarp {
namespace {

class ShortestDelay : public RoutingScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "shortest_delay",
            .help = "The path of least propagation delay at the midpoint of the epoch."};
  }

  void plan_routes(RoutingContext& context) override {
    context.plan_shortest_paths(&DirectedLink::delay_ns);
  }
};

ORBITWARP_REGISTER_SCHEME(ShortestDelay);

}  // namespace
}  // namespace orbitwarp
