#include <cmath>
#include <map>
#include <utility>

#include "bounded_paths.h"
#include "orbitwarp/routing.h"

namespace orbitwarp {
namespace {

class LoadAware : public RoutingScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "load_aware",
            .help = "Shortest paths on delay * (1 + gain * utilization).",
            .options = {{"gain", 4.0, "The weight of utilization relative to delay.", 0, 1e6},
                        {"smoothing", 0.5,
                         "The weight of the newest epoch in the average utilization.", 0, 1}},
            .needs_link_counters = true};
  }

  explicit LoadAware(const SchemeOptions& options)
      : gain_(options.get_float("gain")), smoothing_(options.get_float("smoothing")) {}

  void declare_state(StateArchive& archive) override { archive(utilizations_); }

  void plan_routes(RoutingContext& context) override {
    const double epoch_s = static_cast<double>(context.get_epoch_ns()) / kSecond;
    const auto previous_utilizations = std::exchange(utilizations_, {});
    plan_bounded_paths(context, [&](const DirectedLink& link, Weight max_weight) -> Weight {
      const std::pair key(link.from, link.to);
      const double load = 8.0 * link.counters.bytes / (link.counted_rate_bps * epoch_s);
      double utilization = smoothing_ * load;
      const auto previous = previous_utilizations.find(key);
      if (previous != previous_utilizations.end()) {
        utilization += (1 - smoothing_) * previous->second;
      }
      if (utilization > 0) utilizations_.emplace_hint(utilizations_.end(), key, utilization);
      const double weight = link.delay_ns * (1 + gain_ * utilization);
      return weight < static_cast<double>(max_weight) ? std::llround(weight) : max_weight;
    });
  }

 private:
  double gain_;
  double smoothing_;
  /// By (from, to), for the links of the last planned epoch that have carried load.
  std::map<std::pair<NodeId, NodeId>, double> utilizations_;
};

ORBITWARP_REGISTER_SCHEME(LoadAware);

}  // namespace
}  // namespace orbitwarp
