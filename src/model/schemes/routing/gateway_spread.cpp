#include <algorithm>
#include <cmath>

#include "mix_bits.h"
#include "orbitwarp/forwarding.h"

namespace orbitwarp {
namespace {

/// A penalty on the uplinks of a busy gateway makes it farther from each target than its
/// satellites, so that they become downstream. Every hop reduces the distance, so no packet can
/// loop. journal/spot-beams.md has the alternatives.
class GatewaySpread : public ForwardingScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "gateway_spread",
            .help = "Shortest delay, but a busy gateway hashes its flows over its uplinks.",
            .options = {{"max_detour_ms", 20.0,
                         "The detour that a gateway accepts after an uplink was full.", 0, 10'000},
                        {"min_utilization", 0.5,
                         "The utilization of an uplink above which its gateway accepts detours.", 0,
                         0.99}},
            .needs_link_counters = true};
  }

  explicit GatewaySpread(const SchemeOptions& options)
      : max_detour_ns_(options.get_float("max_detour_ms") * kMillisecond),
        min_utilization_(options.get_float("min_utilization")) {}

  void declare_state(StateArchive& archive) override { archive(penalties_ns_); }

  /// Only uplinks have odd weights, which is how choose_port recognizes them.
  void plan_routes(RoutingContext& context) override {
    const NodeId satellite_count = context.get_satellite_count();
    penalties_ns_.resize(context.get_router_count() - satellite_count);
    for (NodeId site = satellite_count; site < context.get_router_count(); ++site)
      update_penalty(context, site, penalties_ns_[site - satellite_count]);
    context.plan_shortest_paths([&](const DirectedLink& link) {
      if (link.from < satellite_count || link.to >= satellite_count)
        return link.delay_ns & ~Weight{1};
      return (link.delay_ns + penalties_ns_[link.from - satellite_count]) | 1;
    });
  }

  /// Rendezvous hashing by satellite, so that a flow keeps its uplink when others end.
  PortIndex choose_port(const ForwardingContext& context, std::span<std::byte>) const override {
    const auto is_uplink = [&](PortIndex port) { return context.ports[port].weight % 2 == 1; };
    if (!is_uplink(context.planned_port)) return context.planned_port;
    const std::uint64_t hash = mix_bits(std::uint64_t{context.router} << 32 | context.flow);
    const auto get_score = [&](const DownstreamPort& candidate) {
      return std::pair(is_uplink(candidate.port),
                       mix_bits(mix_bits(hash + context.ports[candidate.port].neighbor)));
    };
    return std::ranges::max(context.downstream_ports, {}, get_score).port;
  }

  bool is_constant_per_flow() const override { return true; }

 private:
  /// Spreading lowers the utilization that caused it, so a penalty rises at once and decays slowly.
  void update_penalty(const RoutingContext& context, NodeId site, TimeNs& penalty_ns) const {
    constexpr TimeNs kDecayEpochCount = 32;
    penalty_ns = penalty_ns * (kDecayEpochCount - 1) / kDecayEpochCount;
    for (const DirectedLink& link : context.get_links(site)) {
      if (link.to >= context.get_satellite_count()) continue;
      const double utilization =
          8.0 * link.counters.bytes * kSecond / context.get_epoch_ns() / link.counted_rate_bps;
      const double share =
          std::clamp((utilization - min_utilization_) / (1 - min_utilization_), 0.0, 1.0);
      penalty_ns = std::max<TimeNs>(penalty_ns, std::llround(share * max_detour_ns_));
    }
  }

  double max_detour_ns_;
  double min_utilization_;
  /// By router id less the satellite count.
  std::vector<TimeNs> penalties_ns_;
};

ORBITWARP_REGISTER_SCHEME(GatewaySpread);

}  // namespace
}  // namespace orbitwarp
