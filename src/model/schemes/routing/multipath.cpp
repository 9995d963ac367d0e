#include <algorithm>

#include "mix_bits.h"
#include "orbitwarp/forwarding.h"

namespace orbitwarp {
namespace {

class Multipath : public ForwardingScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "multipath",
            .help = "Hashes each flow to a downstream neighbor with a nearly shortest path.",
            .options = {{"stretch", 1.1, "The greatest ratio of a path's delay to the least.", 1},
                        {"per_packet", false, "Hashes each packet instead of each flow."}}};
  }

  explicit Multipath(const SchemeOptions& options)
      : stretch_(options.get_float("stretch")), per_packet_(options.get_boolean("per_packet")) {}

  void plan_routes(RoutingContext& context) override {
    context.plan_shortest_paths(&DirectedLink::delay_ns);
  }

  /// Rendezvous hashing: the eligible port with the highest score wins, so a flow keeps its port
  /// when another one becomes ineligible in a later epoch.
  PortIndex choose_port(const ForwardingContext& context, std::span<std::byte>) const override {
    Weight least_weight = kMaxWeight;
    for (const auto [port, weight] : context.downstream_ports)
      least_weight = std::min(least_weight, weight);
    const std::uint64_t hash =
        mix_bits(mix_bits(std::uint64_t{context.router} << 32 | context.flow) +
                 (per_packet_ ? context.packet : 0));
    // A score has the port in its low half, and is 0 if the port is ineligible.
    std::uint64_t best_score = 0;
    for (const auto [port, weight] : context.downstream_ports) {
      const std::uint64_t score = mix_bits(mix_bits(hash + port)) << 32 | port;
      best_score = std::max(best_score, score * (weight <= stretch_ * least_weight));
    }
    return static_cast<PortIndex>(best_score);
  }

  bool is_constant_per_flow() const override { return !per_packet_; }

 private:
  double stretch_;
  bool per_packet_;
};

ORBITWARP_REGISTER_SCHEME(Multipath);

}  // namespace
}  // namespace orbitwarp
