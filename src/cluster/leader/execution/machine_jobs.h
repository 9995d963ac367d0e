#pragma once

#include "cluster/leader/replication/object_locations.h"
#include "cluster/scheduler/admission.h"

namespace orbitwarp {

/// The job with which the generation of `record` continues `manifest` on `layout`.
MachineJob create_machine_job(const NodeDirectory& nodes, const RunRecord& record,
                              const Manifest& manifest, const NodeResources& layout);

/// Sets MachineJob::checkpoint_readers, so that the machines read equally many objects, and as few
/// as possible have to be copied first.
void assign_checkpoint_readers(MachineJob& job, const ObjectLocations& locations);

/// Whether the machine with `machine_index` needs `object`, which is one of the job's.
bool needs_object(const MachineJob& job, std::uint32_t machine_index, const ObjectInfo& object);

}  // namespace orbitwarp
