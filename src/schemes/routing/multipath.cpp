#include <algorithm>

#include "orbitwarp/forwarding.h"

namespace orbitwarp {
namespace {

/// Folds the 128-bit product of `value` and 2^64 over the golden ratio.
std::uint64_t mix_bits(std::uint64_t value) {
  const __uint128_t product = static_cast<__uint128_t>(value) * 0x9e3779b97f4a7c15;
  return static_cast<std::uint64_t>(product ^ product >> 64);
}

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
