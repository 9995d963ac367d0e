#pragma once

#include <deque>
#include <unordered_map>

#include "engine/partition/partition_simulator.h"
#include "parallel/placement/placement.h"
#include "parallel/worker/event_codec.h"
#include "parallel/worker/event_rings.h"
#include "parallel/worker/event_sorter.h"

namespace orbitwarp {

/// Carries events between one worker and all others.
///
/// The sender addresses a frame to the worker that needs it, and encodes it if that worker is on
/// another machine. The receiver decodes it. So the relays only move bytes.
///
/// If the machine has a twin, both must produce the same frames, although their steps differ. So
/// the events for other machines then wait for export_events, and get a canonical order.
class EventExchange {
 public:
  /// `make_progress` is that of MachineBus::send.
  EventExchange(const Scenario& scenario, const MachineBus& bus, PartitionIndex worker,
                bool has_twin, std::function<void()> make_progress);

  /// The arguments must outlive the stage.
  void begin_stage(Stage stage, const EpochPlan& plan, const Placement& placement);

  Outbox& get_outbox() { return outbox_; }
  /// A ListUnitReceivers for that outbox.
  void list_receivers(UnitId sender, UnitId receiver, ReceiverList& receivers);
  bool runs_unit(UnitId unit) const {
    return std::ranges::count(placement_->node_map.get_workers(unit), worker_) > 0;
  }

  /// Empties the outbox, and returns the number of local workers that it sent to. Without
  /// `includes_owners`, a replica keeps the events for the owners.
  std::size_t send_events(bool includes_owners = true);
  /// See LogicalProcess.
  void export_events();
  void receive_events(const Frame& frame, PartitionSimulator& simulator);
  void receive_ring_events(PartitionSimulator& simulator);
  /// See WorkerActivity.
  std::uint64_t get_received_frame_count() const { return received_frame_count_; }

 private:
  struct OutgoingStream {
    MachineIndex machine;
    PartitionIndex worker;
    EventEncoder encoder;
    /// Those that await export_events.
    std::vector<Event> events;
  };

  static std::uint32_t make_stream_key(MachineIndex machine, PartitionIndex worker) {
    return machine << 16 | worker;
  }
  ReceiverIndex open_stream(MachineIndex machine, PartitionIndex worker);
  /// Returns the number of frames.
  std::size_t add_frames(ReceiverIndex receiver, std::span<const Event> events);
  void send_frames();
  void add_frame(ReceiverIndex receiver, std::span<const Event> events);
  void validate_event(const Event& event) const;

  const Scenario& scenario_;
  const MachineBus& bus_;
  const MachineLayout& layout_;
  PartitionIndex worker_;
  std::function<void()> make_progress_;
  bool has_twin_;
  Stage stage_ = 0;
  const EpochPlan* plan_ = nullptr;
  const Placement* placement_ = nullptr;

  /// Its receivers are the local workers, followed by `streams_`.
  Outbox outbox_;
  EventRings rings_{bus_, worker_};
  std::uint64_t received_frame_count_ = 0;
  std::vector<OutgoingStream> streams_;
  // By the key of the worker at the other end.
  std::unordered_map<std::uint32_t, ReceiverIndex> stream_receivers_;
  std::unordered_map<std::uint32_t, EventDecoder> decoders_;

  EventSorter sorter_;
  std::vector<MachineBus::AddressedFrame> frames_;
  /// By the index in `frames_`. They keep their capacity.
  std::deque<Bytes> encoded_frames_;
};

}  // namespace orbitwarp
