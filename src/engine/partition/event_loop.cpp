#include "engine/partition/event_loop.h"

namespace orbitwarp {

void EventLoop::begin_epoch(std::span<const NodeId> nodes) {
  router_.begin_epoch();
  state_.access_links.begin_epoch(state_.queue.get_clock_ns());
  queues_.begin_epoch();
  if (model_.failures.has_failure_during(state_.start_ns, state_.end_ns)) schedule_failures(nodes);
}

void EventLoop::schedule_failures(std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) {
    for (const Downtime* failure : model_.failures.get_failures(node)) {
      if (failure->start_ns < state_.resume_ns || failure->start_ns >= state_.end_ns) continue;
      state_.queue.schedule(
          make_node_timer(failure->start_ns, node, NodeTimer::kTransmitterChange));
    }
  }
}

void EventLoop::execute_until(TimeNs bound_ns) {
  CalendarQueue& queue = state_.queue;
  for (execute_bucket(bound_ns); queue.get_bucket_end_ns() < bound_ns; execute_bucket(bound_ns)) {
    if (packet_ends_.is_filled_to(1))
      packet_ends_.record_packets(queues_.get_access_queues().get_complete_ns());
    state_.sources.schedule_packets(
        queue.select_next_bucket(std::min(bound_ns - 1, state_.sources.get_next_time_ns())));
    router_.open_bucket();
    driver_.prepare_calls(queue.get_sorted_events().calls, router_.get_likely_late_calls());
    queues_.begin_bucket(router_.get_transmitters(),
                         LinkEnd::kNeedsChecks |
                             (queue.get_clock_ns() < state_.access_links.get_boundary_setup_end_ns()
                                  ? LinkEnd::kHasSetup
                                  : 0));
  }
  queue.advance_clock(std::max(bound_ns, queue.get_clock_ns()));
}

void EventLoop::execute_bucket(TimeNs bound_ns) {
  CalendarQueue& queue = state_.queue;
  SortedEvents& sorted = queue.get_sorted_events();
  Transmitter* const* const transmitters = router_.get_transmitters();
  bound_ns = std::min(bound_ns, queue.get_bucket_end_ns());
  for (;;) {
    // No other event can precede a sorted one before this time.
    const TimeNs limit_ns =
        std::min({bound_ns, queue.get_late_time_ns(), propagator_.get_earliest_arrival_ns()});
    const TimeNs sorted_ns = sorted.is_empty() ? kInfiniteTime : sorted.get_next_event().time_ns;
    if (sorted_ns < limit_ns) {
      if (!queues_.enqueue_sorted_packets(limit_ns)) {
        route_responses();
        continue;
      }
    } else if (limit_ns == bound_ns) {
      return propagator_.propagate_packets();
    } else if (limit_ns == propagator_.get_earliest_arrival_ns()) {
      propagator_.propagate_copies();
      continue;
    } else if (sorted_ns > limit_ns || queue.is_late_event_next()) {
      Event& event = queue.take_late_event();
      execute_event(event, router_.find_transmitter(event));
      continue;
    } else if (sorted.is_call_next()) {
      queue.advance_clock(sorted_ns);
      driver_.execute_call(*sorted.next_call++);
      route_responses();
      continue;
    }
    const std::size_t position = sorted.position++;
    if (model_.has_packet_decisions) router_.prefetch_decisions();
    execute_event(*sorted.events[position], *transmitters[position]);
  }
}

inline void EventLoop::execute_event(Event& event, Transmitter& planned) {
  state_.queue.advance_clock(event.time_ns);
  if (router_.is_planned(planned)) return forward_packet(event, planned);
  dispatch_event(event);
}

void EventLoop::dispatch_event(Event& event) {
  if (event.is_tcp_call()) {
    driver_.execute_late_call(event);
    return route_responses();
  }
  if (event.is_flow_packet()) return process_packet(event);
  if (event.kind == EventKind::kNodeTimer && event.get_node_timer() == NodeTimer::kResponses) {
    for (Event& packet : exchange_.take_responses(event))
      execute_event(packet, router_.find_transmitter(packet));
    return;
  }
  if (event.kind == EventKind::kNodeTimer && event.get_node_timer() != NodeTimer::kAgentWakeup)
    return expire_transmitter_timer(event);
  if (agents_ == nullptr)
    throw Error("node {} has a control packet but no agent", NodeId{event.node});
  agents_->execute_event(event);
}

void EventLoop::expire_transmitter_timer(const Event& timer) {
  const bool is_dequeue = timer.get_node_timer() == NodeTimer::kDequeue;
  if (!is_dequeue && model_.failures.is_failed(timer.node, timer.time_ns))
    return state_.transmitters.clear_queues(timer.node);
  for (Event& packet : is_dequeue ? queues_.get_access_queues().expire_timer(timer)
                                  : queues_.take_held_packets(timer.node, timer.time_ns))
    execute_event(packet, router_.find_transmitter(packet));
}

void EventLoop::forward_packet(Event& packet, Transmitter& planned) {
  if (planned.has_flag(LinkEnd::kNeedsChecks) &&
      model_.failures.is_failed(packet.node, packet.time_ns)) {
    return packet_ends_.end_packet(packet, Outcome::kNodeFailed);
  }
  if (!state_.transmitters.needs_decision(planned, packet.time_ns))
    return queues_.offer_packet(packet, planned);
  const NodeId target = state_.next_hops.get_target(packet);
  Transmitter* const chosen = agents_ != nullptr
                                  ? agents_->choose_transmitter(packet, &planned, target)
                                  : state_.next_hops.call_forwarder(packet, target);
  if (chosen == nullptr) return packet_ends_.end_packet(packet, Outcome::kNoRoute);
  if (packet.has_source_route && chosen != &planned) packet.has_source_route = false;
  queues_.offer_packet(packet, *chosen);
}

void EventLoop::process_packet(Event& packet) {
  if (model_.failures.is_failed(packet.node, packet.time_ns))
    return packet_ends_.end_packet(packet, Outcome::kNodeFailed);
  if (packet.is_at_destination()) {
    driver_.deliver_ping_packet(packet);
    return route_responses();
  }
  if (packet.hop_count == kMaxHopCount)
    return packet_ends_.end_packet(packet, Outcome::kTtlExpired);
  NextHop next_hop = state_.next_hops.select_next_hop(packet);
  if (next_hop.agent_target != kNoNode)
    next_hop = {agents_->choose_transmitter(packet, next_hop.transmitter, next_hop.agent_target)};
  if (next_hop.transmitter == nullptr) return packet_ends_.end_packet(packet, next_hop.drop_reason);
  queues_.offer_packet(packet, *next_hop.transmitter);
}

void EventLoop::route_responses() {
  driver_.take_responses(
      [this](Event& response) { execute_event(response, router_.find_transmitter(response)); });
}

}  // namespace orbitwarp
