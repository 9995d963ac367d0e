#include "network/route_tracing.h"

#include <vector>

#include "base/prefetch.h"
#include "plan/routes/route_walk.h"

namespace orbitwarp {
namespace {

struct Trace : RouteCursor {
  std::uint16_t hop;
  PortIndex port;
  Event* packet;
};

/// Adds the hop from `trace.router`, and returns true if another may follow.
bool extend_route(const EpochPlan& plan, Trace& trace) {
  SourceRoute& route = trace.packet->route;
  if (trace.port < SourceRoute::kDownlinkCode && trace.hop + 2U < SourceRoute::kMaxLength) {
    route.set_code(trace.hop++, trace.port);
    trace.follow_port(plan, trace.port);
    if (!trace.is_at_target()) return true;
  }
  if (trace.is_at_target() && trace.packet->destination != trace.target) {
    route.set_code(trace.hop++, SourceRoute::kDownlinkCode);
  }
  route.set_code(trace.hop, SourceRoute::kEndCode);
  return false;
}

void apply_forwarder(const EpochPlan& plan, const Forwarder& forwarder, std::span<Trace> traces) {
  for (const Trace& trace : traces) forwarder.prefetch_route(plan, trace.router, trace.column);
  std::vector<TimeNs> idle_queues;
  for (Trace& trace : traces) {
    if (trace.port == kNoPort) continue;
    idle_queues.resize(plan.get_ports(trace.router).size());
    trace.port = forwarder.choose_port(plan, {.router = trace.router,
                                              .target = trace.target,
                                              .flow = trace.packet->get_flow(),
                                              .queue_delays_ns = idle_queues});
  }
}

}  // namespace

void trace_routes(const EpochPlan& plan, const Forwarder* forwarder,
                  std::span<Event* const> packets) {
  if (forwarder != nullptr && !forwarder->is_constant_per_flow()) return;
  std::vector<Trace> traces;
  traces.reserve(packets.size());
  for (Event* packet : packets) {
    if (packet->column == kUnroutableColumn) continue;
    packet->is_source_routed = true;
    const NodeId router = get_access_router(plan, packet->node);
    // A terminal's uplink is its port 0.
    const std::uint16_t hop = router == packet->node ? 0 : 1;
    traces.push_back({{router, get_access_router(plan, packet->destination), packet->column},
                      hop,
                      kNoPort,
                      packet});
  }
  // All routes advance by one hop at a time, so that their cache misses overlap.
  while (!traces.empty()) {
    for (Trace& trace : traces) {
      trace.port = trace.get_planned_port(plan);
      prefetch(plan.get_ports(trace.router).data());
    }
    if (forwarder != nullptr) apply_forwarder(plan, *forwarder, traces);
    std::size_t open_count = 0;
    for (Trace trace : traces) {
      if (extend_route(plan, trace)) traces[open_count++] = trace;
    }
    traces.resize(open_count);
  }
}

}  // namespace orbitwarp
