#pragma once

#include <functional>

#include "engine/event_codec.h"
#include "engine/outbox.h"
#include "engine/snapshot.h"
#include "sync/machine_bus.h"

namespace orbitwarp {

/// Splits events and snapshots from outside the machine among the workers that run their nodes.
class FrameDispatcher {
 public:
  /// `make_progress` is that of MachineBus::send.
  FrameDispatcher(const MachineBus& bus, std::function<void()> make_progress)
      : bus_(bus), outbox_(bus.get_layout()), make_progress_(std::move(make_progress)) {}

  /// `node_map` is that of the frame's epoch.
  void dispatch_frame(const Frame& frame, const NodeMap& node_map) {
    const auto add_record = [&](NodeId node, ByteView record) {
      if (node >= node_map.host_routers.size()) throw Error("a frame names unknown node {}", node);
      for (const PartitionIndex worker :
           node_map.get_snapshot_receivers(node, /*is_from_owner=*/true))
        outbox_.add(worker, record);
    };
    if (frame.kind == FrameKind::kSnapshots) {
      for_each_snapshot_record(frame.payload, [&](const SnapshotRecord& record) {
        add_record(record.node, record.bytes);
      });
    } else {
      unpack_arrivals(frame.payload,
                      [&](const Event& event) { add_record(event.node, view_bytes(event)); });
    }
    outbox_.flush([&](PartitionIndex worker, ByteView records) {
      bus_.send(worker, {frame.kind, frame.epoch, records}, make_progress_);
    });
  }

 private:
  const MachineBus& bus_;
  Outbox outbox_;
  std::function<void()> make_progress_;
};

}  // namespace orbitwarp
