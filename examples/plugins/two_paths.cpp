// A routing scheme that builds on a built-in one, reads the demand and adds weighted paths.
#include <orbitwarp/routing.h>

#include <algorithm>

using namespace orbitwarp;

class TwoPaths : public RoutingScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "two_paths",
            .help = "Splits each large demand over two first hops.",
            .options = {{"min_mbps", 0.01, "A smaller demand keeps the shortest path.", 0}},
            .needs_demand = true};
  }

  explicit TwoPaths(const SchemeOptions& options) : min_bps_(1e6 * options.get_float("min_mbps")) {}

  void declare_state(StateArchive& archive) override { base_->declare_state(archive); }

  void plan_routes(RoutingContext& context) override {
    base_->plan_routes(context);
    for (const Demand& demand : context.get_demands()) {
      const double rate_bps = 8.0 * demand.bytes * kSecond / context.get_epoch_ns();
      if (rate_bps < min_bps_ || demand.ingress == demand.target) continue;
      std::vector<std::vector<NodeId>> paths;
      for (const DirectedLink& link : context.get_links(demand.ingress)) {
        std::vector<NodeId> routers = trace_path(context, link, demand.target);
        if (!routers.empty()) paths.push_back(std::move(routers));
      }
      std::ranges::stable_sort(paths, {}, [](const auto& routers) { return routers.size(); });
      paths.resize(std::min<std::size_t>(paths.size(), 2));
      for (const auto& routers : paths) context.add_path(routers, 1);
    }
  }

 private:
  /// `link`, and then the next hops. Empty if they end early or return to the ingress.
  static std::vector<NodeId> trace_path(const RoutingContext& context, const DirectedLink& link,
                                        NodeId target) {
    if (link.to != target && !context.can_relay(link.to)) return {};
    std::vector<NodeId> routers = {link.from, link.to};
    while (routers.back() != target) {
      const NodeId next_hop = context.get_next_hop(routers.back(), target);
      if (next_hop == kNoNode || next_hop == link.from || routers.size() == kMaxPathRouters)
        return {};
      routers.push_back(next_hop);
    }
    return routers;
  }

  std::unique_ptr<RoutingScheme> base_ = create_built_in_scheme<RoutingScheme>("shortest_delay");
  double min_bps_;
};

ORBITWARP_REGISTER_SCHEME(TwoPaths);
