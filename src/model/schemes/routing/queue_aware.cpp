#include <algorithm>

#include "orbitwarp/forwarding.h"

namespace orbitwarp {
namespace {

class QueueAware : public ForwardingScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "queue_aware",
            .help = "For each packet, the downstream neighbor of least queueing plus path delay."};
  }

  void plan_routes(RoutingContext& context) override {
    context.plan_shortest_paths(&DirectedLink::delay_ns);
  }

  PortIndex choose_port(const ForwardingContext& context, std::span<std::byte>) const override {
    PortIndex best_port = kNoPort;
    TimeNs best_delay_ns = kInfiniteTime;
    for (const auto [port, path_delay_ns] : context.downstream_ports) {
      const TimeNs delay_ns = context.queue_delays_ns[port] + path_delay_ns;
      // A branch here would be unpredictable.
      best_port += (port - best_port) * (delay_ns < best_delay_ns);
      best_delay_ns = std::min(best_delay_ns, delay_ns);
    }
    return best_port;
  }

  // The planned port is the lowest one of least path delay.
  bool keeps_idle_planned_port() const override { return true; }
};

ORBITWARP_REGISTER_SCHEME(QueueAware);

}  // namespace
}  // namespace orbitwarp
