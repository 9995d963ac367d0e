#include "model/plan/routes/scheme_forwarder.h"

#include "base/current_exception.h"
#include "model/plan/routes/downstream_cache.h"
#include "model/plan/routes/path_lookup.h"
#include "model/plan/routes/revised_routes.h"

namespace orbitwarp {
namespace {

bool can_receive(const ForwardingPort& port, NodeId target) {
  return port.neighbor_can_relay || port.neighbor == target;
}

[[noreturn]] void throw_invalid_port(const ForwardingContext& context, PortIndex port) {
  if (port >= context.ports.size()) {
    throw Error("the next hop of node {} toward node {} is not a neighbor: port {} of {} ports",
                context.router, context.target, port, context.ports.size());
  }
  throw Error("the next hop of node {} toward node {} is node {}, a gateway that does not relay",
              context.router, context.target, context.ports[port].neighbor);
}

class SchemeForwarder final : public Forwarder {
 public:
  SchemeForwarder(SchemeInstance<RoutingScheme> instance, const ForwardingScheme& scheme,
                  bool all_routers_relay)
      : instance_(std::move(instance)), scheme_(scheme), all_routers_relay_(all_routers_relay) {}

  std::size_t get_node_state_bytes() const override { return scheme_.get_node_state_bytes(); }

  bool is_constant_per_flow() const override {
    return scheme_.is_constant_per_flow() && get_node_state_bytes() == 0;
  }

  // A route that is traced once per flow needs no call at all.
  bool keeps_idle_planned_port() const override {
    return scheme_.keeps_idle_planned_port() && !is_constant_per_flow();
  }

  PortIndex choose_port(const EpochPlan& plan, const ForwardingRequest& request) const override {
    routes_.select_plan(plan);
    // Assignments, because GCC would clear a new struct with `rep stos`, which is slow to start.
    ForwardingContext& context = context_;
    context.router = request.router;
    context.target = request.target;
    context.flow = request.flow;
    context.packet = request.packet;
    context.size_bytes = request.size_bytes;
    context.time_ns = request.time_ns;
    context.ports = routes_.get_ports(request.revision, request.router);
    context.queue_delays_ns = request.queue_delays_ns.first(context.ports.size());
    context.distances = routes_.get_distances(request.revision, request.target);
    load_route(plan, request.revision, context);
    if (context.planned_port == kNoPort) return kNoPort;
    context.planned_port =
        apply_weighted_path(plan,
                            {request.router, request.target,
                             get_sending_endpoint(request.flow, request.packet), request.hop_count},
                            context.planned_port, request.revision);
    context.planned_bytes = plan.planned_bytes;
    return instance_.call_with_error_context(plan.epoch, [&] {
      const PortIndex port = call_scheme(context, request.node_state);
      // Reading the port is often a cache miss, and needless if every router relays.
      if (port < context.ports.size() &&
          (all_routers_relay_ || can_receive(context.ports[port], context.target)))
        return port;
      if (port == kNoPort) return port;
      throw_invalid_port(context, port);
    });
  }

  void prefetch_route(const EpochPlan& /*plan*/, NodeId router,
                      std::uint32_t column) const override {
    __builtin_prefetch(cache_.get_home_slot(DownstreamCache::make_key(0, router, column)));
  }

 private:
  PortIndex call_scheme(const ForwardingContext& context, std::span<std::byte> node_state) const {
    try {
      return scheme_.choose_port(context, node_state);
    } catch (...) {
      throw Error("node {} at {} ns: {}", context.router, context.time_ns,
                  describe_current_exception());
    }
  }

  /// Sets the planned port and the downstream ports of `context`.
  void load_route(const EpochPlan& plan, std::uint32_t revision, ForwardingContext& context) const {
    cache_.select_epoch(plan.epoch);
    const std::uint64_t key =
        DownstreamCache::make_key(revision, context.router, plan.routes.columns[context.target]);
    const DownstreamCache::Entry* entry = cache_.find_entry(key);
    if (entry == nullptr) [[unlikely]] {
      context.planned_port = routes_.get_next_port(revision, context.router, context.target);
      if (context.planned_port == kNoPort) return;
      context.downstream_ports = find_downstream_ports(context);
      cache_.insert_entry(key, context.planned_port, context.downstream_ports);
      return;
    }
#pragma GCC unroll 4
    for (std::size_t index = 0; index < DownstreamCache::kMaxPorts; ++index) {
      downstream_ports_[index] = {entry->ports[index], entry->path_weights[index]};
    }
    context.planned_port = entry->planned_port;
    context.downstream_ports = {downstream_ports_.data(), entry->port_count};
  }

  std::span<const DownstreamPort> find_downstream_ports(const ForwardingContext& context) const {
    if (context.distances.is_empty()) return {};
    downstream_ports_.resize(std::max(downstream_ports_.size(), context.ports.size()));
    std::size_t count = 0;
    for (PortIndex port = 0; port < context.ports.size(); ++port) {
      const Weight distance = context.distances[context.ports[port].neighbor];
      downstream_ports_[count] = {port, context.ports[port].weight + distance};
      count += context.is_usable(port) && distance < context.distances[context.router];
    }
    return {downstream_ports_.data(), count};
  }

  SchemeInstance<RoutingScheme> instance_;
  const ForwardingScheme& scheme_;
  bool all_routers_relay_;
  // None of these can change a result.
  mutable ForwardingContext context_{.distances = {nullptr, nullptr}};
  mutable RevisedRoutes routes_;
  mutable DownstreamCache cache_;
  mutable std::vector<DownstreamPort> downstream_ports_ =
      std::vector<DownstreamPort>(DownstreamCache::kMaxPorts);
};

}  // namespace

std::unique_ptr<Forwarder> create_forwarder(SchemeInstance<RoutingScheme> instance,
                                            bool all_routers_relay) {
  const auto* scheme = dynamic_cast<const ForwardingScheme*>(instance.scheme.get());
  if (scheme == nullptr) return nullptr;
  return std::make_unique<SchemeForwarder>(std::move(instance), *scheme, all_routers_relay);
}

}  // namespace orbitwarp
