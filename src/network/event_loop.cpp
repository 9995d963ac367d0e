#include "network/event_loop.h"

#include "base/instruction_set.h"
#include "network/busy_port_prefetcher.h"

namespace orbitwarp {
namespace {

constexpr std::uint32_t kMaxHopCount = 255;
constexpr TimeNs kMinSourceStepNs = 2 * kMillisecond;

/// True if the event is a packet that may have a next hop.
bool is_routable(const Event& event) {
  return event.node != event.destination && event.kind <= EventKind::kRoute &&
         event.column != kUnroutableColumn && event.hop_count != kMaxHopCount;
}

bool is_delivery(const Event& event) {
  return event.kind == EventKind::kArrival && event.node == event.destination;
}

bool reaches_endpoint(const Event& event) {
  return is_delivery(event) || event.kind == EventKind::kTcpTimer;
}

}  // namespace

void EventLoop::begin_epoch(std::span<const NodeId> nodes) {
  route_lookup_count_ = 0;
  const TimeNs setup_end_ns =
      state_.start_ns +
      std::ranges::max_element(model_.link_classes, {}, &LinkClass::setup_ns)->setup_ns;
  const bool has_failure = model_.failures.has_failure_during(state_.start_ns, state_.end_ns);
  const TimeNs convergence_ns = state_.next_hops.get_convergence_ns();
  planned_route_start_ns_ = agents_ == nullptr ? convergence_ns : kInfiniteTime;
  redirection_start_ns_ = agents_ == nullptr || has_failure ? kInfiniteTime : convergence_ns;
  converging_loop_end_ns_ = agents_ == nullptr && model_.forwarder == nullptr ? convergence_ns : 0;
  fast_path_start_ns_ = std::max(planned_route_start_ns_, setup_end_ns);
  if (has_failure) schedule_failures(nodes);
}

void EventLoop::schedule_failures(std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) {
    for (const Downtime* failure : model_.failures.get_failures(node)) {
      if (failure->start_ns < state_.start_ns || failure->start_ns >= state_.end_ns) continue;
      state_.queue.schedule(state_.queue.store(
          {.time_ns = failure->start_ns, .node = node, .kind = EventKind::kNodeFailure}));
    }
  }
}

void EventLoop::run_pipeline(TimeNs bound_ns, auto preload, auto resolve, auto execute) {
  for (TimeNs step_end_ns = 0; step_end_ns < bound_ns;) {
    // Each interruption of the queue drains its pipeline, so a step covers many blocks.
    step_end_ns = std::min(bound_ns, state_.sources.get_next_time_ns() + kMinSourceStepNs);
    while (state_.sources.get_next_time_ns() < step_end_ns) state_.sources.schedule_next_block();
    state_.next_hops.copy_routes_if_due(route_lookup_count_);
    state_.queue.execute_until(step_end_ns, preload, resolve, execute,
                               [this] { propagator_.propagate_packets(); });
  }
}

// The fast path is inlined into these loops. Functions off that path are marked noinline.
ORBITWARP_HOT_LOOP void EventLoop::run_event_loop(TimeNs bound_ns) {
  run_pipeline(
      bound_ns, [this](const Event& event) { preload_event(event); },
      [this](const Event& event) { return resolve_event(event); },
      [this](Event& event, Transmitter* planned) { execute_event(event, planned); });
}

ORBITWARP_HOT_LOOP void EventLoop::run_converging_loop(TimeNs bound_ns) {
  const auto preload = [this](const Event& event) {
    if (!is_routable(event)) return preload_event(event);
    state_.next_hops.prefetch_converging_route(event);
  };
  const auto resolve = [this](const Event& event) {
    if (!is_routable(event)) return resolve_event(event);
    ++route_lookup_count_;
    Transmitter* const transmitter = state_.next_hops.find_converging_transmitter(event);
    if (transmitter != nullptr) prefetch(transmitter);
    return transmitter;
  };
  run_pipeline(bound_ns, preload, resolve, [this](Event& event, Transmitter* transmitter) {
    if (transmitter == nullptr || is_sender_failed(event, *transmitter))
      return dispatch_event(event, nullptr);
    event.is_source_routed = false;
    offer_packet(event, *transmitter);
  });
}

ORBITWARP_HOT_LOOP void EventLoop::run_busy_port_loop(TimeNs bound_ns) {
  const NodeId router_count = model_.scenario.get_router_count();
  BusyPortPrefetcher prefetcher(state_.next_hops, router_count);
  const auto preload = [this](const Event& event) { preload_event(event); };
  const auto resolve = [&](const Event& event) {
    Transmitter* const planned = resolve_event(event);
    prefetcher.add_event(event, planned);
    return planned;
  };
  run_pipeline(bound_ns, preload, resolve, [&](Event& event, Transmitter* planned) {
    if (planned != nullptr && planned->busy_until_ns > event.time_ns && event.node < router_count)
      return process_packet(event, planned);
    execute_event(event, planned);
  });
}

ORBITWARP_HOT_LOOP void EventLoop::run_agent_loop(TimeNs bound_ns) {
  const auto preload = [this](const Event& event) {
    agents_->prefetch_addresses(event.node);
    preload_event(event);
  };
  const auto resolve = [this](const Event& event) {
    agents_->prefetch_router(event.node);
    return resolve_event(event);
  };
  run_pipeline(bound_ns, preload, resolve,
               [this](Event& event, Transmitter* planned) { dispatch_event(event, planned); });
}

void EventLoop::execute_until(TimeNs bound_ns) {
  if (agents_ != nullptr && !agents_->has_bypass()) return run_agent_loop(bound_ns);
  if (state_.queue.get_clock_ns() < converging_loop_end_ns_) {
    run_converging_loop(std::min(bound_ns, converging_loop_end_ns_));
    if (bound_ns <= converging_loop_end_ns_) return;
  }
  if (model_.forwarder != model_.unconditional_forwarder) return run_busy_port_loop(bound_ns);
  run_event_loop(bound_ns);
}

void EventLoop::preload_event(const Event& event) const {
  if (event.is_source_routed) [[likely]] {
    state_.transmitters.prefetch_first(event.node);
    state_.transmitters.prefetch_first(event.destination);
  } else if (is_routable(event)) {
    state_.next_hops.prefetch_route(event);
  } else if (reaches_endpoint(event) && state_.endpoints.is_tcp(event)) {
    state_.endpoints.prefetch_tcp_location(event);
    state_.transmitters.prefetch_first(event.node);
  }
}

Transmitter* EventLoop::resolve_event(const Event& event) {
  if (event.is_source_routed) [[likely]] {
    return state_.transmitters.follow_source_route(event);
  }
  if (!is_routable(event)) {
    if (reaches_endpoint(event) && state_.endpoints.is_tcp(event)) {
      state_.endpoints.prefetch_tcp_endpoint(event);
      // A terminal responds over this transmitter.
      prefetch(state_.transmitters.get_first(event.node));
    }
    return nullptr;
  }
  if (model_.unconditional_forwarder != nullptr) {
    state_.next_hops.prefetch_forwarder_input(event);
    return nullptr;
  }
  ++route_lookup_count_;
  Transmitter* planned = state_.next_hops.get_planned_transmitter(event);
  prefetch(planned);
  return planned;
}

bool EventLoop::is_sender_failed(const Event& packet, const Transmitter& transmitter) const {
  if (!transmitter.needs_checks) [[likely]] {
    return false;
  }
  return model_.failures.is_failed(packet.node, packet.time_ns);
}

void EventLoop::execute_event(Event& event, Transmitter* planned) {
  if (planned == nullptr || event.time_ns < fast_path_start_ns_ ||
      is_sender_failed(event, *planned)) [[unlikely]] {
    return dispatch_event(event, planned);
  }
  enqueue_packet(event, *planned);
}

[[gnu::noinline]] void EventLoop::dispatch_event(Event& event, Transmitter* planned) {
  if (event.time_ns >= planned_route_start_ns_ &&
      !model_.failures.is_failed(event.node, event.time_ns)) {
    if (is_delivery(event)) return deliver_packet(event);
    if (planned != nullptr) return offer_packet(event, *planned);
  } else if (event.time_ns >= redirection_start_ns_) {
    if (is_delivery(event)) return deliver_packet(event);
    if (planned != nullptr) return redirect_packet(event, *planned);
  }
  switch (event.kind) {
    case EventKind::kArrival:
    case EventKind::kRoute:
      return process_packet(event);
    case EventKind::kDrop:
      return packet_ends_.end_packet(event, static_cast<Outcome>(event.outcome));
    case EventKind::kTcpTimer:
      route_responses(state_.endpoints.expire_timer(event));
      return state_.queue.release(event);
    case EventKind::kNodeFailure:
      state_.transmitters.clear_queues(event.node);
      return state_.queue.release(event);
    case EventKind::kControlOffer:
    case EventKind::kControlArrival:
    case EventKind::kAgentWakeup:
      if (agents_ != nullptr) return agents_->execute_event(event);
      [[fallthrough]];
    case EventKind::kFragment:
      throw Error("node {} cannot execute an event of kind {}", NodeId{event.node},
                  static_cast<int>(event.kind));
  }
}

[[gnu::noinline]] void EventLoop::redirect_packet(Event& packet, Transmitter& planned) {
  Transmitter* const transmitter = agents_->redirect_packet(packet, planned);
  if (transmitter == nullptr) return packet_ends_.end_packet(packet, Outcome::kNoRoute);
  offer_packet(packet, *transmitter);
}

[[gnu::noinline]] void EventLoop::process_packet(Event& packet, const Transmitter* planned) {
  if (model_.failures.is_failed(packet.node, packet.time_ns)) {
    return packet_ends_.end_packet(packet, Outcome::kNodeFailed);
  }
  if (packet.node == packet.destination) return deliver_packet(packet);
  const bool was_source_routed = packet.is_source_routed;
  packet.is_source_routed = false;
  if (packet.hop_count == kMaxHopCount)
    return packet_ends_.end_packet(packet, Outcome::kTtlExpired);
  const NextHop next_hop = agents_ != nullptr ? agents_->select_next_hop(packet)
                                              : state_.next_hops.select_next_hop(packet);
  if (next_hop.transmitter == nullptr) return packet_ends_.end_packet(packet, next_hop.drop_reason);
  if (next_hop.transmitter == planned) packet.is_source_routed = was_source_routed;
  offer_packet(packet, *next_hop.transmitter);
}

inline void EventLoop::deliver_packet(Event& packet) {
  route_responses(state_.endpoints.deliver_packet(packet));
  packet_ends_.end_packet(packet, Outcome::kDelivered);
}

inline void EventLoop::route_responses(std::span<const Event> responses) {
  for (const Event& response : responses) process_packet(state_.queue.store(response));
}

[[gnu::flatten]] void EventLoop::offer_packet(Event& packet, Transmitter& transmitter) {
  const LinkClass& link_class = model_.link_classes[transmitter.link_class];
  const TimeNs setup_end_ns = state_.start_ns + link_class.setup_ns;
  if (packet.time_ns >= setup_end_ns || !transmitter.is_new)
    return enqueue_packet(packet, transmitter);
  if (!link_class.hold_during_setup) return packet_ends_.end_packet(packet, Outcome::kLinkSetup);
  if (!scheduler_.drop_at_failure(packet, setup_end_ns))
    scheduler_.schedule_packet(packet, setup_end_ns, EventKind::kRoute);
}

void EventLoop::enqueue_packet(Event& packet, Transmitter& transmitter) {
  const LinkClass& link_class = model_.link_classes[transmitter.link_class];
  const TimeNs now_ns = packet.time_ns;
  TimeNs& busy_until_ns = state_.transmitters.get_busy_until_ns(transmitter);
  const TimeNs wait_ns = std::max(busy_until_ns, now_ns) - now_ns;
  if (wait_ns > transmitter.max_queue_ns) [[unlikely]] {
    if (wait_ns > link_class.max_wait_ns) {
      state_.transmitters.count_drop(transmitter);
      return packet_ends_.end_packet(packet, Outcome::kQueueFull);
    }
    transmitter.max_queue_ns = wait_ns;
  }
  const TimeNs send_ns = now_ns + wait_ns + link_class.serialization_ns[packet.size_bytes];
  busy_until_ns = send_ns;
  if (transmitter.needs_checks || send_ns >= state_.end_ns) [[unlikely]] {
    return send_unless_failed(packet, transmitter, send_ns);
  }
  propagator_.add_sent_packet(packet, transmitter, now_ns, send_ns);
}

[[gnu::noinline]] void EventLoop::send_unless_failed(Event& packet, Transmitter& transmitter,
                                                     TimeNs send_ns) {
  if (!scheduler_.drop_at_failure(packet, send_ns))
    propagator_.send_packet(packet, transmitter, packet.time_ns, send_ns);
}

}  // namespace orbitwarp
