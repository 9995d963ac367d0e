#include "flow_balancer.h"

namespace orbitwarp::traffic_engineering {
namespace {

class MinMaxUtilization : public RoutingScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {
        .name = "min_max_utilization",
        .help = "Splits the measured demand over weighted paths that relieve the busiest links.",
        .options = {{"min_utilization", 0.5,
                     "If no link exceeds this on the shortest paths, all flows keep them.", 0, 1},
                    {"max_detour_ms", 500.0,
                     "The delay that a flow accepts to avoid one of the busiest links.", 0, 1e6},
                    {"effort", 1.0, "Scales the limit on the planning work.", 0.01, 1000}},
        .needs_demand = true};
  }

  explicit MinMaxUtilization(const SchemeOptions& options)
      : settings_{.min_utilization = options.get_float("min_utilization"),
                  .max_penalty_ns = options.get_float("max_detour_ms") * kMillisecond,
                  .effort = options.get_float("effort")} {}

  void plan_routes(RoutingContext& context) override {
    context.plan_shortest_paths(&DirectedLink::delay_ns);
    if (context.get_demands().empty()) return;
    FlowBalancer balancer(context, settings_);
    balancer.balance_flows();
    balancer.add_paths(context);
  }

 private:
  BalancerSettings settings_;
};

ORBITWARP_REGISTER_SCHEME(MinMaxUtilization);

}  // namespace
}  // namespace orbitwarp::traffic_engineering
