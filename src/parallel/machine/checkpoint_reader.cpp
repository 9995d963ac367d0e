#include "parallel/machine/checkpoint_reader.h"

#include "base/failpoint.h"
#include "base/storage/object_file.h"
#include "engine/core/snapshot.h"
#include "engine/host/flow_conversion.h"
#include "parallel/machine/epoch_totals.h"
#include "parallel/worker/snapshot_sender.h"

namespace orbitwarp {
namespace {

CheckpointPosition get_start_position(const MachineContext& machine) {
  const Epoch epoch = machine.settings.job.first_epoch;
  return {epoch, machine.settings.start_ns - machine.scenario.get_boundary_ns(epoch)};
}

Bytes read_checkpoint_object(const MachineJob& job, const ObjectInfo& object) {
  pause_at_failpoint("before_checkpoint_read");
  return read_object(job.object_directory, object);
}

/// Appends each of `records` to the elements of the other machines that run a part of its node.
void add_remote_records(const NodeMap& node_map, ByteView records, std::span<Bytes> by_machine) {
  std::vector<MachineIndex> receivers;
  for_each_snapshot_record(records, [&](const SnapshotRecord& record) {
    receivers.clear();
    const auto add_unit = [&](UnitId unit) {
      node_map.for_each_snapshot_machine(unit, [&](MachineIndex machine) {
        if (std::ranges::count(receivers, machine) == 0) receivers.push_back(machine);
      });
    };
    const UnitId unit = node_map.units.find_record_unit(record);
    unit != kNoUnit ? add_unit(unit) : node_map.units.for_each_unit(record.node, add_unit);
    for (const MachineIndex machine : receivers) by_machine[machine] += record.bytes;
  });
}

}  // namespace

PlanningState read_planning_state(const MachineContext& machine) {
  const MachineJob& job = machine.settings.job;
  const ObjectInfo& object = job.checkpoints.at(0);
  const Bytes content = read_checkpoint_object(job, object);
  const CheckpointPosition position = get_start_position(machine);
  std::vector<Bytes> chunks =
      read_checkpoint_chunks(content, position, CheckpointChunkKind::kPlanner);
  if (chunks.size() != 1)
    throw Error("checkpoint {} has {} states of the planner; expected 1", object.name,
                chunks.size());
  PlanningState state{.planner = std::move(chunks.front())};
  for_each_checkpoint_chunk(content, position, CheckpointChunkKind::kFlowRates,
                            [&](ByteView rates) { state.flow_rates = rates; });
  return state;
}

CheckpointReader::CheckpointReader(const MachineContext& machine, MachineExchange* exchange)
    : machine_(machine),
      exchange_(machine.settings.job.checkpoint_readers.empty() ? nullptr : exchange) {
  const MachineJob& job = machine.settings.job;
  for (std::size_t index = 0; index < job.checkpoints.size(); ++index) {
    if (job.reads_checkpoint(index, job.machine_index))
      objects_.push_back(read_checkpoint_object(job, job.checkpoints[index]));
  }
}

void CheckpointReader::restore_epoch_totals(const EpochContext& context) const {
  // The totals are summed over the machines, so each object must count once.
  if (exchange_ == nullptr && machine_.settings.job.machine_index > 0) return;
  for (const Bytes& object : objects_) {
    for_each_checkpoint_chunk(object, get_start_position(machine_),
                              CheckpointChunkKind::kEpochTotals,
                              [&](ByteView totals) { add_epoch_totals(totals, context); });
  }
}

void CheckpointReader::send_snapshots(const EpochContext& context) const {
  SnapshotSender sender(machine_.bus, SnapshotSender::Source::kExternal, [] {});
  const NodeMap& node_map = context.placement.node_map;
  std::vector<Bytes> remote_records(node_map.layout.machine_count);
  const auto send_records = [&](ByteView records) {
    sender.send_records(context.stage, node_map, records);
    if (exchange_ != nullptr) add_remote_records(node_map, records, remote_records);
  };
  const RunOrigin& origin = machine_.settings.job.origin;
  std::optional<FlowConverter> converter;
  if (origin.conversion &&
      context.start_ns == machine_.scenario.get_boundary_ns(origin.first_epoch))
    converter.emplace(machine_.model, *origin.conversion, context.start_ns);
  for (const Bytes& object : objects_) {
    for_each_checkpoint_chunk(object, get_start_position(machine_), CheckpointChunkKind::kSnapshots,
                              [&](ByteView records) {
                                if (!converter) return send_records(records);
                                send_records(converter->convert_records(records));
                              });
  }
  if (converter) send_records(converter->create_missing_records());
  if (exchange_ == nullptr) return;
  exchange_->exchange_with_all<Bytes>(
      FrameKind::kCheckpointContent, context.stage, std::move(remote_records),
      [&](const Bytes& records) { sender.send_records(context.stage, node_map, records); });
}

}  // namespace orbitwarp
