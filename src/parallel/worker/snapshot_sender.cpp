#include "parallel/worker/snapshot_sender.h"

#include "engine/core/snapshot.h"

namespace orbitwarp {

void SnapshotSender::add_receivers(const NodeMap& node_map, UnitId unit) {
  const auto add_receiver = [&](PartitionIndex receiver) {
    if (receiver != kNoPartition && std::ranges::find(receivers_, receiver) == receivers_.end())
      receivers_.push_back(receiver);
  };
  std::ranges::for_each(node_map.get_snapshot_receivers(unit, source_ != Source::kReplica),
                        add_receiver);
  if (source_ == Source::kOwner && node_map.layout.machine_count > 1) {
    node_map.for_each_snapshot_machine(unit, [&](MachineIndex machine) {
      add_receiver(node_map.layout.get_machine_partition(machine));
    });
  }
}

void SnapshotSender::send_record(Stage stage, const NodeMap& node_map,
                                 const SnapshotRecord& record) {
  constexpr std::size_t kFlushBytes = 1 << 20;
  if (const UnitId unit = node_map.units.find_record_unit(record); unit != kNoUnit) {
    receivers_.clear();
    add_receivers(node_map, unit);
    for (const PartitionIndex receiver : receivers_) outbox_.add(receiver, record.bytes);
  } else {
    const auto [entry, is_new] = router_receivers_.try_emplace(record.node);
    if (is_new) {
      receivers_.clear();
      node_map.units.for_each_unit(record.node,
                                   [&](UnitId other) { add_receivers(node_map, other); });
      entry->second = receivers_;
    }
    for (const PartitionIndex receiver : entry->second) outbox_.add(receiver, record.bytes);
  }
  if (outbox_.get_size_bytes() >= kFlushBytes) flush(stage);
}

void SnapshotSender::flush(Stage stage) {
  router_receivers_.clear();
  outbox_.flush([&](PartitionIndex receiver, ByteView records) {
    bus_.send(receiver, {FrameKind::kSnapshots, stage, records}, make_progress_);
  });
}

void SnapshotSender::send_records(Stage stage, const NodeMap& node_map, ByteView records) {
  for_each_snapshot_record(records, [&](const SnapshotRecord& record) {
    if (record.node >= node_map.units.host_routers.size())
      throw Error("a snapshot names unknown node {}", record.node);
    send_record(stage, node_map, record);
  });
  flush(stage);
}

}  // namespace orbitwarp
