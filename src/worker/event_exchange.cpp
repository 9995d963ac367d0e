#include "worker/event_exchange.h"

#include "network/arrival_validation.h"

namespace orbitwarp {

EventExchange::EventExchange(const Scenario& scenario, const MachineBus& bus, PartitionIndex worker,
                             std::function<void()> make_progress)
    : scenario_(scenario),
      bus_(bus),
      layout_(bus.get_layout()),
      worker_(worker),
      make_progress_(std::move(make_progress)),
      outbox_(layout_.get_worker_count()) {}

void EventExchange::begin_epoch(const EpochPlan& plan, const Placement& placement) {
  plan_ = &plan;
  placement_ = &placement;
  streams_.clear();
  stream_receivers_.clear();
  decoders_.clear();
}

void EventExchange::list_receivers(NodeId sender, NodeId receiver,
                                   std::vector<ReceiverIndex>& partitions) {
  const NodeMap& node_map = placement_->node_map;
  if (node_map.is_remote(receiver)) {
    const MachineIndex machine = node_map.owner_machines[receiver];
    return partitions.push_back(open_stream(machine, placement_->peers[machine].workers[receiver]));
  }
  const auto [first, second] = node_map.get_dependent_workers(worker_, sender, receiver);
  for (const PartitionIndex worker : {second, first}) {
    if (worker != kNoPartition) partitions.push_back(worker == worker_ ? kOwnPartition : worker);
  }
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

std::size_t EventExchange::send_events() {
  outbox_.for_each_receiver([this](ReceiverIndex receiver, ByteView events) {
    constexpr std::size_t kFrameBytes = kMaxEventsPerFrame * sizeof(Event);
    for (std::size_t offset = 0; offset < events.size(); offset += kFrameBytes)
      add_frame(receiver, events.substr(offset, kFrameBytes));
  });
  const std::size_t local_count = std::ranges::count(
      frames_, FrameKind::kEvents, [](const auto& entry) { return entry.frame.kind; });
  if (local_count > 0) bus_.get_activity(worker_).sent_frame_count += local_count;
  bus_.send_all(frames_, make_progress_);
  frames_.clear();
  outbox_.clear();
  return local_count;
}

void EventExchange::add_frame(ReceiverIndex receiver, ByteView events) {
  if (receiver < layout_.get_worker_count())
    return frames_.push_back({receiver, {FrameKind::kEvents, plan_->epoch, events}});
  OutgoingStream& stream = streams_[receiver - layout_.get_worker_count()];
  if (encoded_frames_.size() <= frames_.size()) encoded_frames_.resize(frames_.size() + 1);
  Bytes& payload = encoded_frames_[frames_.size()];
  payload.clear();
  stream.encoder.encode_events(events, payload);
  frames_.push_back({layout_.get_machine_partition(stream.machine),
                     {.kind = FrameKind::kEncodedEvents,
                      .epoch = plan_->epoch,
                      .payload = payload,
                      .sending_worker = static_cast<std::uint16_t>(worker_),
                      .receiving_worker = static_cast<std::uint16_t>(stream.worker)}});
}

void EventExchange::receive_events(const Frame& frame, PartitionSimulator& simulator) {
  if (frame.kind == FrameKind::kEvents) {
    for (ByteReader reader(frame.payload); !reader.is_empty();)
      simulator.receive_event(reader.read_value<Event>());
    return;
  }
  decoders_[make_stream_key(frame.machine, frame.sending_worker)].decode_events(
      frame.payload, [this](const Event& event) { validate_event(event); },
      [&](const Event& event) { simulator.receive_event(event); });
}

void EventExchange::validate_event(const Event& event) const {
  validate_arrival(scenario_, *plan_, event);
  if (placement_->node_map.get_workers(event.node).front() != worker_)
    throw Error("worker {} received a packet at node {}, which it does not run", worker_,
                NodeId{event.node});
}

}  // namespace orbitwarp
