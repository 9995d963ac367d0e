#pragma once

#include "cluster/leader/node_directory.h"
#include "cluster/scheduler/admission.h"

namespace orbitwarp {

/// The job with which the generation of `record` continues `manifest` on `layout`.
MachineJob create_machine_job(const NodeDirectory& nodes, const RunRecord& record,
                              const Manifest& manifest, const NodeResources& layout);

}  // namespace orbitwarp
