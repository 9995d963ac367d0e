#include "parallel/machine/checkpoint_reader.h"

#include "base/failpoint.h"
#include "base/storage/object_file.h"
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

}  // namespace

Bytes read_planner_state(const MachineContext& machine) {
  const MachineJob& job = machine.settings.job;
  const ObjectInfo& object = job.checkpoints.at(0);
  std::vector<Bytes> chunks =
      read_checkpoint_chunks(read_checkpoint_object(job, object), get_start_position(machine),
                             CheckpointChunkKind::kPlanner);
  if (chunks.size() != 1)
    throw Error("checkpoint {} has {} states of the planner; expected 1", object.name,
                chunks.size());
  return std::move(chunks.front());
}

CheckpointReader::CheckpointReader(const MachineContext& machine) : machine_(machine) {
  for (const ObjectInfo& object : machine.settings.job.checkpoints)
    objects_.push_back(read_checkpoint_object(machine.settings.job, object));
}

void CheckpointReader::restore_epoch_totals(const EpochContext& context) const {
  for (const Bytes& object : objects_) {
    for_each_checkpoint_chunk(object, get_start_position(machine_),
                              CheckpointChunkKind::kEpochTotals,
                              [&](ByteView totals) { add_epoch_totals(totals, context); });
  }
}

void CheckpointReader::send_snapshots(const EpochContext& context) const {
  SnapshotSender sender(machine_.bus, SnapshotSender::Source::kExternal, [] {});
  const auto send_records = [&](ByteView records) {
    sender.send_records(context.stage, context.placement.node_map, records);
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
}

}  // namespace orbitwarp
