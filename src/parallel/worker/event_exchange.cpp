#include "parallel/worker/event_exchange.h"

#include "base/prefetch.h"
#include "engine/partition/arrival_validation.h"

namespace orbitwarp {

EventExchange::EventExchange(const Scenario& scenario, const MachineBus& bus, PartitionIndex worker,
                             bool has_twin, std::function<void()> make_progress)
    : scenario_(scenario),
      bus_(bus),
      layout_(bus.get_layout()),
      worker_(worker),
      make_progress_(std::move(make_progress)),
      has_twin_(has_twin),
      outbox_(layout_.get_worker_count(), worker < layout_.owner_count ? 0 : layout_.owner_count) {}

void EventExchange::begin_stage(Stage stage, const EpochPlan& plan, const Placement& placement) {
  stage_ = stage;
  plan_ = &plan;
  placement_ = &placement;
  rings_.begin_epoch(placement);
  streams_.clear();
  stream_receivers_.clear();
  decoders_.clear();
}

void EventExchange::list_receivers(UnitId sender, UnitId receiver, ReceiverList& receivers) {
  const NodeMap& node_map = placement_->node_map;
  for (const PartitionIndex worker : node_map.get_dependent_workers(worker_, sender, receiver)) {
    if (worker == worker_) {
      receivers.includes_sender = true;
    } else if (worker != kNoPartition) {
      receivers.others.push_back(worker);
    }
  }
  if (worker_ >= layout_.owner_count) return;
  node_map.for_each_dependent_machine(sender, receiver, [&](MachineIndex machine) {
    receivers.others.push_back(open_stream(machine, placement_->peers[machine].workers[receiver]));
  });
}

ReceiverIndex EventExchange::open_stream(MachineIndex machine, PartitionIndex worker) {
  const auto [entry, is_new] = stream_receivers_.try_emplace(
      make_stream_key(machine, worker), layout_.get_worker_count() + streams_.size());
  if (is_new) {
    streams_.push_back({machine, worker});
    outbox_.reserve_receivers(entry->second + 1);
  }
  return entry->second;
}

std::size_t EventExchange::send_events(bool includes_owners) {
  std::size_t receiver_count = 0;
  std::uint64_t frame_count = 0;
  const auto send = [&](ReceiverIndex receiver, ByteView bytes) {
    const std::span events(reinterpret_cast<const Event*>(bytes.data()),
                           bytes.size() / sizeof(Event));
    const bool is_local = receiver < layout_.get_worker_count();
    receiver_count += is_local ? 1 : 0;
    if (is_local && rings_.try_write_events(receiver, events)) {
      frame_count += events.size();
      return;
    }
    if (is_local) {
      frame_count += add_frames(receiver, events);
    } else if (has_twin_) {
      std::vector<Event>& waiting = streams_[receiver - layout_.get_worker_count()].events;
      waiting.insert(waiting.end(), events.begin(), events.end());
    } else {
      add_frames(receiver, events);
    }
  };
  outbox_.for_each_receiver(send, includes_owners);
  // No other worker writes this, and an atomic addition would wait for the rings' cache lines.
  std::atomic<std::uint64_t>& sent_count = bus_.get_activity(worker_).sent_frame_count;
  if (frame_count > 0) sent_count.store(sent_count + frame_count, std::memory_order_release);
  send_frames();
  outbox_.clear(includes_owners);
  rings_.publish_events();
  return receiver_count;
}

void EventExchange::export_events() {
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    std::vector<Event>& events = streams_[index].events;
    if (events.empty()) continue;
    add_frames(layout_.get_worker_count() + index, sorter_.sort_events(events));
    events.clear();
  }
  send_frames();
}

std::size_t EventExchange::add_frames(ReceiverIndex receiver, std::span<const Event> events) {
  std::size_t frame_count = 0;
  for (std::size_t first = 0; first < events.size(); first += kMaxEventsPerFrame, ++frame_count)
    add_frame(receiver, events.subspan(first, std::min(events.size() - first, kMaxEventsPerFrame)));
  return frame_count;
}

void EventExchange::send_frames() {
  bus_.send_all(frames_, make_progress_);
  frames_.clear();
}

void EventExchange::receive_ring_events(PartitionSimulator& simulator) {
  rings_.receive_events([&](std::span<const Event> events) {
    received_frame_count_ += events.size();
    simulator.receive_events(events);
  });
}

void EventExchange::add_frame(ReceiverIndex receiver, std::span<const Event> events) {
  if (receiver < layout_.get_worker_count())
    return frames_.push_back({receiver, {FrameKind::kEvents, stage_, view_range_bytes(events)}});
  OutgoingStream& stream = streams_[receiver - layout_.get_worker_count()];
  if (encoded_frames_.size() <= frames_.size()) encoded_frames_.resize(frames_.size() + 1);
  Bytes& payload = encoded_frames_[frames_.size()];
  payload.clear();
  stream.encoder.encode_events(events, payload);
  frames_.push_back({layout_.get_machine_partition(stream.machine),
                     {.kind = FrameKind::kEncodedEvents,
                      .stage = stage_,
                      .payload = payload,
                      .sending_worker = static_cast<std::uint16_t>(worker_),
                      .receiving_worker = static_cast<std::uint16_t>(stream.worker)}});
}

void EventExchange::receive_events(const Frame& frame, PartitionSimulator& simulator) {
  if (frame.kind == FrameKind::kEvents) {
    ++received_frame_count_;
    // The payload is not aligned.
    std::array<Event, 32> events;
    for (ByteView bytes = frame.payload; !bytes.empty();) {
      const std::size_t size = bytes.copy(reinterpret_cast<char*>(&events), sizeof events);
      bytes.remove_prefix(size);
      prefetch_bytes(bytes.substr(0, sizeof events));
      simulator.receive_events(std::span(events).first(size / sizeof(Event)));
    }
    return;
  }
  decoders_[make_stream_key(frame.machine, frame.sending_worker)].decode_events(
      frame.payload, [this](const Event& event) { validate_event(event); },
      [&](std::span<const Event> events) { simulator.receive_events(events); });
}

void EventExchange::validate_event(const Event& event) const {
  validate_arrival(scenario_, *plan_, event);
  const UnitMap& units = placement_->node_map.units;
  const NodeId node = event.node;
  if (!(units.is_divided(node)
            ? std::ranges::binary_search(placement_->workers[worker_].nodes, node)
            : runs_unit(units.get_node_unit(node))))
    throw Error("worker {} received a packet at node {}, which it does not run", worker_,
                NodeId{event.node});
}

}  // namespace orbitwarp
