#include "../action_file.h"

namespace orbitwarp {
namespace {

class ReplayRouting : public RoutingScheme {
 public:
  static SchemeDescription describe_scheme() { return describe_replay_scheme(); }

  explicit ReplayRouting(const SchemeOptions& options) : actions_(options) {}

  void plan_routes(RoutingContext& context) override {
    const std::vector<DirectedLink> links = list_directed_links(context);
    apply_routing_action(context, links.size(),
                         actions_.get_action(context.get_epoch(), compute_link_fingerprint(links)));
  }

 private:
  ActionFile<Weight> actions_;
};

ORBITWARP_REGISTER_SCHEME(ReplayRouting);

}  // namespace
}  // namespace orbitwarp
