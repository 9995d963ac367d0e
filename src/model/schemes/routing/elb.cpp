// Explicit load balancing: a congested router asks its neighbors to divert a share of the packets
// that they would send through it.
//
// The share grows linearly with the occupancy of the router's fullest queue. A diverted packet goes
// to a neighbor that is strictly closer to the target, so it cannot loop.
#include <map>
#include <stdexcept>

#include "orbitwarp/distributed.h"

namespace orbitwarp {
namespace {

/// Every other timer has the id of a neighbor, and ends the validity of its advertisement.
constexpr TimerId kAdvertisementTimer = kNoNode;
/// The message that withdraws an advertisement can be lost.
constexpr int kValidIntervalCount = 3;

struct ElbSettings {
  double low_occupancy;
  double high_occupancy;
  double max_share;
  TimeNs interval_ns;
};

class ElbAgent : public RouterAgent {
 public:
  explicit ElbAgent(const ElbSettings& settings) : settings_(settings) {}

  void declare_state(StateArchive& archive) override { archive(is_congested_, neighbor_shares_); }

  void begin_epoch(RouterContext& context) override {
    for (const RouterPort& port : context.get_ports()) update_bypass_limit(context, port.neighbor);
  }

  void handle_link_change(RouterContext& context, NodeId neighbor, LinkChange) override {
    set_neighbor_share(context, neighbor, 0);
  }

  void handle_message(RouterContext& context, NodeId sender, std::string_view content) override {
    double share = 0;
    decode_message(content, share);
    set_neighbor_share(context, sender, share);
  }

  void handle_timer(RouterContext& context, TimerId timer) override {
    if (timer == kAdvertisementTimer) return advertise_share(context);
    set_neighbor_share(context, timer, 0);
  }

  PortIndex choose_port(RouterContext& context, RoutedPacket& packet) override {
    if (packet.planned_port == kNoPort) return kNoPort;
    PortIndex port = is_diverted(context, packet) ? find_detour(context, packet) : kNoPort;
    if (port == kNoPort) port = packet.planned_port;
    if (!context.get_ports()[port].is_up) return kNoPort;
    if (!is_congested_ && compute_share(context, port) > 0) advertise_share(context);
    return port;
  }

 private:
  TimeNs get_low_delay_ns(const RouterPort& port) const {
    return static_cast<TimeNs>(settings_.low_occupancy * port.max_queue_delay_ns);
  }

  /// The share that the queue of `port` calls for.
  double compute_share(const RouterContext& context, PortIndex port) const {
    const RouterPort& link = context.get_ports()[port];
    const TimeNs excess_ns = context.get_queue_delay_ns(port) - get_low_delay_ns(link);
    if (excess_ns <= 0) return 0;
    const double range_ns =
        (settings_.high_occupancy - settings_.low_occupancy) * link.max_queue_delay_ns;
    return settings_.max_share * excess_ns / std::max<double>(range_ns, excess_ns);
  }

  void advertise_share(RouterContext& context) {
    const std::span ports = context.get_ports();
    double share = 0;
    for (PortIndex port = 0; port < ports.size(); ++port) {
      share = std::max(share, compute_share(context, port));
    }
    for (PortIndex port = 0; port < ports.size(); ++port) {
      if (ports[port].is_up) context.send_message(port, encode_message(share));
    }
    is_congested_ = share > 0;
    if (is_congested_) context.set_timer(kAdvertisementTimer, settings_.interval_ns);
  }

  void set_neighbor_share(RouterContext& context, NodeId neighbor, double share) {
    if (share > 0) {
      neighbor_shares_[neighbor] = share;
      context.set_timer(neighbor, kValidIntervalCount * settings_.interval_ns);
    } else {
      neighbor_shares_.erase(neighbor);
      context.cancel_timer(neighbor);
    }
    update_bypass_limit(context, neighbor);
  }

  void update_bypass_limit(RouterContext& context, NodeId neighbor) const {
    const PortIndex port = context.find_port(neighbor);
    if (port == kNoPort) return;
    const RouterPort& link = context.get_ports()[port];
    const bool may_divert = !link.is_up || neighbor_shares_.contains(neighbor);
    context.set_bypass_limit(port, may_divert ? kNoBypass : get_low_delay_ns(link));
  }

  bool is_diverted(const RouterContext& context, const RoutedPacket& packet) const {
    const RouterPort& planned = context.get_ports()[packet.planned_port];
    if (!planned.is_up) return true;
    const auto share = neighbor_shares_.find(planned.neighbor);
    return share != neighbor_shares_.end() && planned.neighbor != packet.target &&
           context.create_random_stream(packet.flow).draw_uniform() < share->second;
  }

  /// The uncongested downstream neighbor with the shortest path, or kNoPort.
  PortIndex find_detour(const RouterContext& context, const RoutedPacket& packet) const {
    const TargetDistances distances = context.get_planned_distances(packet.target);
    std::pair best(kMaxWeight, kNoPort);
    for (PortIndex port = 0; port < context.get_ports().size(); ++port) {
      const RouterPort& link = context.get_ports()[port];
      if (context.is_usable(port, packet.target) && !neighbor_shares_.contains(link.neighbor) &&
          distances[link.neighbor] < distances[context.get_router()]) {
        best = std::min(best, {link.delay_ns + distances[link.neighbor], port});
      }
    }
    return best.second;
  }

  const ElbSettings& settings_;
  bool is_congested_ = false;
  /// The positive shares that neighbors have advertised.
  std::map<NodeId, double> neighbor_shares_;
};

class Elb : public DistributedScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {
        .name = "elb",
        .help = "Explicit load balancing: a congested router asks its neighbors to divert packets.",
        .options = {
            {"low_occupancy", 0.25, "A router is congested above this share of a queue.", 0, 1},
            {"high_occupancy", 0.75, "The occupancy at which it asks for max_share.", 0, 1},
            {"max_share", 0.5, "The greatest share of packets that a neighbor diverts.", 0, 1},
            {"interval_ms", 10.0, "The time between advertisements.", 0.01, 1e6}}};
  }

  explicit Elb(const SchemeOptions& options)
      : settings_{options.get_float("low_occupancy"), options.get_float("high_occupancy"),
                  options.get_float("max_share"),
                  std::llround(options.get_float("interval_ms") * kMillisecond)} {
    if (settings_.low_occupancy > settings_.high_occupancy) {
      throw std::invalid_argument("low_occupancy exceeds high_occupancy");
    }
  }

  std::unique_ptr<RouterAgent> create_agent() const override {
    return std::make_unique<ElbAgent>(settings_);
  }
  bool declares_all_agent_state() const override { return true; }

 private:
  ElbSettings settings_;
};

ORBITWARP_REGISTER_SCHEME(Elb);

}  // namespace
}  // namespace orbitwarp
