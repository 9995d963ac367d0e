#include "parallel/worker/snapshot_sender.h"

#include "engine/core/snapshot.h"

namespace orbitwarp {

void SnapshotSender::send_record(Epoch epoch, const NodeMap& node_map, NodeId node,
                                 ByteView record) {
  constexpr std::size_t kFlushBytes = 1 << 20;
  const UnitId unit = node_map.host_routers[node];
  for (const PartitionIndex worker :
       node_map.get_snapshot_receivers(unit, source_ != Source::kReplica)) {
    if (worker != kNoPartition) outbox_.add(worker, record);
  }
  if (source_ == Source::kOwner && node_map.layout.machine_count > 1) {
    node_map.for_each_snapshot_machine(unit, [&](MachineIndex machine) {
      outbox_.add(node_map.layout.get_machine_partition(machine), record);
    });
  }
  if (outbox_.get_size_bytes() >= kFlushBytes) flush(epoch);
}

void SnapshotSender::flush(Epoch epoch) {
  outbox_.flush([&](PartitionIndex receiver, ByteView records) {
    bus_.send(receiver, {FrameKind::kSnapshots, epoch, records}, make_progress_);
  });
}

void SnapshotSender::send_records(Epoch epoch, const NodeMap& node_map, ByteView records) {
  for_each_snapshot_record(records, [&](const SnapshotRecord& record) {
    if (record.node >= node_map.host_routers.size())
      throw Error("a snapshot names unknown node {}", record.node);
    send_record(epoch, node_map, record.node, record.bytes);
  });
  flush(epoch);
}

}  // namespace orbitwarp
