#include "engine/link/access_queues.h"

#include "engine/link/control_ordinal.h"

namespace orbitwarp {

AccessQueues::Service AccessQueues::select_service(const Transmitter& transmitter) const {
  const bool has_rules = transmitter.has_flag(LinkEnd::kHasAccessRules);
  if (has_rules && links_.is_scheduled(transmitter)) return Service::kGrants;
  if (state_.model.link_classes[transmitter.link.link_class].queue.is_drop_tail() ||
      table_.get_link_index(transmitter) == kNoLink) {
    return Service::kNoQueue;
  }
  if (has_rules && links_.has_rate_trace(transmitter)) return Service::kRateTrace;
  // The grants of the primary links would keep the transmitter of a secondary one busy forever.
  const Scenario& scenario = state_.model.scenario;
  const NodeId sender = table_.get_sender(transmitter);
  const NodeId receiver = transmitter.link.receiver;
  const bool has_frames =
      std::max(sender, receiver) >= scenario.get_router_count() &&
      scenario.terminals.access.directions[get_direction(sender, receiver)].schedule;
  return has_frames ? Service::kNoQueue : Service::kTransmitter;
}

std::uint8_t AccessQueues::compute_lag_ticks(const Transmitter& transmitter) const {
  // About 2 ms. A longer lag gains nothing (journal/queue-disciplines.md).
  constexpr std::uint8_t kMaxLagTicks = 32;
  if (!transmitter.has_flag(LinkEnd::kIsLocal) || transmitter.has_flag(LinkEnd::kNeedsChecks))
    return 0;
  std::uint8_t ticks = kMaxLagTicks;
  // Every arrival must still follow the bucket of the timer.
  while (ticks > 0 && !transmitter.curve.is_certainly_above(
                          (TimeNs{ticks} << kLagTickBits) + state_.queue.get_bucket_ns(),
                          state_.end_ns - state_.start_ns)) {
    ticks /= 2;
  }
  return ticks;
}

void AccessQueues::add_transmitter(Transmitter& transmitter, Service service) {
  const NetworkModel& model = state_.model;
  const bool is_downlink = transmitter.link.queue_index != table_.get_index(transmitter);
  const bool is_shared = is_downlink && service == Service::kTransmitter;
  has_own_downlinks_ |= is_downlink && !is_shared;
  const std::size_t index =
      is_shared ? transmitter.link.queue_index : table_.get_index(transmitter);
  if (index >= queues_.size()) queues_.resize(index + 1, {});
  Queue& queue = queues_[index];
  if (queue.service == Service::kNoQueue) {
    queue.service = service;
    queue.link_class = transmitter.link.link_class;
    queue.limit_bytes = model.link_classes[queue.link_class].queue_bytes;
    queue.is_observed =
        (model.forwarder != nullptr || model.has_packet_decisions) &&
        std::max<NodeId>(table_.get_sender(transmitter), transmitter.link.receiver) <
            model.scenario.get_router_count();
    queue.lag_ticks = service == Service::kTransmitter && !queue.is_observed ? UINT8_MAX : 0;
    if (is_shared) {
      const EpochPlan& plan = table_.get_plan();
      const std::uint32_t downlink = plan.get_downlink_index(table_.get_link_index(transmitter));
      queue.limit_bytes =
          get_queue_bytes(model.scenario.terminals.queue_bytes,
                          model.scenario.beams ? plan.cell_downlinks[downlink].rate_bps
                                               : model.scenario.terminals.downlink_bps);
    }
  }
  if (queue.lag_ticks > 0)
    queue.lag_ticks = std::min(queue.lag_ticks, compute_lag_ticks(transmitter));
  max_lag_ns_ = std::max(max_lag_ns_, TimeNs{queue.lag_ticks} << kLagTickBits);
  queue.has_link_rules |= transmitter.has_flag(LinkEnd::kHasAccessRules);
  transmitter.link.flags |= LinkEnd::kHasAccessRules;
}

void AccessQueues::begin_epoch() {
  if (!is_used_) return;
  queues_.clear();
  disciplines_.clear();
  has_own_downlinks_ = false;
  max_lag_ns_ = 0;
  for (Transmitter& transmitter : table_.get_transmitters()) {
    if (const Service service = select_service(transmitter); service != Service::kNoQueue)
      add_transmitter(transmitter, service);
  }
}

void AccessQueues::prefetch_backlogs(const HopBatch& batch, HopMask stopped_hops) {
  for_each_hop(has_disciplines_ ? batch.access_hops : 0, [&](std::size_t hop) {
    prefetch(&queues_[std::min<std::size_t>(batch.links[hop].queue_index, queues_.size() - 1)]);
  });
  HopBatch::Column<QueueDisciplines::BacklogIndex> indices;
  std::size_t count = 0;
  for_each_hop(stopped_hops, [&](std::size_t hop) {
    const Event& event = *batch.packets[hop];
    // This also excludes kRecallTimer, and the timers of earlier epochs that may pad a batch.
    const auto index = event.get_payload<std::uint64_t>();
    if (event.kind != EventKind::kNodeTimer || event.get_node_timer() != NodeTimer::kDequeue ||
        index >= queues_.size())
      return;
    prefetch(table_.get_array() + index);
    indices[count] = queues_[index].backlog_index;
    count += queues_[index].has_backlog() ? 1 : 0;
  });
  disciplines_.prefetch_backlogs(std::span(indices).first(count));
}

TimeNs AccessQueues::get_last_send_ns(const Queue& queue) {
  const Transmitter& server = get_server(queue);
  return queue.service == Service::kTransmitter ? server.busy_until_ns
                                                : links_.get_last_send_ns(server);
}

inline bool AccessQueues::accepts_packet(const Queue& queue, TimeNs now_ns) {
  return queue.service == Service::kGrants ? links_.accepts_request(get_server(queue), now_ns)
                                           : get_last_send_ns(queue) <= now_ns;
}

void AccessQueues::open_backlog(Queue& queue) {
  if (queue.has_backlog()) return;
  queue.backlog_index = disciplines_.open_backlog(get_index(queue), get_settings(queue));
  if (queue.service == Service::kGrants) links_.set_backlog(get_server(queue), true);
}

void AccessQueues::close_backlog(Queue& queue, TimeNs now_ns) {
  if (!queue.has_backlog()) return;
  disciplines_.close_backlog(std::exchange(queue.backlog_index, QueueDisciplines::kNone), now_ns);
  if (queue.service == Service::kGrants) links_.set_backlog(get_server(queue), false);
}

void AccessQueues::close_idle_backlog(Queue& queue, TimeNs now_ns) {
  if (queue.has_backlog() && !has_packets(queue) &&
      (!get_settings(queue).has_codel() || get_last_send_ns(queue) <= now_ns)) {
    close_backlog(queue, now_ns);
  }
}

void AccessQueues::publish_stored_bytes(const Queue& queue) {
  if (queue.is_observed)
    table_.set_stored_bytes(get_server(queue), disciplines_.get_size_bytes(queue.backlog_index));
}

inline void AccessQueues::send_packet(const Event& packet, Transmitter& transmitter,
                                      TimeNs send_ns) {
  if (transmitter.has_flag(LinkEnd::kNeedsChecks) && scheduler_.drop_at_failure(packet, send_ns))
    return;
  if (packet.is_flow_packet()) return propagator_.send_packet(packet, transmitter, send_ns);
  Event message = packet;
  message.key = make_control_key(packet.node, make_control_ordinal(transmitter));
  propagator_.send_packet(message, transmitter, send_ns);
}

void AccessQueues::append_packet(const Event& packet, Transmitter& transmitter) {
  const TimeNs now_ns = packet.time_ns;
  TimeNs send_ns = AccessLinks::kRefused;
  Transmitter& server = table_.get_queue(transmitter);
  if (links_.has_rules(transmitter)) {
    send_ns = links_.queue_packet(transmitter, packet, now_ns);
  } else if (const TimeNs wait_ns = server.get_wait_ns(now_ns);
             wait_ns == 0 || wait_ns <= table_.get_max_wait_ns(transmitter)) {
    transmitter.record_wait(wait_ns);
    send_ns = server.append_packet(
        now_ns, table_.get_queue_parameters(transmitter, packet.size_bytes).get_time());
  }
  if (send_ns == AccessLinks::kRefused) return drop_at_full_queue_(packet, transmitter);
  send_packet(packet, transmitter, send_ns);
}

inline void AccessQueues::store_packet(Queue& queue, const Event& packet,
                                       Transmitter& transmitter) {
  const TimeNs now_ns = packet.time_ns;
  open_backlog(queue);
  const std::int64_t limit_bytes = queue.service == Service::kTransmitter
                                       ? queue.limit_bytes
                                       : links_.get_queue_bytes(transmitter, now_ns);
  if (!disciplines_.add_packet(queue.backlog_index, packet, table_.get_index(transmitter),
                               limit_bytes))
    drop_at_full_queue_(packet, transmitter);
  for (const Slot slot : disciplines_.get_drops()) {
    store_.get_packet(slot).time_ns = now_ns;
    drop_at_full_queue_(store_.get_packet(slot), get_transmitter(slot));
  }
  disciplines_.get_drops().clear();
  publish_stored_bytes(queue);
  if (!queue.has_timer) start_timer(queue, packet.node, now_ns);
}

void AccessQueues::offer_packet(const Event& packet, Transmitter& transmitter) {
  Queue* const queue = find_queue(transmitter);
  if (queue == nullptr) return append_packet(packet, transmitter);
  // Requests keep the order of their timers, since terminals share the capacity.
  if (queue->service != Service::kGrants && get_last_send_ns(*queue) <= packet.time_ns)
    dequeue_packets(*queue, packet.time_ns);
  if (!has_packets(*queue) && accepts_packet(*queue, packet.time_ns)) {
    close_backlog(*queue, packet.time_ns);
  } else if (packet.is_flow_packet()) {
    return store_packet(*queue, packet, transmitter);
  }
  append_packet(packet, transmitter);
}

void AccessQueues::dequeue_packets(Queue& queue, TimeNs until_ns) {
  Transmitter& server = get_server(queue);
  while (has_packets(queue) && accepts_packet(queue, until_ns)) {
    const TimeNs now_ns = queue.service == Service::kGrants
                              ? until_ns
                              : std::max(get_last_send_ns(queue), state_.resume_ns);
    const Slot slot = disciplines_.take_packet(queue.backlog_index, now_ns);
    for (const Slot dropped_slot : disciplines_.get_drops()) {
      table_.count_drop(get_transmitter(dropped_slot));
      scheduler_.schedule_drop(store_.get_packet(dropped_slot), now_ns, Outcome::kAqmDrop);
    }
    disciplines_.get_drops().clear();
    publish_stored_bytes(queue);
    const Event& packet = store_.get_packet(slot);
    Transmitter& transmitter = get_transmitter(slot);
    if (queue.service != Service::kTransmitter) {
      send_packet(packet, transmitter, links_.queue_packet(transmitter, packet, now_ns));
      continue;
    }
    transmitter.record_wait(now_ns - packet.time_ns);
    // The packet follows the previous one without the gap that rounding `now_ns` would leave.
    const TimeNs start_ns = now_ns - (server.busy_until_ns == now_ns ? 1 : 0);
    send_packet(packet, transmitter,
                server.append_packet(start_ns,
                                     compute_time(queue, transmitter, packet.size_bytes, now_ns)));
  }
}

void AccessQueues::dequeue_packets_before(TimeNs time_ns) {
  if (max_lag_ns_ == 0) return;
  for (Queue& queue : queues_) {
    if (queue.lag_ticks > 0) dequeue_packets(queue, time_ns - 1);
  }
  propagator_.propagate_packets();
}

void AccessQueues::schedule_timer(TimeNs time_ns, NodeId sender, NodeId receiver,
                                  std::uint64_t queue_index) {
  Event timer = make_node_timer(time_ns, sender, NodeTimer::kDequeue);
  timer.set_destination(receiver);
  timer.set_payload(queue_index);
  state_.queue.schedule(timer);
}

void AccessQueues::start_timer(Queue& queue, NodeId sender, TimeNs now_ns) {
  if (!has_packets(queue)) return;
  const Transmitter& server = get_server(queue);
  const TimeNs due_ns =
      std::min(queue.service == Service::kGrants ? links_.get_next_request_ns(server)
                                                 : get_last_send_ns(queue),
               state_.model.failures.find_next_failure_ns(sender, now_ns));
  queue.has_timer = true;
  if (due_ns >= state_.end_ns) return;
  schedule_timer(std::min(due_ns + (TimeNs{queue.lag_ticks} << kLagTickBits), state_.end_ns - 1),
                 sender, server.link.receiver, get_index(queue));
}

std::vector<Event> AccessQueues::expire_timer(const Event& timer) {
  const auto index = timer.get_payload<std::uint64_t>();
  if (index == kRecallTimer) return take_recalled_packets(timer.node, timer.get_destination());
  Queue& queue = queues_[index];
  queue.has_timer = false;
  if (has_packets(queue) && state_.model.failures.is_failed(timer.node, timer.time_ns)) {
    disciplines_.remove_packets(queue.backlog_index, [&](Slot slot) {
      scheduler_.schedule_drop(store_.get_packet(slot), timer.time_ns, Outcome::kNodeFailed);
    });
    publish_stored_bytes(queue);
  }
  dequeue_packets(queue, timer.time_ns);
  start_timer(queue, timer.node, timer.time_ns);
  close_idle_backlog(queue, timer.time_ns);
  return {};
}

}  // namespace orbitwarp
