#include "engine/forwarding/route_tracing.h"

#include <vector>

#include "base/prefetch.h"
#include "model/plan/routes/route_walk.h"

namespace orbitwarp {
namespace {

struct Trace : RouteCursor {
  PortIndex port;
  Event* packet;

  bool is_full() const { return hop_count >= packet->get_route_word_count() * kRouteCodesPerWord; }
  void set_code(std::uint32_t code) {
    if (!is_full()) packet->set_route_code(hop_count, code);
  }
};

/// Adds the hop from `trace.router`, and returns true if another may follow. With revisions,
/// it follows the whole path, and removes the route unless every revision keeps it.
bool extend_route(const EpochPlan& plan, bool has_forwarder, Trace& trace) {
  const bool has_revisions = !has_forwarder && !plan.revisions.is_empty();
  if (!trace.is_at_target()) {
    if (trace.port == kNoPort || trace.hop_count >= kMaxHopCount ||
        (has_revisions &&
         plan.revisions.is_port_revised(plan.first_port[trace.router] + trace.port))) {
      if (has_revisions) trace.packet->has_source_route = false;
      return false;
    }
    // A server can have hundreds of ports. The plan gives such a hop, but only without a
    // forwarder can validate_arrival check the codes after it.
    if (trace.port >= kDownlinkCode && has_forwarder) return false;
    trace.set_code(trace.port < kDownlinkCode ? trace.port : kEndCode);
    trace.follow_port(plan, trace.port);
    if (!trace.is_at_target()) return !trace.is_full() || has_revisions;
  }
  if (trace.packet->get_destination() != trace.target) trace.set_code(kDownlinkCode);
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
                                              .packet = trace.endpoint % 2,
                                              .queue_delays_ns = idle_queues,
                                              .hop_count = trace.hop_count});
  }
}

}  // namespace

void trace_routes(const EpochPlan& plan, const Forwarder* forwarder,
                  std::span<Event* const> packets) {
  if (forwarder != nullptr && !forwarder->is_constant_per_flow()) return;
  // The backup of a gateway can shorten a path whose links all stay up.
  const bool may_revise_any_path = !plan.gateway_backups.empty() && !plan.revisions.is_empty();
  std::vector<Trace> traces;
  traces.reserve(packets.size());
  for (const Event* packet : packets) {
    prefetch_access_router(plan, plan.routes.router_count, packet->get_destination());
    prefetch_weighted_path(plan, get_sending_endpoint(packet->get_flow(), packet->get_packet()));
  }
  for (Event* packet : packets) {
    const std::optional start = RouteCursor::start_route(
        plan, get_sending_endpoint(packet->get_flow(), packet->get_packet()), packet->node,
        packet->get_destination());
    packet->has_source_route = false;
    if (!start || may_revise_any_path ||
        std::min(plan.get_backup_start_ns(packet->node),
                 plan.get_backup_start_ns(packet->get_destination())) != kInfiniteTime) {
      continue;
    }
    packet->reset_route();
    // A terminal's uplink is its port 0.
    if (start->hop_count == 1) packet->set_route_code(0, 0);
    traces.push_back({*start, kNoPort, packet});
  }
  // All routes advance by one hop at a time, so that their cache misses overlap.
  for (bool is_first_hop = true; !traces.empty(); is_first_hop = false) {
    for (const Trace& trace : traces)
      prefetch(&plan.routes.low_bytes[plan.routes.get_entry(trace.router, trace.column)]);
    for (Trace& trace : traces) {
      trace.port = trace.get_planned_port(plan);
      prefetch(plan.get_ports(trace.router).data());
    }
    if (is_first_hop) {
      // A terminal sends nothing to a satellite that has no route.
      for (const Trace& trace : traces) {
        if (trace.port == kNoPort && !trace.is_at_target()) trace.packet->has_source_route = false;
      }
    }
    if (forwarder != nullptr) apply_forwarder(plan, *forwarder, traces);
    std::size_t open_count = 0;
    for (Trace trace : traces) {
      if (extend_route(plan, forwarder != nullptr, trace)) traces[open_count++] = trace;
    }
    traces.resize(open_count);
  }
}

}  // namespace orbitwarp
