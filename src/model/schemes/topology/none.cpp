#include "orbitwarp/topology.h"

namespace orbitwarp {
namespace {

class NoLasers : public TopologyScheme {
 public:
  static SchemeDescription describe_scheme() { return {.name = "none", .help = "No laser links."}; }

  void choose_links(TopologyContext& /*context*/) override {}
};

ORBITWARP_REGISTER_SCHEME(NoLasers);

}  // namespace
}  // namespace orbitwarp
